# Two loaders called one function at once

**Found by** a model that tested the core.

**Symptom.** A training and a validation loader had one `collate`, which filled a buffer and returned a copy. Up to 937 of 4,000 training rows held
validation data. With a transform that reuses a buffer and `process_count=0`, up to 112 did.

**Cause.** Each loader calls the function in its own thread.

**Fix.** The loaders of a process share a lock for each `collate`, and those of a worker one for each plain callable that runs in a single thread of the trainer.
No loader waits any longer once a single call has held the lock for 5 s, or 60 s in a transform, because that call may hang.

A model that tested the first version found two faults. Each loader had its own timeout of 60 s, so a `collate` that waited for a buffer
delayed every validation pass by that much. And a validation loader with `world_size=1` shared a transform's lock only with rank 0. It now takes those of all ranks.

**Cost.** Such loaders no longer overlap their calls, even of a thread-safe function.

**Open.** The lock belongs to the callable object. One for the underlying function would also cover two `partial` objects, but would block
loaders that wait for separate pools of buffers. A ring of over eight buffers behind `torch.from_numpy` is not recognized before it is
reused, as [for one loader](collate-reused-its-buffer.md), and another loader's reuse raises no error.

**Tests.** `tests/transform/test_shared_functions.py`, and the expected failure `test_second_loader_spares_the_batches_in_a_long_ring` in `tests/pipeline/test_collate_buffers.py`.
