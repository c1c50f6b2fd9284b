# An error page was taken for an object

**Found by** the model that tested the storage fixes.

**Symptom.** After three pages with status 200 in front of MinIO, a resume raised `DamagedCheckpointError` for an
intact log. Writes and range reads raised `StorageError` without a retry.

**Cause.** obstore returns any body with status 200 as the object. A write's missing ETag and an ignored `Range`
counted as permanent.

**Fix.** A bucket's response with neither `ETag` nor `Last-Modified` is retried, as are those two errors. Both headers
must be absent, because a proxy can remove the ETag. An endpoint that names a web server by mistake now gives warnings
for `retry_timeout_seconds` before it fails.

A page with one of those headers needed [another fix](error-page-with-etag.md).
Deletions on GCS have [their own check](error-page-as-deletion.md).

**Test.** `tests/storage/test_error_pages.py::test_outage_of_any_length_is_retried`.
