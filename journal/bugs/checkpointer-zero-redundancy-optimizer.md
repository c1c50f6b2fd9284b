# `DistributedCheckpointer` could not save a `ZeroRedundancyOptimizer`

- **Found by:** A model that followed a tester's lead.
- **Symptom:** The first save raised "Optimizer state has not been consolidated on this rank".
- **Cause:** Its `state_dict` works on one rank only, and returns the state of the last consolidation.
- **Fix:** Each process saves and loads the state of its own partition, by parameter name, so a resize works too.
- **Limit:** With `overlap_with_ddp=True`, or in `extra_state`, its own `state_dict` is still called.
- **Cost:** None.
- **Test:** `test_state_without_dtensors_is_restored_after_a_resize[PartitionedJob]`.
