# DistributedCheckpointer no longer loaded extra state in place

**Found by** the model that tested the fixes of checkpoints. No release has the bug.

**How it showed.** An extra object held a teacher model's parameters, and its `load_state_dict` only kept the values that it was
given. The teacher resumed with its initial weights, without an error.

**Cause.** `torch.distributed.checkpoint` fills the tensors of a `Stateful` in place, and such an object may rely on that. The reader
that restores lazily created state allocated new tensors for all extra state.

**Fix.** A tensor of the saved shape and dtype is read in place. A new object can share memory that the saved one did not, as with
`best = model.state_dict()`. The save therefore records the first key at each tensor's address, and a tensor for which that key has
changed gets new memory. Earlier checkpoints lack the record, so only the first tensor at an address is read in place.

**Cost.** None. **Tests.** `TeacherJob`, `TiedTeacherJob` and `WeightAliasJob` in `tests/integrations/test_checkpointer_state.py`.
