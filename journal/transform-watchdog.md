# A transform that held the trainer's GIL never timed out

**Found by** the model that followed leads, with `process_count=0` and a regular expression that backtracks.

**Cause.** A thread of the same process checked the timeout.

**Fix.** A child process runs the same check on the shared call records. If the trainer then answers no message for 10 s,
the child prints the row's ID and kills it. Time for which either is stopped does not count. `faulthandler` was rejected,
because a process has only one such timer and it cannot name the row.

**Cost.** One more process while a transform runs in the trainer, on Linux. The worker ends with SIGKILL and no exception.

**Test.** `test_only_a_call_that_holds_the_trainers_gil_kills_it` in `tests/loader/test_blocked_transforms.py`.
