# One lost response failed a multipart upload

**Found by** the model that tested storage.

**Symptom.** A build raised `StorageError` with `NoSuchUpload` after one cut connection.

**Cause.** obstore repeats the request that completes the upload. The store had applied the first, and no longer knew
the upload.

**Fix.** `NoSuchUpload`, `InvalidPart` and `InvalidBlockList` restart the upload, which costs its bytes again.

**Test.** `tests/storage/test_uploads.py::test_upload_is_repeated_if_the_response_to_its_completion_is_lost`
