# Training inside an `except` clause abandoned its last checkpoint

**Found by** the model that tested commits.

**Symptom.** The end of `with` waited only 5 s for a `commit_after` of 7 s.

**Cause.** `close` took any `sys.exception()` for a failure of the training.

**Fix.** `with` uses only its own exception, and `close()` ignores the one that was active when the loader was created.

**Test.** `tests/checkpoint/test_last_checkpoint.py::test_handled_exception_does_not_shorten_the_wait`
