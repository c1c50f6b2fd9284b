# A fork inside `PreemptionMonitor` ignored SIGTERM

**Found by** a model acting as a code reviewer. At exit, `multiprocessing` sends SIGTERM to its daemonic children and joins them,
so the trainer never exited.

**Cause.** The fork inherited the monitor's handler, which does nothing outside the loader's process.

**Fix.** A fork gets the handlers that preceded the block, also under nested monitors. The signals are blocked during the fork,
because Python discards one that arrives before the handlers are restored.

A model that tested this fix showed its cost: a signal to the whole process group ended a forked pool that wrote the model, and the
preemption's checkpoint was refused. A Python handler cannot see who sent a signal, and `sigwaitinfo` needs a blocked signal, which the
fork's own subprocesses would inherit.

**An attempt,** not kept. An audit hook recorded each `os.kill` in shared memory, and a fork ignored any other signal. But the hook runs
on every audit event of the trainer, and cannot be removed.

**Second fix.** During the block, the monitor wraps `Process.terminate`, which then sets a flag in shared memory. A fork of `multiprocessing`
ignores a monitored signal unless its flag is set, the block has ended, or the trainer has died.

**Cost.** During the block, such a fork also ignores `os.kill`, as in 4c9f779. Inside a native call, it handles `terminate()` only when that
call returns or is interrupted. A child of `os.fork`, like a spawned process, ends at the signal.

**Tests.** The first three in `tests/coordination/test_forks.py`.
