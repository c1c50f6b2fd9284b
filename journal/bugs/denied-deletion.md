# A denied deletion delayed every commit

**Found by** the model that tested storage.

**Symptom.** Without `s3:DeleteObject`, each commit after the first expiry waited for `retry_timeout_seconds`.

**Cause.** S3 answers a bulk deletion with 200 and one error per key. An error without a status counted as a failed
connection.

**Fix.** The key's error code is classified like that of a response. This has no cost.

**Test.** `tests/storage/test_error_text.py::test_errors_for_single_keys_of_a_deletion_are_classified`
