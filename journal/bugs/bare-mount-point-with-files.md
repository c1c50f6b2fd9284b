# A job restarted at step 0 below a bare mount point

**Found by** the model that tested storage.

**Symptom.** A volume of `/etc/fstab` was not mounted, and the launch script created a log directory below it. The job
started anew.

**Cause.** An entry counted only if its mount point existed and was empty.

**Fix.** It counts unless the location itself has files, and for checkpoints unless it has a log. A new location below
an obsolete entry is therefore refused, and `EXACTSTREAM_IGNORE_FSTAB=1` accepts it.

**Test.** `tests/storage/test_mounts.py::test_other_files_do_not_make_a_bare_mount_point_a_new_job`
