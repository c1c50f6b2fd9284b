# An upgraded job with one lost model restarted at step 0

- **Found by:** The model that wrote the adapters' rules.
- **Symptom:** A job that an earlier release had saved once, or twice in torchtitan, repeated its rows if its models
  were missing at its first upgraded start.
- **Cause:** Its checkpoints have no saved step, which was taken for a kill during the first save.
- **Fix:** A run with a new model marks step 0. Only that mark allows a start without a model.
- **Cost:** A job of an earlier release that committed a state but never completed a model needs another
  `checkpoint_location`.
- **Test:** `test_restart_without_a_model_after_one_commit` in `tests/integrations/test_model_rules.py`.
