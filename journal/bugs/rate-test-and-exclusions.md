# Exclusions made the rate test stop a source within its limit

**Found by** the model that tested transforms: a job with 1,600 of 5,000 allowed bad rows raised `TooManyBadRowsError`.

**Cause.** The limit is a fraction of all rows. The test divided by the rows that had an outcome, which excluded ones lack.

**Fix.** It divides by the drawn rows. This costs nothing.

**Test.** `test_excluded_rows_count_in_the_rate_test` in `tests/transform/test_good_row_search.py`.
