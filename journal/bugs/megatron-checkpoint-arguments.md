# `--use-checkpoint-args` failed in Megatron-LM

- **Found by:** A model acting as the tester of the trainer fixes.
- **Symptom:** Parsing that flag inside the provider's `with` block raised `run config is not initialized`. It worked
  on 4c9f779.
- **Cause:** The adapter's load hook read the run's configuration, and this load precedes it.
- **Fix:** The hook uses the settings that Megatron-LM passes to the load.
- **Cost:** None.
- **Test:** `test_resume_with_the_arguments_of_the_checkpoint` in `tests/integrations/test_megatron_lm.py`.
