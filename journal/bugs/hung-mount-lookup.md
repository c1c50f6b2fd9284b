# A hung mount blocked the first step and healthy file systems

**Found by** the model that tested the storage fixes.

**Symptom.** With the data on a FUSE mount that never answers, neither the first `next()` nor a build timed out. After
another read of that mount had timed out, reads of a healthy file system timed out too.

**Cause.** The pipeline looked up the data's mount outside any read, so nothing watched it. That lookup was a
`cached_property`, whose lock all instances share in Python 3.11. A build began with a `stat` outside the store.

**Fix.** The lookup runs in the watchdog, without a lock. After `request_timeout_seconds`, the store counts as slow,
and a needed read then times out as usual. It costs one thread switch per store. A build begins with its listing.

**Test.** `tests/storage/test_timeouts.py::test_hung_mount_fails_only_the_job_that_reads_it` and
`test_hung_mount_fails_the_build`
