# `ReduceLROnPlateau` misses a metric after a resume

- **Found by:** A model that compared resumed runs with uninterrupted ones.
- **Symptom:** The learning rate falls an epoch later than in an uninterrupted run. The rows are the same. If the epoch after the
  resume logs no such metric, Lightning raises, where an uninterrupted run uses the previous value.
- **Cause:** Lightning saves before this scheduler's step, and omits that step in an epoch that it has resumed, because checkpoints
  hold no metrics. The Hugging Face Trainer saves at an epoch's last step before that epoch's evaluation, and resumes in the next epoch.
- **Fix:** Open, and none was tried. The adapters would have to store the metrics of a partial epoch, or run an omitted evaluation with
  its early stopping and its save of the best model.
- **Test:** `test_resume_keeps_the_steps_of_a_plateau_scheduler` and `test_resume_at_the_end_of_an_epoch_keeps_its_evaluation`, both
  expected to fail.
