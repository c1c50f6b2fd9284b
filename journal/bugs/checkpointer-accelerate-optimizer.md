# `DistributedCheckpointer` rejected the optimizer of `Accelerator.prepare`

- **Found by:** A model that tested the clients.
- **Symptom:** The constructor raised `AttributeError`.
- **Cause:** The wrapper subclasses `Optimizer` without its constructor, so it takes no step hooks.
- **Fix:** The hook goes on the inner optimizer. The state still comes from the wrapper, which may have its own.
- **Cost:** None.
- **Test:** `test_optimizer_and_scheduler_of_accelerate`.
