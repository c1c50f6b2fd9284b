# `--iterations-to-skip` crashed a middle pipeline stage

- **Found by:** A model acting as the tester for Megatron.
- **Symptom:** The stage raised that it was over 16 steps behind.
- **Cause:** It reads a batch only in a skipped iteration, and asked for the first step of the run.
- **Fix:** Receivers keep the last steps by number, and take the first process's position in a skipped iteration.
- **Cost:** Two collectives per skipped iteration.
- **Test:** `test_middle_pipeline_stage_skips_iterations` in `tests/integrations/test_megatron_lm.py`.
