# The coordinator did not know of a pending `commit_after`

**Found by** models acting as the testers for commits and histories.

- A checkpoint was refused after `checkpoint_seconds` while one rank was still saving the model within `commit_after_seconds`.
- After rank 0 had closed, another rank's checkpoint stayed pending for an hour.

**Cause.** A worker reported only after its future had ended. Until then it counted as late, and no refusal could reach it.

**Fix.** It reports at once, and sends a `DependencyResult` later. The commit waits for both. The worker enforces `commit_after_seconds`, from
the call or from the success of an earlier model save, so the timeouts of hung saves no longer add up. The coordinator refuses only if that worker is silent
for `checkpoint_seconds`. Its heartbeat replies tell the others of the wait, or they would take it for a hung store after 40 minutes.

**Cost.** One more message per worker and checkpoint with `commit_after`. A checkpoint's future can now fail while the rank's own model save is running.

**Tests.** `tests/coordination/test_commit_after.py`. The simulator requires every rank's result before a commit.
