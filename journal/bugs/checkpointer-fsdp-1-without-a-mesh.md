# `DistributedCheckpointer` could not save FSDP 1 without a device mesh

- **Found by:** The model that wrote the tests of the checkpointer's state.
- **Symptom:** The first save raised `RuntimeError: torch function 'data_ptr' ... not supported for ShardedTensor`.
- **Cause:** PyTorch 2.13's `async_save` cannot copy a `ShardedTensor` to host memory.
- **Fix:** The save planner copies those tensors itself, and adds them in the upload thread.
- **Cost:** None. It ran on CPUs only, at 2, 3 and 1 processes, with and without `use_orig_params`.
- **Test:** `test_state_without_dtensors_is_restored_after_a_resize[MeshlessJob]`.
