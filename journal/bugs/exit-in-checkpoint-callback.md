# `sys.exit` in a checkpoint's callback blocked `close()`

**Found by** a model acting as the tester of recorded histories, after `close()` had begun to wait for callbacks. It blocked for `commit_after_seconds`.

**Cause.** `Future` catches only an `Exception` of a callback. `SystemExit` skipped the saver's bookkeeping and the later callbacks.

**Fix.** The checkpoint's future logs any exception of a callback that runs in the saver's thread.

**Cost.** None.

**Test.** `tests/coordination/test_commit_after.py::test_exit_in_a_callback_blocks_neither_close_nor_other_callbacks`.
