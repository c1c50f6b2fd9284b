# Copies of BatchNorm's buffers refused a resize

**Found by** the model that tested the fixes of checkpoints. No release has the bug.

**How it showed.** A job could not go from two ranks to three if it had BatchNorm and either a moving average that is no `nn.Module`, or
FSDP 1 with `buffer_dtype`.

**Cause.** Only buffers may differ between ranks at a resize, and they were identified by their addresses. These state dicts hold copies.

**Fix.** The model's buffers are also identified by name. A tensor of extra state counts if its key ends with that of a model buffer
that differs between processes, or if it is a buffer of a module that the extra object has as an attribute.

**Cost.** None. **Tests.** `BufferCopyJob` and `FlatBufferJob` in `test_data_parallel_state_is_restored_at_any_world_size`.
