# Megatron-LM's rerun checkpoint lost a step

- **Found by:** A model acting as the tester for Megatron.
- **Symptom:** After a rejected result and a resize, one batch was never trained on.
- **Cause:** Megatron saves before the optimizer step, and the state included that batch.
- **Fix:** That save records the previous batch.
- **Cost:** None.
- **Test:** `test_rerun_checkpoint_excludes_the_unapplied_step` in `tests/integrations/test_megatron_lm.py`.
