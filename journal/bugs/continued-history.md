# `previous_index` refused a cleaned file again

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** A command that 4c9f779 had run with `--previous-index` was refused after the upgrade, for a cleaned
file and every file added since. So was a build with two locations that take turns.

**Cause.** The histories were merged although one continued the other, and a merge checks all files again that only one
has. Version 3 had recorded the import as a fingerprint, which no longer matched.

**Fix.** A build from before the log is identified by its fingerprint. A `previous_index` that has imported the
location's latest build supplies the history alone.

**Cost.** None.

**Test.** `test_cleaned_file_is_confirmed_once_for_two_locations` in `tests/index/history/test_build_sequences.py`.
