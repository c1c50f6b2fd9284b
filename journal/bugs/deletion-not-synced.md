# A takedown was confirmed before its deletions were durable

**Found by** the model that reviewed the source.

**Symptom.** A trace showed no `fsync` after the last `unlink`.

**Cause.** The POSIX store synced only writes.

**Fix.** `delete_objects` syncs each affected directory once, and checks the mount.

**Test.** `tests/storage/test_listings.py::test_deletion_syncs_each_remaining_directory`
