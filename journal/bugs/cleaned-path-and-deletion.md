# `cleaned_paths` also confirmed a deletion

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** A file lost its second half, which had an erased row, and was rightly passed as cleaned. That half
later returned under another path with another column. The build succeeded, and the erased row was delivered.

**Cause.** The build marked the old version as deleted, however many of its rows the cleaned file lacked.

**Fix.** Only `confirm_deletions` confirms a deletion.

**Cost.** One confirmation before the next new rows. The refusal that asks for `cleaned_paths` prints its key, so one
command can pass both.

**Test.** `test_cleaned_paths_confirm_no_deletion` in `tests/index/history/test_build_sequences.py`.
