# A rollback waited for the end of a run that commits often

**Found by** an earlier model, which listed it as a known issue.

**Symptom.** If a run committed within each round trip of a rollback or of a launch with `supersede=True`, as it can when the
operator is far from the store, neither got a record into the log.

**Cause.** Even a fence record needs the next number, and the run took each one first.

**Fix.** After a fence has lost that race, its writer stores `fence-requests/WRITER`, which needs no number. The run reads that name
while it writes each checkpoint's objects, and then raises `RunSupersededError`. The log alone still decides what a resume reads.
A request whose writer is killed ends the run, as a fence without its rollback does.

**Cost.** One more read per commit, concurrent with the others on an object store. A run of an earlier release ignores requests.

**Tests.** `test_rollback_ends_a_run_that_commits_within_each_round_trip` and `test_launch_ends_a_run_that_commits_within_each_round_trip`
in `tests/coordination/test_fence_races.py`.

**Still open.** A model that tested the fix ran a job with 18 commits a second against a rollback with 0.25 s per request. The rollback never
got to its fence: `_list_last_record` follows the log by one record per request, and never reaches its end. 4c9f779 has the same loop.
No fix has been attempted. `test_rollback_ends_a_run_that_commits_faster_than_it_reads` is expected to fail.
