# A trainer that found no model started the data again

- **Found by:** Models acting as the testers for trainers, Megatron, leads and clients.
- **Symptom:** Lightning on `s3://`, an unreadable Hugging Face directory, a torchtitan fork that loads only
  weights, and `exclude_from_loading` all repeated rows from step 0 without an error.
- **Cause:** The adapters called `load_state_dict(None)` unconditionally. Lightning strips the protocol when it
  looks for `last.ckpt`, and `Path.glob` hides errors.
- **Fix:** A location with a saved model, or a fork, refuses a start without a state. The adapter lists `last.ckpt`
  on URLs itself, and listings raise. See [trainer-model-rules.md](../trainer-model-rules.md).
- **Cost:** A restart at step 0 needs another `checkpoint_location`.
- **Test:** The cases `fork`, `missing_model` and `excluded_state` of `tests/integrations/test_model_faults.py`,
  `test_last_checkpoint_on_an_object_store` and `test_unreadable_directory_is_not_taken_for_empty`.
