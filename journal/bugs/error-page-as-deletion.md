# An error page confirmed a deletion on GCS

- **Found by:** a model that tested error pages. It was a known issue.
- **Symptom:** `delete_objects` returned, and the object stayed, if a gateway answered `DELETE` with status 200. Status 404 had the
  same effect.
- **Cause:** obstore checks only the status of a GCS deletion, and the store took any 404 for an absent object.
- **Fix:** each key is read before and after its deletion, which is repeated if the same generation remains. A first version read
  only afterwards, and would have deleted an object that another writer had just created. The check costs two `GET` requests per
  deleted object on GCS, and needs the permission to read it. A page with an `ETag` or `Last-Modified` in answer to one of these
  reads has [its own check](error-page-with-etag.md).
- **Tests:** `test_page_confirms_no_deletion` and `test_gcs_deletion_that_a_gateway_answered_is_repeated` in
  `tests/storage/test_error_pages.py`. They use a local server. Nothing was run on GCS itself.
