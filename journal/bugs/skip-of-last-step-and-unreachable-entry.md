# A skip of the last step could not be cancelled

**Found by** earlier work on the project, and reproduced by a model acting as a tester.

**Symptom.** After a skip of a mixture's last step, a run added a weight entry that the job never reaches.
`--cancel-skips` then left the rows withheld.

**Cause.** Weights can apply early once the active sources are finished, so a skip at the job's end was compared with
all later entries.

**Fix.** Later entries count only if one activates a source that is paused in the skip's last step, and no active source
is endless or has `ends_job`.

**Cost.** None.

**Test.** `tests/loader/test_schedule_limits.py::test_an_unreachable_entry_leaves_the_last_skip_cancellable`
