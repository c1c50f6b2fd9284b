# DistributedCheckpointer mixed the state of ranks

**Found by** the model that tested the trainers.

**How it showed.** Two ranks resumed with one generator, and with an expert that had one's weight and the other's bias.
A list of uniquely named stages loaded only at the saved list indexes.

**Cause.** A checkpoint stores one copy of a key, from any process. Only replicas were compared. Keys began with the list index.

**Fix.** The upload thread hashes each tensor that does not span all processes. Values that differ get a key for each rank or
replica. The hash of other values ignores the order of dictionaries and sets. The list index remains only if a process's stages
share a name.

At another `world_size`, rank `r` gets the buffers of the saved rank `r % saved_world_size`, so DDP broadcasts rank 0's as it would
have. Other values that differ refuse the resize: a counter would have to be summed, a generator reseeded and an expert moved, and
nothing tells them apart. `allow_state_loss` applies the buffers' rule to the keys that it names.

**Cost.** Under DDP, each process hashes its whole state once for each save, in the background. A job with a timer or generator per
rank needs `allow_state_loss` to resize.

**Tests.** In `tests/integrations/test_checkpointer_state.py`: `test_state_of_each_rank_is_restored_or_the_resize_is_refused`,
`test_data_parallel_state_is_restored_at_any_world_size` and `test_uniquely_named_stages_load_at_any_list_index`.
