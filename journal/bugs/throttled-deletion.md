# A throttled deletion failed a build

**Found by** the model that tested the storage fixes.

**Symptom.** A proxy answered one deletion with MinIO's code `SlowDownWrite` for its key, and the build failed. This
came with the fix for [denied deletions](denied-deletion.md), and was never released.

**Cause.** An error for one key has no HTTP status, and the list of transient codes had only those of AWS.

**Fix.** MinIO's codes for an outage are listed too. This has no cost.

**Test.** `tests/storage/test_error_text.py::test_errors_for_single_keys_of_a_deletion_are_classified`
