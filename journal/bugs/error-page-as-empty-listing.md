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
- **A GCS location of which nothing has been read:** through obstore, its listing and a page give equal results, and
  no read can be aimed at an unknown key.
- **Callers:** each listing of a location without a read object was then examined. A takedown first reads the index and each
  checkpoint log, and an empty corpus is refused. But the table above a selected partition was only listed, so a Delta
  partition gave 10 rows for 5. One selected object is now looked up first, which costs one request for each such parent. What remains
  are two guards of a job that starts at step 0: against another job's `model_location`, and against a location that was copied without its log.
  Both precede writes, so they now write and read an object first, and delete it afterwards. A new job on GCS therefore lists its location twice.
- **Failed attempt:** also list a bucket whose name GCS forbids, and take a success for a page. With a mock, that detected a gateway
  that answers all listings. It missed one that routes by bucket. It also refused every new location behind a healthy proxy
  that answers for unknown buckets with a page, so it was not kept.
- **Tests:** `tests/storage/test_error_pages.py`: `test_gateway_that_forwards_only_reads_makes_no_prefix_empty`,
  `test_intermittent_pages_make_no_prefix_empty`, `test_page_does_not_hide_the_table_of_a_gcs_partition` and `test_gcs_location_with_a_known_object_is_not_empty`.
  `test_page_does_not_hide_a_gcs_job_without_its_log` and `test_page_does_not_hide_the_gcs_models_of_another_job` cover the guards.
