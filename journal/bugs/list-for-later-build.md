# A shared list location hid a list for the wrong build

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** A source's list was compiled for a later build than the job's, and then another source's list into
the same location. The job started, and 94 listed rows arrived.

**Cause.** Only the location's very last list was checked.

**Fix.** Every later list for a build in the source's index location must belong to the job. Sources are resolved until
no more succeed, since each can depend on the next.

**Cost.** With a shared location, one read at the start for each later list that the job does not have yet.

**Test.** `test_shared_list_location_does_not_hide_a_list_for_a_later_build` in `tests/index/history/test_build_sequences.py`.
