# A Lightning resume at the end of an epoch miscounted batches and epochs

- **Found by:** A model that compared resumes from every checkpoint with an uninterrupted run, under 11 trainer settings.
- **Symptom:** With `max_epochs`, `max_steps` and validation, a resume from an epoch's checkpoint trained one epoch too
  few, without an error. So did a resume after `max_time` or another early stop. After an epoch's last batch, `batch_idx`
  went on counting, which shifted the accumulation and `limit_train_batches`. `GradientAccumulationScheduler` accumulated
  nothing until the next epoch.
- **Cause:** Lightning infers its position from the hook that saved and from the data's length, which a loader lacks. It
  counts an unfinished epoch as processed, and omits `on_train_epoch_start` at a resume within an epoch.
- **Fix:** The state holds the epoch and `batch_idx` after the last applied batch, and a resume sets the counters to
  them. For older checkpoints, they follow from Lightning's counters. The first batch applies the accumulation schedule.
- **Limit:** As without the adapter, a resume from the `on_train_batch_end` of an epoch's last batch omits that epoch's
  validation and `on_train_epoch_end`.
- **Cost:** None.
- **Test:** `tests/integrations/test_lightning_progress.py`.
