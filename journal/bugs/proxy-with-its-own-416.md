# Small JSON and text objects could not be read through nginx

- **Found by:** a model that read [the fix for error pages](error-page-with-etag.md). It was reproduced with nginx in front of MinIO.
- **Symptom:** with `error_page 416`, or with `proxy_cache` for a public bucket, indexing MDS failed after
  `retry_timeout_seconds`: `index.json` "may be a gateway's page". 4c9f779 reads it.
- **Cause:** the only accepted proof of an object was the code `InvalidRange`, and nginx sends its own body with status 416.
- **Fix:** without that code, a listing must have the key with the response's size and ETag. Accepting every 416 was
  rejected, because the server of a static page sends one too.
- **Cost:** one listing for each such read. A reader without that permission still gets the error.
- **Test:** `tests/storage/test_error_pages.py::test_proxy_may_replace_the_body_of_status_416`.
