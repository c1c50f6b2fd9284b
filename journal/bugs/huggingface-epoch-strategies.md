# `save_strategy="epoch"` saved only at the end of the training

- **Found by:** A model that followed a tester's lead.
- **Symptom:** A job with several epochs neither saved nor evaluated between them, so a kill lost the whole run. `Trainer`
  itself does both whenever an iterable dataset ends.
- **Cause:** All of the loader's epochs were one epoch of `Trainer`.
- **Fix:** The first batch of the next epoch waits while `Trainer` ends its own, unless a callback has already ended it. The
  last epoch is not followed by an empty one, which would repeat the evaluation.
- **Cost:** `on_epoch_end` now runs after every epoch.
- **Test:** `test_epoch_strategies_follow_the_loader` and `test_callback_may_end_the_epoch_with_the_loader`.

A model that tested this fix found that `state.epoch` restarted at 0 after a resume, which repeated an `eval_delay` in epochs. The saved state
now has the next epoch.
