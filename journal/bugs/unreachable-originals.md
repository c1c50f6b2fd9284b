# The check of originals mistook absence for an outage

**Found by** the model that reviewed the source, and the one that followed leads.

**Symptom.** A job ran to its end although the link to its originals was broken. During an outage, the last `next()`
blocked for twice the retry timeout per source.

**Cause.** Every `StorageError` was only logged, and the end of the data joined the thread without a limit.

**Fix.** A missing bucket and a broken link have their own error type, and count as missing files. The last `next()`
waits only while requests make progress: until a retry timeout, or for `request_timeout_seconds` without a new
request. A short job can thus end with a warning before a very long listing has finished. A denied request proves no
absence, and remains a warning.

**Test.** `tests/index/reading/test_originals.py::test_deleted_bucket_fails_the_job`, `test_broken_link_fails_the_job` and
`test_outage_neither_stops_nor_blocks_the_job`
