# An interrupt inside the optimizer repeated a batch

- **Found by:** A model acting as the tester for trainers.
- **Symptom:** `save_on_exception` stored weights that included a batch which the state did not.
- **Cause:** `global_step` advances only after the step.
- **Fix:** A hook notes the end of the closure, and a save between that and the count raises.
- **Cost:** The job resumes from the previous checkpoint.
- **Test:** `test_exception_within_an_optimizer_step_saves_nothing` in `tests/integrations/test_lightning.py`.
