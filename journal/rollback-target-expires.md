# A rollback whose target expired ended the live run

**Found by** an earlier model, which listed it as a known issue.

**Symptom.** A run committed during a rollback, and retention expired the target. The rollback failed, but had fenced the run.

**Cause.** `fence_run` appended its record before the rollback checked the target again.

**Fix, partial.** `fence_run` appends nothing if the last record, which it has already read, expires the target. This adds no request.
An expiry before the last record still ends the run. Finding it needs reads between the last record and the fence,
which would let a run that commits often delay more rollbacks. That was not tried.

**Tests.** In `tests/coordination/test_fence_races.py`: `test_rollback_to_a_checkpoint_that_expires_meanwhile_ends_no_run`, and for
the open case `test_rollback_whose_target_expired_before_the_last_commit_ends_no_run`.
