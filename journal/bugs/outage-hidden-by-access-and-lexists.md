# Two calls took an outage for an answer

**Found by** a model that read the POSIX store for calls outside its retries and timeouts.

| Symptom | Cause | Fix |
|---|---|---|
| A write was confirmed although a new ancestor directory was not synced, so a power loss could remove the object. | `sync_ancestors` skipped each directory for which `os.access` returned False, as it does for `EIO`. | It always attempts the sync. Only a permission error or an unsupported `fsync` is ignored, and only in a directory without access. |
| The search for a moved corpus whose first file was deleted could hang, or select the old location. | `PosixStore.is_empty` called `os.path.lexists`, which has no timeout and returns False for `EIO`. | It has the store's timeout and retries. |

**Cost.** A store's first write also syncs the read-only ancestors up to the mount point.

**Tests,** with injected faults: `test_ancestors_are_synced_although_their_access_check_fails` in `tests/storage/test_posix.py`, and
`test_check_for_an_empty_location_is_retried_and_times_out` in `tests/storage/test_timeouts.py`.
