# An exception inside `next()` lost a step

**Found by** the model that tested transforms.

**Symptom.** A signal handler raised inside `next()`. The following call or checkpoint passed a step that was never returned.

**Cause.** One call both waited for a step and removed it from the queue, and the position advanced before the return.

**Fix.** The wait removes nothing, so an exception there is harmless. From the removal to the return, `boundary_before_step`
holds the earlier position. If an exception leaves it set, checkpoints use it and `next()` raises. Redelivering the step would
need an undo of the skip filter's and the queue's state, for a window of microseconds, and was not built. The flag is cleared after
the library's last call, since CPython runs handlers only at calls and backward jumps.

**Test.** `tests/runtime/test_interruptions.py` raises at each such call in turn, with and without skips.
