# A gateway's 404 made good rows bad

**Found** in the manual's caveats, and reproduced by a model: 40 of 400 rows were listed as bad while one backend was down.

**Cause.** Any 404 or 410 of a client counted as a deleted object.

**Fix.** For a client of an object store, the answer needs the store's error code or request ID. The latter covers HEAD,
which has no body. botocore was tested against MinIO. The rules for GCS and Azure were tested only on constructed exceptions.

**Cost.** A store that answers HEAD without a request ID stops the job at a missing object, until the transform catches it.
For a plain HTTP client, a gateway's 404 equals a web server's, and still makes the row bad.

**Test.** `test_an_answer_of_a_gateway_makes_no_row_bad` in `tests/loader/test_error_causes.py`.
