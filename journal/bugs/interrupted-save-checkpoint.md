# An exception inside `save_checkpoint` lost bad rows or hung

**Found by** the models that checked histories and reviewed the source.

**Symptom.** After a signal handler raised inside the call, bad rows were never listed, or the 16th later save blocked.

**Cause.** The caller's thread removed the bad rows and registered the request in several statements, before it queued it.

**Fix.** The caller only queues the request. The report thread, which runs no handlers, assigns its key and takes its bad rows.

**Test.** `test_exception_anywhere_in_save_checkpoint_loses_no_bad_row` and `test_handler_may_save_inside_save_checkpoint` in
`tests/runtime/test_interruptions.py`
