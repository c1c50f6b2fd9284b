# An uncommitted DeepSpeed save counted as complete

- **Found by:** A model acting as the tester for Megatron.
- **Symptom:** Every restart after a preemption failed.
- **Cause:** DeepSpeed commits such a save in its next step. Its asynchronous engine also cannot load its own ZeRO
  files under `weights_only`.
- **Fix:** The adapter commits before it publishes the directory, and allows ZeRO's classes during `train`.
- **Cost:** The save is synchronous.
- **Test:** `test_asynchronous_deepspeed_save_is_complete` in `tests/integrations/test_model_faults.py`.
