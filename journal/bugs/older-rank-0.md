# A worker waited `join_seconds` for a rank 0 of an older release

**Found by** an earlier model, which listed it as a known issue.

**Symptom.** Rank 0 had 503a2e6 or 4c9f779. A worker of this release was rejected again and again, and raised after 900 s.

**Cause.** That rank 0 may also belong to the launch before an upgrade, so the worker kept looking for another.

**Fix.** The worker asks it for its state, which all releases since 503a2e6 answer. It raises if that launch is still waiting for workers,
as it would join such a launch of its own release. The older rank 0 still waits, until its launcher ends it.

Release 0.1 polls another object, whose name is predictable. A rank 0 that is still waiting after `launch_error_seconds` now writes it too,
with a hash of its token. That hash admits no worker. It only fails a launch that still lacks the sender's rank.

**Open.** A rank 0 of release 0.1 gives the same rejection before and after its start, so a worker cannot tell it from the run before an upgrade.
A launch that saves no checkpoints does not write that object.

**Removed.** Both fixes served only launches that mix releases from before 0.2, and could not cover a rank 0 of 0.1. All workers of a run
have one release, so they were deleted with their tests. From 0.2 on, rank 0 fails the launch of a worker with another protocol version:
`test_worker_of_another_release_fails_the_launch` in `tests/coordination/test_live_coordinator.py`.
