# A batch held the collated rows of a later step

**Found by** a model that tested the core. With a `collate` that fills a preallocated array, 99 of 100 batches were wrong.

**Cause.** Steps are collated ahead, and only a transform's results were copied.

**An attempt** copied each result like a transform's, and was reverted. A model that tested it found that an expanded mask took 3.6 GB,
that constants lost their identity and views their aliasing, and that generators ran early. `collate` shares the trainer's objects on purpose.

**Fix.** The loader changes no result. It remembers the address and the first 4 KiB of each contiguous CPU array or tensor, and raises if a later
result has other data there while the earlier array is in use. With one buffer, that is the second step, and the first batch can be wrong.

**Cost.** At most 2 MiB. A returned array that the trainer itself keeps changing is refused too.

**Still open:** lists, strided views and GPU tensors.

**Tests** in `tests/loader/test_result_copies.py`: `test_a_collate_that_reuses_its_buffer_is_refused`, and the expected failure after it.
