# Growing a job, and deleting the originals

**Problem.** A resumed job stayed on its build and said nothing of new shards. Its only way to get them was a second index of those files alone,
which shares no subset values or takedowns with the first. And although a shuffled copy has every row, each run refused to continue without the originals.

## Later files

**Decision.** `Source(added_after=FINGERPRINT)` selects the rows of a build that the named build lacks, by file ID and row count. It is a selection
like `subset`, so the order, the step log and the checkpoints have no new state. A resume on a replaced build logs the argument, from the two roots alone.

| Option, not built | Why not |
|---|---|
| Extend the running source's epoch | Its positions, lanes and bad-row limit all depend on the row count, and new files change the row IDs. It needs an order version. |
| `add_new_files=True`, with a hidden source for each build | Only the coordinator knows the checkpoint's builds, but the workers have fixed their sources and transforms before they join. It would also choose a weight silently. |
| Name the earlier source instead of its build | The same: a worker learns that build only with its assignment. |
| Exclude the earlier rows | Exclusions apply to all sources of a job, and a copy reads excluded rows before it drops them. |

**Wrong guesses.**

- The selection first was to omit the earlier build's absent files too. A file table is overwritten when a revert publishes the same fingerprint
  again, with other absent files, so a running source's rows could have changed. Only the entries that the fingerprint covers count. A file that returns is refused instead.
- The existing check for repeated rows compares only with consumed sources. A new job with the grown job's script would have read the new files twice,
  since its first source gets the latest build. A new source with `added_after` is now compared with all sources of its location.
- That check also accepts a few tracked moves. Here any move from the job's build refuses the source. Subtracting the moved rows would be exact,
  but every worker would read the match objects at each start.

- A worker refused an empty selection when it opened the latest build, although the checkpoint kept the source on another. Rank 0 now checks the pinned build.

The present data files no longer describe the earlier build, so `verify` takes that build's paths and row counts from the checkpoint location.

## Detached indexes

**Decision.** `--detach` is an option of the build, because it may have to make the copy, and because reading 40 TB back needs the leased tasks. The flag
belongs to the location. With a flag for each file, a later build that merges a small group would have had to decide which unverified rows stay detached.

A flag that only skips the run's check would lose data: the next build would take the deleted originals for deletions, and drop them. So builds keep
those files and never copy their groups again. That makes a renamed or resharded original a duplicate, which the build refuses by its digests and matches.

**Limits.** A group cannot be rewritten from its own copy, so a file of a detached index can be erased but not removed, and jobs must keep excluding it.

**Bugs of the first version.**

| Bug | Fix |
|---|---|
| A reshard counted only if its file was edited, which needs 4,096 copied rows. That also refused copies of files that still exist. | The build counts the stored matches, from both sides: a shard may be tiny, or mostly new rows. A key accepts real duplicates. |
| After damage to the root and both backups, the recovered root was not detached, and the build dropped the deleted files. | The log has the flag. The build uses the root and table of resumed jobs, and without those drops no file unless that is confirmed. |
| The groups that only earlier builds have were not read back, although their jobs stop checking the originals. | The first detached build reads all published groups. |
| A takedown's multipart edit on S3 passed no encryption settings, so the object got the bucket's default. | It passes them. SSE-S3 and SSE-KMS are tested on MinIO. SSE-C needs TLS, and is not. |
