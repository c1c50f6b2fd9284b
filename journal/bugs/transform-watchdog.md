# A transform that held the trainer's GIL never timed out

**Found by** the model that followed leads, with `process_count=0` and a regular expression that backtracks.

**Cause.** A thread of the same process checked the timeout.

**Fix.** A child process runs the same check on the shared call records. If the trainer then answers no message for 10 s,
the child prints the row's ID and kills it. Time for which either is stopped does not count. `faulthandler` was rejected,
because a process has only one such timer and it cannot name the row.

The first version also killed a trainer whose training thread held the GIL during a harmless call, as a reviewing model
pointed out. The second required the transform's thread to use the CPU in those 10 s, and so missed a call that sleeps with the GIL.

A thread that waits for the GIL wakes every 5 ms, in a futex. The watchdog now also kills the trainer if the transform's thread has not
woken in those 10 s, or is in `nanosleep`, `poll` or `select` at their start and end. A model that tested this had a healthy trainer
killed, whose training thread held the GIL while the call waited for another thread. So the main thread must also be waiting for the GIL,
or for a lock if another thread runs the loop.

**Cost.** One more process while a transform runs in the trainer, on Linux. The worker ends with SIGKILL and no exception.

**Tests.** `test_only_a_call_that_holds_the_trainers_gil_kills_it` and the next three in `tests/transform/test_blocked_transforms.py`.
Each of five mutations of the watchdog's condition fails one of them: never kill, always kill, kill only a computing call, ignore the
main thread, and ignore its wait for a lock.
