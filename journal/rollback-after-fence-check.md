# A paused run deleted or replaced the target of a rollback

- **Found by:** The model that wrote the adapters' rules.
- **Symptom:** A run was paused between its check and its rename, and a rollback selected the model that it was about
  to delete or replace. If it continued before a successor started, that model was lost.
- **Cause:** Only a successor removes the staging directory that the rename needs.
- **Fix:** The run checks again after the rename, and restores the model. A replaced file keeps a hard link until
  then. A kill before that second check loses a replaced model, but not a deleted one. Object stores have no rename,
  so the window remains there.
- **Cost:** One more read of the log's end for each deletion and replacement.
- **Test:** `test_deletion_spares_the_target_of_a_rollback` and `test_replacement_keeps_the_target_of_a_rollback` in
  `tests/integrations/test_model_rules.py`.
