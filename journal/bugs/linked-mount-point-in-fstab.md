# A link in `/etc/fstab` hid an unmounted volume

**Found by** the model that tested the storage fixes.

**Symptom.** `/etc/fstab` named the checkpoint volume through a symbolic link. When it was not mounted, the job
restarted at step 0.

**Cause.** The location's real path was compared with the entry's literal one.

**Fix.** The entries' links are resolved, as `mount` does. `realpath` was rejected, because it would block on any
unrelated mount that hangs. The resolution stops at such mount points instead. It costs one `readlink` per path
component of each entry when a store looks up its mount.

**Test.** `tests/storage/test_mounts.py::test_fstab_may_name_the_mount_point_through_links` and
`test_other_mounts_are_not_accessed`
