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

`consume` and `verify` lack the option: `verify` derives a source's rows from the present data files, which no longer describe the earlier build.

## Detached indexes

**Decision.** `--detach` is an option of the build, because it may have to make the copy, and because reading 40 TB back needs the leased tasks. The flag
belongs to the location. With a flag for each file, a later build that merges a small group would have had to decide which unverified rows stay detached.

A flag that only skips the run's check would lose data: the next build would take the deleted originals for deletions, and drop them. So builds keep
those files and never copy their groups again. That makes a renamed or resharded original a duplicate, which the build refuses by its digests and matches.

**Limits.** A group cannot be rewritten from its own copy, so a file of a detached index can be erased but not removed, and jobs must keep excluding it.
Without key columns, a reshard is recognized only above the threshold for bulk copies, and while no earlier file is edited.

## Training before the build ends

This was not built. The design of sequential partitions is still right, and the parts above make it smaller:

1. The first rank stores the file list, and divides its groups into partitions of 1, 2, 4, ... groups. A group depends on no other in a first build.
2. Each partition is published as a build that has all earlier ones. That is an append, which [costs what it adds](appends.md), so the chain costs about one build.
3. A job reads partition k as `added_after` partition k - 1, in turn. The first group has 128 files, and takes about a minute on 32 cores at the measured 12 CPU s/GB.

What stands in the way:

- **One source with several builds.** The fingerprint and row count of partition k are unknown when the job starts, but the settings, the split count, the
  lineage of the step log and each worker's open indexes are fixed before the first step. A phase would have to name a build, which workers open while
  they run, and the planner would need a state that waits for a publication. That touches the planner, the elastic coordinator and the checkpoints at once.
- **Row IDs.** They are prefix sums over the sorted paths, so each partition renumbers the earlier ones. Exclusions, bad-row lists and `verify` need
  IDs that count by partition, which is a new index version.
- **Refusals after training.** A duplicate key or a damaged file in partition 9 would stop a job that has trained for days, instead of a build.
- **The shuffle.** The first steps mix 128 files instead of all. Its validation loss is unmeasured.

Until then, a user can index a tenth of the files, start the job, index all files, and add them with `added_after` at a resume. The order then depends on that step.
