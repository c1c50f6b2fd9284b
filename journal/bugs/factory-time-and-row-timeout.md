# A slow factory timed out in a process pool

**Found by** the model that tested transforms: a factory of 8 s with `timeout_seconds=3` raised, and named a good row.

**Cause.** A pool process started and loaded the transform within its first row's call.

**Fix.** A task's record has no row until the first call, or while a factory runs. The monitor applies the load timeout
to that state in every kind of pool. This costs nothing.

**Test.** `test_the_time_of_a_factory_is_not_that_of_a_row` in `tests/transform/test_transform_threads.py`.
