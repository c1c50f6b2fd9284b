# Saves of `TorchCheckpointingManager` were neither staged nor recorded

- **Found by:** A model that read the adapter, and then ran it.
- **Symptom:** A restart that found no model began at step 0 without an error.
- **Cause:** The adapter intercepted `dcp_save`, which only the default manager has.
- **Fix:** For another manager, it intercepts `_save`, and redirects the model's path to the staging directory.
- **Cost:** One sync of each model. At a URL, the model is recorded but not staged.
- **Test:** `test_model_faults.py -k native`. The required `torch_checkpointing` 0.1.2 was unavailable, so
  `import_native_manager` adapts 0.1.1. Its asynchronous saves need CUDA and its URLs need 0.1.2, so neither has run.
