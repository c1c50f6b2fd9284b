# `verify` failed a correct history with a skip of 925260f or 503a2e6

**Found by** the model that tested the operator's tools. It reported gaps and duplicates after another branch had delivered the skipped steps.

**Cause.** Such a skip gets its key from the first upgraded run. `verify` took that key for a new skip of the next rollback, and so for
the other branch's rows.

**Fix.** The old rollback records its origin by step numbers, and a key that first appears in a start or fork record inherits it. A first
fix covered only start records, and its tester found that a fork with such a skip was still refused.

**Test.** `test_converted_skip_keeps_its_rows_at_a_later_rollback` in `tests/verification/test_changed_settings.py`.
