# A later row that becomes bad changes a skip's replay

**Found by** a model that tested the check of [pending skips](skip-after-image-became-bad.md).

**Symptom.** In a packed mixture, a row of step 32 became bad. The replay of the skipped steps 11 to 16 found other tokens, without an error.

**Cause.** Where a packed source's tail starts depends on rows that later steps deliver. The replay compares only the bad rows of its own steps.
That is the cause in the test below; the tester's case was not minimized.

**Fix.** None has been attempted. The replay could continue to the branch's next checkpoint, and compare its cursors.

**Test.** `tests/loader/test_skip_bad_rows.py::test_later_bad_rows_do_not_change_the_replay_of_a_packed_tail`, an expected failure
