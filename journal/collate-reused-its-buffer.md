# A batch held the collated rows of a later step

**Found by** a model that tested the core. With a `collate` that fills a preallocated array, 99 of 100 batches were wrong.

**Cause.** Steps are collated ahead, and only a transform's results were copied.

**An attempt** copied each result like a transform's, and was reverted. A model that tested it found that an expanded mask took 3.6 GB,
that constants lost their identity and views their aliasing, and that generators ran early. `collate` shares the trainer's objects on purpose.

**A second attempt** raised whenever a result had other data in an earlier result's array. The same model showed that it refused a pool to which
the loop returns buffers, and a shared tensor that the loop updates. It also delivered the overwritten batch before the error.

**Partial fix.** Until the first batch is taken, only `collate` can have written to its results. The loader compares the first 4 KiB of each contiguous
CPU array or tensor in that time, and its error also withholds the queued steps.

**Still open:** later reuse, which includes a loop that already waits for its first step, and lists, strided views and GPU tensors.

**Tests** in `tests/loader/test_result_copies.py`: `test_a_collate_that_reuses_its_buffer_is_refused`, the expected failure after it,
and `test_the_loop_may_recycle_and_modify_collated_arrays`.
