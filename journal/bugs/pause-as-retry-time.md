# A pause counted as retry time

**Found by** the model that tested large jobs.

**Symptom.** A worker raised `StorageError` after SIGCONT, although the store had never failed.

**Cause.** The request's timer expired during the pause, and the monotonic clock had passed `retry_timeout_seconds`
too.

**Fix.** Retries use a clock that advances by at most one second per poll, and `next()` subtracts a gap between its
polls. One fresh attempt after the deadline was rejected, because it would double a command's wait for a silent store.
A process that is starved of CPU now retries for longer. A pause within a failing write to a file system still counts,
since that call cannot poll.

**Test.** `tests/storage/test_timeouts.py::test_pause_does_not_count_as_retry_time`
