# A worker's memory exceeds `max_bytes`

**Found by** `python -m benchmarks memory`: 649 and 655 MiB above the interpreters, with a budget of 640. With a budget of 32 MiB, lists of
token IDs took 34 MiB in steps of 4 rows, and 46 to 47 MiB in steps of 32.

**Cause.** The budget counts the estimated sizes of queued data. It omits the copies that a running task makes, the delivered batch and free heap.
For plain rows in steps of 4, `tracemalloc` gave a peak of 29 MiB, within the budget.

**Attempt.** One `malloc` arena and an `mmap` threshold of 32 KiB lowered 46 MiB only to 43, so free heap is the smaller part.
A further reserve was not built. It would come from the open blocks, so jobs that fit today would read blocks again, to save about 2% of the default budget.

**Open.** `test_resident_memory_stays_within_max_bytes` in `tests/reading/test_memory_budget.py` is expected to fail.
