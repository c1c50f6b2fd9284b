# A batch held the collated rows of a later step

**Found by** a model that tested the core. With a `collate` that fills a preallocated array, 99 of 100 batches were wrong.

**Cause.** Steps are collated ahead, and only a transform's results were copied.

**Fix.** The result of each call, also of each microbatch, is copied in the same way. Rows keep their identity. A tensor is copied only if it is
a view, wraps foreign memory or is referenced elsewhere, so that an ordinary batch is neither copied nor unpinned.

**Cost.** One traversal of each result, and a copy of its views, in the background thread. Keeping a copy pinned is untested, for lack of a GPU.
A new alias from `detach()` is no view, and is not copied.

**Test.** `tests/loader/test_result_copies.py::test_collate_may_reuse_its_buffers`.
