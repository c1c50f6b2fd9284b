# A deletion on GCS failed under sporadic errors

- **Found by:** a model that tested the clients. It came with [the confirmation of deletions](error-page-as-deletion.md), and
  was never released.
- **Symptom:** `remove-copies` of 300 files timed out if 1% of the requests got status 503.
- **Cause:** one attempt covered 256 objects with three requests each, and any failure repeated all of them.
- **Fix:** each object has its own retries.
- **Test:** `test_gcs_deletion_retries_each_object_alone` in `tests/storage/test_error_pages.py`.
