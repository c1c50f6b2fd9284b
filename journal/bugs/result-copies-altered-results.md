# Copying every result altered some, and multiplied constants

**Found by** the model that tested the fixes of transforms. Both faults came with the copy that lets a transform reuse its buffers.

- A new object was no longer a key of the dict beside it, an XML element was not in its tree, a graph's views were stale, a weak
  reference was dead, and a temporary directory was deleted.
- With one cached 4 MiB mask in each of 128 rows per step, the trainer's peak memory rose from 73 to 2,610 MiB.

**Cause.** `copy_result` copied everything, part by part, whether or not the transform could still reach it.

**Fix.** `ResultReferences` compares reference counts with the edges inside the result, as the garbage collector does. Objects that
only the result refers to are kept, and their shared parts are replaced in place. Arrays and opaque native objects are always copied,
because they can be views. A large flat value is compared with its previous copy, which is reused while they are equal: 70 MiB.
A pickle round trip was rejected, because it also loses weak references and finalizers.

**Cost.** One more pass over a nested result, and a comparison per row of each large constant. Each thread retains up to 16 large copies.

**Open.** A constant of many small arrays or instances is still copied for each row.

**Tests.** `tests/transform/test_result_copies.py`.
