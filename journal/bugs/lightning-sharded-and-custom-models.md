# Lightning's sharded and custom checkpoints were not found, and backups accumulated

- **Found by:** A model that reviewed the object-store backups, and a model that tested the clients.
- **Symptom:** A restart with `"last"` was refused although its sharded model existed. A superseded run's late request
  lost the model of a custom `CheckpointIO`. With a slash in `filename`, as from the metric `train/loss`, every rotated
  model kept its backup.
- **Cause:** The search read only single files. Backups needed the default plugin, and were kept in each model's own
  directory, which no later save listed.
- **Fix:** The search reads the state file of PyTorch's and DeepSpeed's directories. Another plugin writes to the URL
  that it expects, and the object or prefix is copied afterwards. A marker beside the copy identifies an unknown format.
  It also has the ETags of a prefix's objects, so a restart refuses a model that a late write has changed in part.
  Backups are in the callback's directory, and a save also deletes that of the previous model.
- **Limits:** Lightning 2.6.6's own sharded strategies take a URL for a local path, so such a save raises. A late write
  between a plugin's write and its copy is detected only if it replaces the loader's state. DeepSpeed's file names are from its source: Lightning's
  strategy needs a GPU.
- **Cost:** For a custom plugin, one more stored model, and a server-side copy for each save, replacement and deletion.
- **Test:** `test_restart_finds_a_sharded_checkpoint`, `test_late_deletion_does_not_lose_the_model_of_a_plugin` and
  `test_models_in_separate_directories_have_one_backup` in `tests/integrations/test_lightning.py`.

The first version sent all processes but the first down the custom plugins' path, which has one more barrier. Every DDP job
with its models on S3 hung at its first save, as a model that tested the clients showed. No test had several processes on an
object store. `test_several_processes_save_to_an_object_store` does.

Another such model found that a save after `fit` looked like a late write. Such a save now clears the stored ETags of its URL
(`test_save_after_fit_may_replace_the_objects_of_a_model`).
