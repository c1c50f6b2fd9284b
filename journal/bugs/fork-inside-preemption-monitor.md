# A fork inside `PreemptionMonitor` ignored SIGTERM

**Found by** a model acting as a code reviewer. At exit, `multiprocessing` sends SIGTERM to its daemonic children and joins them,
so the trainer never exited.

**Cause.** The fork inherited the monitor's handler, which does nothing outside the loader's process.

**Fix.** A fork gets the handlers that preceded the block, also under nested monitors. The signals are blocked during the fork,
because Python discards one that arrives before the handlers are restored.

**Cost.** A signal to the whole process group now ends such a fork, as it ends one that was started before the block.
A model that tested this fix showed the effect: a forked pool that writes the model dies, and the preemption checkpoint is refused. That
remains open (`test_forked_model_writer_survives_a_signal_to_the_process_group`). A Python handler cannot see who sent a signal, and
`sigwaitinfo` needs a blocked signal, which the fork's own subprocesses would inherit. Such a pool needs an initializer that ignores SIGTERM.

**Test.** `tests/coordination/test_forks.py::test_fork_inside_preemption_monitors_has_the_earlier_handlers`.

**A later attempt,** not kept. An audit hook recorded each `os.kill` and `os.killpg` in shared memory, and a fork ignored a signal
that the program had not sent to it. Both tests passed. But the hook runs on every audit event of the trainer and cannot be removed,
and a fork inside a native call handles `terminate()` only when that call returns.

**A second attempt** was committed and reverted. During the block, a wrapper of `Process.terminate` set a flag in shared memory, and a fork
of `multiprocessing` ignored a signal without its flag. The writer survived. But a model that tested it found three hangs of the trainer:
`terminate()` of a child that is stuck in native code, the exit's own termination of a daemon child, and `os.kill` followed by `join`.
The last has no remedy, because that signal equals the scheduler's in all that a Python handler sees. A refused checkpoint is the smaller harm.

**A third attempt** moved each such fork into its own process group. Both tests passed. But the fork then survived SIGKILL to the job's group,
and a scheduler that signals every process would still end it. It was not kept.
