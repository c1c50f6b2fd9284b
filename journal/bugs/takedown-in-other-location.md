# An inherited takedown missed an edited file

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** A row was taken down in `previous_index` after the new location had indexed an edited version of its
file. The next build inherited the takedown and succeeded, but its jobs got the row.

**Cause.** A build checked only its own new files and moves.

**Fix.** Tombstones that only one location has are checked against all files and moves that its table lacks. Those of
absent files are inherited only after that check, so a repeated build is refused again. The plan key has the other
location's list, so a distributed build checks too.

**Cost.** A few more reads of `previous_index`. The earlier builds of the new location still need a takedown of their
own for the edited version.

**Test.** `test_takedown_is_checked_against_the_edits_of_the_other_location` in `tests/index/history/test_build_sequences.py`.
