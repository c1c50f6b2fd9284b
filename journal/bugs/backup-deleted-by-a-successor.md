# A superseded Lightning run raised a storage client's error

- **Found by:** a model that tested the trainers, once. It was reproduced with Azurite and MinIO.
- **Symptom:** the run raised `BlobNotFound`, `FileNotFoundError` or "Check the permissions" instead of `RunSupersededError`.
  No model or row was lost.
- **Cause:** a successor's first save deletes the backups of earlier runs, also one that is still being read back or copied.
- **Fix:** a failure of those two steps first checks the fence.
- **Cost:** that check's requests. In an outage of the checkpoint location, the error comes up to `retry_timeout_seconds` later.
- **Test:** `tests/integrations/test_lightning.py::test_run_whose_backup_a_successor_deleted_is_superseded`.
