# A queue's timeout made good rows bad if another function raised the error

**Found by** a model that followed a lead. `except queue.Empty: fail()` after `get(timeout=...)` had four good rows listed.

**Cause.** Only a `raise` in the handler's own frame counted as a conversion. Any other failure counted as that of a fallback.

**Fix.** After a blocking call with a timeout, any `raise` statement counts. The queue's frame shows its arguments. `SimpleQueue` has
no frame, so its caller counts as blocking unless it names `get_nowait` or `False`, or its last argument is 0.

**Cost.** A fallback after such a wait that raises for a bad row stops the job, unless it uses `from None`.

**Test:** `test_a_queue_timeout_counts_if_another_function_converts_it` in `tests/transform/test_service_errors.py`.
