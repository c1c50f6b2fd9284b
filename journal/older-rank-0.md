# A worker waited `join_seconds` for a rank 0 of an older release

**Found by** an earlier model, which listed it as a known issue.

**Symptom.** Rank 0 had 503a2e6 or 4c9f779. A worker of this release was rejected again and again, and raised after 900 s.

**Cause.** That rank 0 may also belong to the launch before an upgrade, so the worker kept looking for another.

**Fix.** The worker asks it for its state, which all releases since 503a2e6 answer. It raises if that launch is still waiting for workers,
as it would join such a launch of its own release. The older rank 0 still waits, until its launcher ends it.

**Open.** Release 0.1 keeps its address in another object, so it and this release never connect. Publishing that object in every launch
was rejected without being built: it would put the token at a predictable name, which needs no permission to list.

**Tests.** In `tests/coordination/test_live_coordinator.py`: `test_worker_raises_when_an_older_rank_0_rejects_it`, and the expected failure
`test_worker_of_release_0_1_fails_the_launch`.
