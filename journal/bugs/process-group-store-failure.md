# A lost process group store raised PyTorch's exception

**Found by** the model that maintained the connection code, by killing a real `TCPStore` during a launch. Workers with a checkpoint location
found each other there. A read-only loader raised `DistNetworkError`, which is no `ExactStreamError`.

**Cause.** The store's errors were passed on unchanged.

**Fix.** They become `CoordinationError`.

**Cost.** None.

**Test.** `tests/coordination/test_process_group_faults.py`.
