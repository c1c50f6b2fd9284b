# `verify` accepted too many rows in a packed partial epoch

**Found by** a model that read the check. An edited log confirmed it.

**Cause.** A row that was skipped under another `epoch_count` may lie outside the partial epoch. Each of its fragments raised the limit by one row.

**Fix.** Distinct rows are counted.

**Test.** `test_skipped_row_of_many_sequences_excuses_only_one_row_of_a_partial_epoch` in `tests/verification/test_changed_settings.py`.
