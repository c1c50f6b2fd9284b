# A job restarts below a mount point that fstab omits

This bug is open. A model that tested the limits of earlier fixes reproduced it.

**Symptom.** The checkpoint volume is not mounted at a restart. The job creates its directories and repeats its rows.

**Why no fix is complete.** Take two launches with the same arguments on a fresh machine, with a read-only index. The
first is a new job in a plain directory that does not exist yet. The second is a restart whose volume is missing, and
is not in `/etc/fstab`. Everything that the earlier run wrote is on that volume or on another machine, so both launches
observe the same state. A loader must treat them alike, and refusing the first would refuse every new job.

| Option | Why it was rejected without being built |
|---|---|
| Require the location's parent | It refuses the README's first run, and a launch script's `mkdir -p` defeats it. |
| Record the mount point in the home directory | Containers and replaced machines lose it, and those are the hosts whose volumes fstab omits. |
| Record the job in the index location | Loaders only read it, and it may be read-only or shared by unrelated jobs with equal paths. |
| Require an argument for a new job | A scheduler repeats the same command, and released programs would break. |

A trainer that keeps its model elsewhere has the missing information: the model names a checkpoint, which an empty
location lacks. An entry in `/etc/fstab`, or an object store, also gives a refusal.

**Test.** `tests/storage/test_mounts.py::test_job_does_not_restart_below_a_mount_point_that_fstab_omits` is expected to fail.
