# A superseded Lightning run lost a model on an object store

- **Found by:** The model that wrote the adapters' rules.
- **Symptom:** A run that was superseded after its check replaced or deleted a rollback's target or its successor's model.
- **Cause:** The only copy had a name that all runs use, and an object store has no rename to fence.
- **Fix:** A recorded model is uploaded under a unique name and copied on the server. An object is also copied before
  it changes, and that backup is deleted only after a second check. A restart searches the backups.
- **Limits:** A late request can still change a successor's file that is not its recorded model. For other
  plugins, see [lightning-sharded-and-custom-models.md](lightning-sharded-and-custom-models.md). Only S3 (MinIO) was run, in one process.
- **Cost:** One more stored model per directory, two server-side copies per recorded save, and one per deletion.
- **Test:** `test_superseded_run_changes_no_model_on_an_object_store` and
  `test_late_request_does_not_lose_the_model_of_a_successor` in `tests/integrations/test_lightning.py`.
