# A hung model save withheld later checkpoints

**Found by** a model acting as the tester of the connection fixes, before their release. One `commit_after` future never ended while
later ones succeeded. A job that was killed after four times `commit_after_seconds` had no checkpoint.

**Cause.** Any future's success restarted the timeouts of all others, and checkpoints commit in order.

**Fix.** A success restarts only the timeouts of later checkpoints, whose model saves can have been queued behind it. This costs nothing.

**Test.** `tests/coordination/test_commit_after.py::test_later_model_saves_do_not_extend_the_timeout_of_a_hung_one`.
