# Manual Lightning saves were not recorded

- **Found by:** A model acting as the second tester of the trainer fixes.
- **Symptom:** A job that saved only with `trainer.save_checkpoint` restarted at step 0 without an error if the restart
  did not name its file.
- **Cause:** Only the files of a periodic `ModelCheckpoint` counted. Lightning adds one by default, which saves nothing
  before an epoch ends.
- **Fix:** Such a callback excludes other saves only once it has a file.
- **Cost:** After a manual save, a new trial needs another `checkpoint_location`, as after any other save.
- **Test:** `test_manual_save_is_recorded_beside_the_default_callback` in `tests/integrations/test_lightning.py`.

The same happened beside a callback with `save_last` that had not saved yet, as a model that followed that lead showed. It
too now excludes other saves only once it has a file. After that, `ckpt_path="last"` resumes from `last.ckpt` although a
manual save is newer, as in Lightning, and every row is still applied once.

A save after `fit` had returned was not recorded either, because the loader was closed. It now opens the checkpoint location
again. That save is not staged. At first, it was not recorded with an asynchronous or custom `CheckpointIO`. It now waits for an
asynchronous write, and trusts a custom plugin as during `fit` (`test_save_after_fit_is_recorded`).

A model that tested that change found that it raised `FileNotFoundError` for a plugin that writes under another name. Only an existing path is
synced now (`test_save_after_fit_with_a_plugin_that_writes_elsewhere`).
