# DistributedCheckpointer restored only what a new object already had

**Found by** the models that tested the trainers and the clients.

**How it showed.** A dictionary beside a tensor in `extra_state` resumed empty, and so did an optimizer there. Parameters
that were frozen at the start lost their Adam state. A load changed Adafactor's weights and ran step hooks. `SparseAdam`,
`LBFGS`, `LazyLinear` and lazily created tensors were saved, but never loaded.

**Cause.** `torch.distributed.checkpoint` fills the keys of the state that it is given. To get those of an optimizer,
PyTorch steps it on zero gradients, and it omits frozen parameters.

**Fix.** Each value is saved as its tensors and a pickle of the rest (`state_structure.py`). A load reads the pickles, allocates
the tensors from the metadata, and calls the objects' own `load_state_dict`. It also undoes the casts of
`Optimizer.load_state_dict`, which rounded `NAdam`'s float32 state of a bfloat16 model. A saved weight or optimizer state that no
process reads refuses the resume, unless `allow_state_loss` names it. Older checkpoints are rebuilt from the paths in their
metadata. Those lost the types of keys, so a numeric key that the new object lacks is refused.

**Cost.** One small item more for each weight and each parameter's optimizer state.
`dcp_to_torch_save` exports tensors as before, but other values only as pickles.

**Tests.** `tests/integrations/test_checkpointer_state.py`. They ran on CPUs only. PyTorch 2.13's `async_save` raises for FSDP 1
without a `device_mesh`, as it does with the earlier releases, so that case is untested.
