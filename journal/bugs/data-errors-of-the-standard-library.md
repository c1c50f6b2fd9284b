# A garbage timestamp, time zone or header stopped every run

**Found by** the model that tested transforms.

**Cause.** The standard library reports these values as `OSError` with `EOVERFLOW`, with an `ImportError` as context, and as
`HTTPException`. All three counted as environment errors.

**Fix.** `is_data_error` recognizes them by their errno or their frames, as well as invalid cookies and overlong file names.
The same classes remain environment errors on a host without time zones, or in a server's response. This costs nothing.

**Tests.** `test_a_garbage_timestamp_makes_the_row_bad` and the next three in `tests/transform/test_error_causes.py`.
