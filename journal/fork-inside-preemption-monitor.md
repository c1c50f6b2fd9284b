# A fork inside `PreemptionMonitor` ignored SIGTERM

**Found by** a model acting as a code reviewer. At exit, `multiprocessing` sends SIGTERM to its daemonic children and joins them,
so the trainer never exited.

**Cause.** The fork inherited the monitor's handler, which does nothing outside the loader's process.

**First fix.** A fork got the handlers that preceded the block. A model that tested it showed a regression: a signal to the process
group ended a forked pool that wrote the model, and the preemption checkpoint was refused.

**Fix.** A fork ignores the signal, unless the program has sent it to that fork, or the monitor's block or process has ended. It then
gets the previous handler. A Python handler cannot see the sender, so an audit hook records each `os.kill` and `os.killpg` in memory that the
forks share. The signals are blocked during the fork, because Python discards one that arrives before the fork's hooks run.

Not chosen: `sigwaitinfo` needs a blocked signal, which the fork's own subprocesses would inherit. Asking whether the trainer
got the signal too needs a timeout, because a scheduler may signal the children first.

**Cost.** After the first fork inside a monitor, every audit event of the process calls the hook. A fork that is inside a native call
handles `terminate()` only when that call returns. `kill()` ends it at once.

**Tests.** The first three in `tests/coordination/test_forks.py`.
