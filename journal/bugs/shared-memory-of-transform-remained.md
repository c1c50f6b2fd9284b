# A transform's shared memory remained

**Found by** the model that tested the fixes of transforms.
A `SharedMemory` that a factory had created stayed in `/dev/shm` after the loader closed. 4c9f779 left none.

**Cause.** The pipeline's process group is killed as a whole, and included the resource tracker of `multiprocessing`.

**Fix.** A child process starts that tracker in a group of its own. Starting it in advance would cost every worker a process.

**Cost.** The fix wraps `multiprocessing.util.spawnv_passfds`, which is undocumented.

**Test.** `tests/transform/test_blocked_transforms.py::test_the_shared_memory_of_a_transform_is_unlinked`.
