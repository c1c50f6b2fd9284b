# Forked workers exited before their checkpoint was saved

**Found by** the model that tested commits.

**Symptom.** Workers of `multiprocessing` returned after `save_checkpoint`, exited with 0, and saved nothing.

**Cause.** A forked child runs no `atexit` function.

**Fix.** `ExitHook` also registers a `multiprocessing` finalizer. Those run before non-daemon threads have ended, so it closes the
loader from a thread that waits for them.

**Test.** `tests/checkpoint/test_last_checkpoint.py::test_multiprocessing_worker_waits_at_its_exit`
