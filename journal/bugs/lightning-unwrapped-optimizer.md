# The steps of an unwrapped optimizer were not recorded

- **Found by:** A model acting as the tester for clients.
- **Symptom:** With `use_pl_optimizer=False`, a resumed model repeated all rows.
- **Cause:** Only `global_step` revealed a step, and it stayed 0.
- **Fix:** The optimizer's own hook also does.
- **Cost:** None.
- **Test:** `test_steps_of_an_unwrapped_optimizer_are_recorded` in `tests/integrations/test_lightning.py`.
