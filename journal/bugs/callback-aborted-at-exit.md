# The exit aborted a saved checkpoint's callback

**Found by** a model, in the earlier check of the promises.

**Symptom.** A callback of the last future never finished.

**Cause.** `close()` waited for the outcome, and callbacks run after it in a daemon thread.

**Fix.** `close()` also waits for them, within its timeout for checkpoints or else `commit_after_seconds`.

**Test.** `tests/checkpoint/test_last_checkpoint.py::test_close_waits_for_callbacks`
