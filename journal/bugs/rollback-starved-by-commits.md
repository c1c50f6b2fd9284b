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

**Second cause.** A model that tested the fix ran a job with 18 commits a second against a rollback with 0.25 s per request. The rollback never
got to its fence: `_list_last_record` followed the log by one record per request, and never reached its end. 4c9f779 has the same loop.
It now probes with doubling strides, and then bisects. That also serves `status`, `list_checkpoints`, `fork` and every launch.
`read_entry` no longer reads each commit after an unexpired checkpoint.

With a small `retained_checkpoint_count`, such a run also deletes each manifest before a launch has read it. After three such reads, one with
`supersede=True` fences the run first, although its arguments may then be refused.
The tests are the two `test_*_ends_a_run_that_commits_faster_than_it_reads`.

**Still open.** A `read_only` launch retries until `join_seconds`. It learns a manifest's name from one request and reads it with another, and it may
neither write nor end the run. No such reader can succeed if each manifest is deleted in between. The expected failure is
`test_reader_starts_beside_a_run_that_expires_checkpoints_faster`.
