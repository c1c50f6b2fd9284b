# A sample batch or the batch size finder broke Lightning's resume

- **Found by:** A model acting as the second tester of the trainer fixes.
- **Symptom:** A restart was refused if `setup` read a batch, or after `Tuner.scale_batch_size`. Both worked on 4c9f779.
  A read in `configure_optimizers` silently lost the scheduler's state; 4c9f779 repeated rows there.
- **Cause:** The loader opened before Lightning had restored `global_step`, so the model looked new. Only the learning
  rate finder and `estimated_stepping_batches` were exempt.
- **Fix:** No read before Lightning's training stage needs a model. A hook reads from a loader of its own, which the fit
  loop replaces. A tuner that reaches the loader's end does not stop the training.
- **Cost:** One more loader start for each read by a hook. After a restart, hooks and tuners see the rows after the latest
  checkpoint, so near the job's end they get few or none.
- **Test:** `test_hook_that_reads_batches_does_not_disturb_a_resume` and `test_batch_size_finder_does_not_disturb_a_resume`
  in `tests/integrations/test_lightning.py`.
