# A read in a finalizer blocked interpreter exit

**Found by** the model that tested the storage fixes.

**Symptom.** A generator called `list_checkpoints` in its `finally` block, and the process did not exit. This came
with the [timeout for reads](hung-file-system.md), and was never released.

**Cause.** The read waited for a watchdog thread, and no thread runs during finalization.

**Fix.** Such a read runs in the calling thread, without a timeout.

**Test.** `tests/storage/test_timeouts.py::test_read_during_interpreter_finalization_returns`
