# A hung file system never raised

**Found by** the model that tested storage.

**Symptom.** With `open` blocked by a lease, `next()` waited without a limit. So did a build while it selected files.

**Cause.** The timeout was checked only after an attempt had returned.

**Fix.** A file system's reads and listings run in a thread that the caller abandons after `retry_timeout_seconds +
request_timeout_seconds`. A listing's timeout restarts with each file. This replaces the same guard in scans. A read
of 1,000 cached bytes took 56 to 74 µs in three runs on a loaded machine, and 13 to 20 µs in 4c9f779. A pipeline's
range reads avoid that cost: a waiting `next()` asks for the oldest blocking read instead. An open file used to count
as a running read during the transform, which would have raised falsely, so only the system calls count now. Writes
have [their own timeout](hung-write.md). Calls of `stat` outside the store's reads, as in a build's selection and in the lookup of a mount, have
no timeout.

**Test.** `tests/storage/test_timeouts.py::test_blocked_read_fails_the_job` and `test_blocked_read_fails_the_build`.
