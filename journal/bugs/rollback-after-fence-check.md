# A paused run deleted or replaced the target of a rollback

- **Found by:** The model that wrote the adapters' rules.
- **Symptom:** A run was paused between its check and its rename, and a rollback selected the model that it was about
  to delete or replace. If it continued before a successor started, that model was lost.
- **Cause:** Only a successor removes the staging directory that the rename needs.
- **Fix:** The run checks again after the rename, and restores the model. A replaced file keeps a hard link until
  then. If the run is killed before that second check, `fence_earlier_runs` of its successor makes the same check
  and restores the model. Lightning calls it before it searches for the target. The other adapters call it only after
  a resume, so until then the target stays in the staging directory's `.replaced`. For object stores, see
  [lightning-object-store-backups.md](lightning-object-store-backups.md).
- **Cost:** One more read of the log's end for each deletion and replacement.
- **Test:** `test_deletion_spares_the_target_of_a_rollback` and `test_replacement_keeps_the_target_of_a_rollback` in
  `tests/integrations/test_model_rules.py`.
