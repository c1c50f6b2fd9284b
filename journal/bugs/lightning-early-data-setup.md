# `estimated_stepping_batches` broke Lightning's resume

- **Found by:** A model acting as the tester of the trainer fixes.
- **Symptom:** With `max_epochs` set and that property read in `configure_optimizers`, 4c9f779 restarted the data at
  step 0. After the check for missing models, `ckpt_path="last"` silently lost the optimizer and scheduler state, and
  a named file was refused.
- **Cause:** The property iterates the data before Lightning restores `global_step`, so the model looked new. The
  adapter then restored a file before any optimizer existed.
- **Fix:** Before the fit loop, Lightning's `setup_data` gets an empty iterator. The loop requests a new one.
- **Cost:** Two more private attributes of Lightning are replaced during `fit`.
- **Test:** `test_estimate_of_the_step_count_does_not_disturb_a_resume` in `tests/integrations/test_lightning.py`.
