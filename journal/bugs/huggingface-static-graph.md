# A static DDP graph crashed after a resize

- **Found by:** A model acting as the tester for clients.
- **Symptom:** With two microbatches per rank, the first step failed an assertion in PyTorch.
- **Cause:** A static graph does not support `no_sync` in its first iteration.
- **Fix:** Such a model synchronizes in every microbatch.
- **Cost:** One all-reduce per microbatch with that setting.
- **Test:** `tests/integrations/test_huggingface_gradients.py`.
