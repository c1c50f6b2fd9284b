# Averaged weights kept stale BatchNorm statistics

- **Found by:** A model that followed a tester's lead.
- **Symptom:** With `StochasticWeightAveraging`, BatchNorm and a loader of `max_epochs` epochs, the final model had averaged
  weights and the statistics of the unaveraged ones. With a longer loader, an assertion failed after the last epoch.
- **Cause:** The callback adds an epoch for the statistics, which needs data of known length. The loader's end omitted it.
- **Fix:** The first batch is refused without `limit_train_batches`, and the last if the loader lacks that epoch. The loader
  cannot supply the length, which depends on its bad rows.
- **Cost:** None.
- **Test:** `test_averaged_weights_get_their_batch_norm_epoch`, which also runs the remedy.

A resume within an averaging epoch also lost that epoch's step of the averaging scheduler, as it does without the adapter. The callback
creates the scheduler in `on_train_epoch_start`, which the first batch now calls (`test_resume_during_weight_averaging`).
