# A job restarted at step 0 without its checkpoint volume

**Symptom.** The checkpoint volume is not mounted at a restart, and `/etc/fstab` does not list it, as in a container. The job creates
its directories and repeats its rows. Everything that the earlier run wrote is on that volume, so the location equals a new one.

| Option | Result |
|---|---|
| Require the location's parent | It refuses the README's first run, and a launch script's `mkdir -p` defeats it. |
| Require a command or an argument for a new job | It breaks every released program. A scheduler repeats the launch script, with that command in it. |
| Refuse an empty location if the scheduler counts a restart | A first attempt that dies before its start record would block the job for good. |
| Record the mount point in the home directory | Containers and replaced machines lose it. |
| Refuse every new job on a container's own file system | It refuses the tutorial in Docker or a notebook. |
| Record the mount point in the index location | Chosen |
| Refuse a container's own file system where a restart discards it | Chosen, because an index is often read-only |

**The record.** A run whose location is on another mount than `/` and its index writes `exactstream-log/volume-HASH` to that index, once and
without retries. The hash is that of the location's path, so other jobs are unaffected. It was first rejected because unrelated jobs can have
equal paths. But the record holds the mount point and no job, so it refuses only a path that was on a volume and now is not. A deleted
job on a mounted volume starts anew.

**The container.** Under Kubernetes or Slurm, a restart gets a new container, so a checkpoint on its overlay root is never resumed. A new job
there is refused, which also catches a first launch that lacks its volume. `TMPDIR` is exempt, and so is a job whose indexes are all
on that root, because both are trials.

**What became an assumption.** A fresh machine outside such a container, with a read-only index and without the fstab entry. A new job and a
restart then observe the same state, and refusing one would refuse the other. A trainer that keeps its model elsewhere still notices,
because the model names a checkpoint.

**Tests.** `tests/storage/test_mounts.py`, with supplied mount tables. No real Kubernetes or Slurm container was run.
