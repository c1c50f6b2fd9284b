# Rows that needed the main thread were bad, except in a process pool

**Found by** a model that tested the core. A transform set a signal handler, or called `asyncio.get_event_loop`, for 5% of the rows.

**Cause.** A pool's process calls the transform in its main thread, and every other mode in another thread. There these calls raise
`ValueError` and `RuntimeError`, which counted as errors of the row.

**Fix.** They raise `TransformError`, which names `process_count=2`. Moving the pool's calls to another thread would have made the
modes agree, but by losing those rows in all of them.

**Test.** `tests/transform/test_transform_failures.py::test_a_row_that_needs_the_main_thread_is_not_bad`.
