# A rollback whose target expired ended the live run

**Found by** an earlier model, which listed it as a known issue.

**Symptom.** A run committed during a rollback, and retention expired the target. The rollback failed, but had fenced the run.

**Cause.** `fence_run` appended its record before the rollback checked the target again.

**Fix.** `fence_run` checks the target as of the record that its fence would follow, if retention has run since the rollback's own check.
Those reads let a busy run take more numbers first, which the [fence request](rollback-starved-by-commits.md) makes harmless.
The request names the target, and a run that has expired it continues.

**Tests.** In `tests/coordination/test_fence_races.py`: `test_rollback_to_a_checkpoint_that_expires_meanwhile_ends_no_run`,
`test_rollback_whose_target_expired_before_the_last_commit_ends_no_run` and `test_run_ignores_the_request_of_a_rollback_whose_target_it_has_expired`.
