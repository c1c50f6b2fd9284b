# A superseded run replaced or deleted its successor's model

- **Found by:** Models acting as the testers for trainers and Megatron.
- **Symptom:** A paused run continued. It rotated away the newest Hugging Face directory, moved `last.ckpt` back,
  overwrote a Megatron-LM iteration under another run's loader state, or purged the target of a torchtitan rollback.
- **Cause:** Only the loader's commit was fenced, and Megatron-LM's models were paired with states by iteration.
- **Fix:** Writes and deletions go through a staging directory that the successor removes. Megatron-LM's saved
  arguments hold the state. See [trainer-model-rules.md](../trainer-model-rules.md).
- **Cost:** A read of the log's end for each save and deletion.
- **Test:** `test_superseded_run_replaces_no_model`, `test_superseded_upload_mixes_no_shards` and the case
  `rollback` in `tests/integrations/test_model_faults.py`.
