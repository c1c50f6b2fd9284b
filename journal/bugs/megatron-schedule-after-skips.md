# Skips broke Megatron-LM's batch size schedule

- **Found by:** A model acting as the tester for Megatron.
- **Symptom:** The job raised a size mismatch two iterations before the change.
- **Cause:** The loader counts skipped steps, and Megatron does not.
- **Fix:** In a job with skips, the loader's next size selects the entry of Megatron's schedule.
- **Cost:** Two broadcasts per iteration in a job with both.
- **Test:** `test_batch_size_schedule_counts_skipped_steps` in `tests/integrations/test_megatron_lm.py`.
