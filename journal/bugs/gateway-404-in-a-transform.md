# A gateway's 404 made good rows bad

**Found** in the manual's caveats, and reproduced by a model: 40 of 400 rows were listed as bad while one backend was down.

**Cause.** Any 404 or 410 of a client counted as a deleted object.

**Fix.** For a client of an object store, the answer needs the store's error code or request ID. The latter covers HEAD,
which has no body. botocore was tested against MinIO. The rules for GCS and Azure were tested only on constructed exceptions.

**Cost.** A store that answers HEAD without a request ID stops the job at a missing object, until the transform catches it.

**Plain HTTP clients.** The first fix left them out, because a gateway's 404 equals a web server's. The loader cannot know which it
is, so it now raises for both, as it always did for `requests`, `urllib` and `fsspec`. A 410, or a store's request ID behind a presigned URL,
still makes the row bad. A job that skips dead links with httpx or aiohttp must convert their 404 to `ValueError`, as it must their 403.

**Tests.** `test_an_answer_of_a_gateway_makes_no_row_bad` and `test_a_transform_decides_whether_a_plain_404_makes_the_row_bad` in `tests/transform/test_error_causes.py`.
