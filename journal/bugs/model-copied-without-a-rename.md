# A kill left a partial model on a mount that cannot rename directories

- **Found by:** A model that tested the trainers and stores.
- **Symptom:** Every restart of torchtitan or `LoaderTrainer` selected the partial directory, and raised.
- **Cause:** The copy that replaces the rename wrote `.metadata` or `trainer_state.json` before the weights.
- **Fix:** These files move last, after a sync, and before any other file of the source is deleted. A replaced model is
  restored over a partial copy.
  At first, any listing did that, and a model that tested the fix got old weights with a new state beside a live run. Now only
  a successor does, and no copy merges into an existing directory.
- **Cost:** Two more syncs per move on such a mount.
- **Test:** `test_kill_on_a_mount_that_cannot_rename_directories`.
