# A reused array delivered another row's data

**Found by** the model that tested transforms: 1,996 of 2,000 rows were wrong, and the checkpoint committed.

**Cause.** Without packing, results were kept by reference until their step was pickled.

**Fix.** `copy_result` copies each result before the next call. Pickling at once was rejected, because a transform in the
trainer may return unpicklable values. Callables and objects with a finalizer or a lock stay shared: a copied future never resolves.

**Cost,** in microseconds per row, from one run of `timeit` on a busy machine with 4,096 tokens: 0.4 for a flat dict, 3 for an
array, 8 for a tensor, 60 for a list, and 600 for a `BatchEncoding`. A result that refers to a large table now copies it.

**Tests.** `test_a_transform_may_reuse_its_buffers` and the next one in `tests/transform/test_transform_threads.py`.

**Still open:** a buffer behind such a shared object, a dict key or a set member. Nothing distinguishes `buffer.copy`, which needs a copy of its owner,
from `log.append`, which a copy would break. `test_a_reused_buffer_inside_a_callable_is_copied` in `tests/transform/test_result_copies.py` is expected to fail.
