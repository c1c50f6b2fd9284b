# An error page with an ETag was taken for an object

- **Found by:** a model that tested the storage fixes. It was a known issue.
- **Symptom:** a gateway served a static page with status 200 and an `ETag`. An intact object was reported as damaged or
  changed, and on GCS a failed deletion could go unnoticed.
- **Cause:** a static page has all headers of an object, and can serve ranges. Its `Content-Type` is no proof, since data can
  be uploaded with any.
- **Fix:** a small response that is markup, or has a text, JSON or XML type, is confirmed by a request for a byte after its
  end, with its ETag in `If-Match`. Only the store answers with the code `InvalidRange`, and only if it has that ETag.
  Reading twice was rejected, because an outage answers both reads. An MD5 comparison was rejected, because a page can
  itself be stored in a bucket.
- **Cost:** one request for such a response, unless it is a range with the expected size and ETag. The library's own
  objects have no such type. A page with a binary content type and without markup is not recognized.
- **Tests:** `tests/storage/test_error_pages.py`: `test_page_with_an_etag_is_no_object`,
  `test_static_page_that_serves_ranges_is_no_object` and `test_page_with_an_etag_confirms_no_gcs_deletion`.
