# The learning rate finder prevented a restart

- **Found by:** A model acting as the tester of the trainer fixes.
- **Symptom:** A script that calls `Tuner.lr_find` before `fit` restarted on 4c9f779, and was now refused. With the
  `LearningRateFinder` callback, a named `ckpt_path` was refused with the advice to pass it.
- **Cause:** The finder runs at `global_step` 0, so its steps counted as a start without a model. It also makes
  Lightning forget the loaded training state.
- **Fix:** In that case, the finder reads from the loader's latest checkpoint. Afterwards, the adapter restores the
  named file again.
- **Cost:** After a restart, the finder sees other rows than in the first launch.
- **Test:** `test_script_with_a_tuner_can_be_restarted` and
  `test_named_checkpoint_is_resumed_after_the_learning_rate_finder` in `tests/integrations/test_lightning.py`.
