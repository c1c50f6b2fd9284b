# An error page made a prefix seem empty

- **Found by:** a model that tested the storage fixes. It was a known issue.
- **Symptom:** a gateway answered listings with a page and status 200, but forwarded reads. The prefix seemed empty, so
  `remove-copies` could succeed and keep a copy. A gateway that failed every second request had the same effect.
- **Cause:** on S3 and GCS, obstore parses any markup as an empty listing and hides the body. A read between two such
  listings proves nothing about either.
- **Fix:** an empty listing needs one response that proves it. That is a listing of a parent that has entries but not
  this directory, or else on S3 a listing through botocore, which exposes the body. Without either, an object
  that the store has read before, and that still exists, contradicts an empty parent. Azure needs no check, because
  obstore rejects a page there.
- **Cost:** usually one request instead of two. An empty location on S3 creates a botocore client.
- **Open:** a GCS location of which nothing has been read. Through obstore, its listing and a page give equal results, and
  no read can be aimed at an unknown key. A fix needs a second GCS client with its own credential sources.
- **Tests:** `tests/storage/test_error_pages.py`: `test_gateway_that_forwards_only_reads_makes_no_prefix_empty`,
  `test_intermittent_pages_make_no_prefix_empty` and `test_gcs_location_with_a_known_object_is_not_empty`.
  `test_gcs_location_without_a_known_object_is_not_empty` is expected to fail.
