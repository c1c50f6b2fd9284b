# Rows lost around the commit protocol: locations, launchers and loops

Outside checks of 0.1 found no fault in the commit protocol, and several in what surrounds it. Each
section gives the fault, the options and what remains.

## A lost or partly copied location

A job acknowledged step 50 into a directory that the store had recreated after an unmount, and
resumed at step 10.

- Refusing to recreate directories in the POSIX store would miss a deleted bucket prefix and a
  restored backup. Instead a run reads its own last record, before a commit and after the append.
  A check before the append alone leaves a window; one after it alone leaves a stray record in the
  replacement. On an object store both reads run beside the writes and add no round trip.
- To detect a partial copy at a resume, listing all manifests would cost time that grows with the job.
  The listing is now made only without a valid hint. A checkpoint ID contains the number of the record
  before its commit, so a name alone shows how long the log must be.
- A copy whose hint, log and manifest agree is a valid older snapshot, and is accepted.

## An unmounted directory at a launch

| Option | Outcome |
|---|---|
| Refuse a location whose parent is missing | Rejected: it refuses `runs/new/checkpoints`, and misses a location directly under the mount point. |
| Refuse an empty location if the launcher reports a restart | Rejected: the first launch can fail before its start record. |
| Remember locations in the index or the home directory | Rejected: indexes can be read-only, and deleting a location to start again is normal. |
| Compare `/etc/fstab` with the mount table | Chosen, in the POSIX store, so that it also covers data and indexes. |

A file system that is mounted by hand remains undetectable. Rows repeat only if the model resumes
from elsewhere, and then `load_state_dict` finds no such checkpoint.

## Retention

0.1 kept the parent of the latest `state_dict` checkpoint. Two calls before a model save defeat that,
and any fixed number is defeated by one more call. Only the caller knows which state was written, so
all states of a run are kept until `mark_state_saved` or the next run. A loop that never marks a state
now keeps one manifest per call until its next restart. That costs storage; the alternative cost a model.

A launch from step 0 deleted the checkpoints of the earlier model. Retention now counts within one
ancestry.

## Skipped steps

A skip was a step number, so another batch size or mix skipped other rows.

- Converting a skip to an item range works for a new batch size only within one epoch, and not at all
  for new weights. Storing row IDs would make `rollback` need the data and the transform.
- Chosen: a skip stores the settings that cut its steps, and a resume with others is refused until the
  skip is passed. A schedule can make the change from the first step after the skip, but not earlier.
- Wrong first guess: that these are the settings of the target checkpoint. A run that starts there with
  a new batch size, diverges and never commits would then have its correct restart refused. Start
  records now carry the settings.

When the skips covered an epoch's end, no batch had `is_last_in_epoch`. The loader now consumes skipped
steps before it returns the batch that precedes them. A checkpoint after that batch keeps the step
`batch.step + 1`, by which jobs name their models, so bad rows in the skipped steps are listed only by
a later checkpoint.

## A second loop over an exhausted loader

Raising at every `iter()` after the end broke two of our own tests, which call `islice(loader, 2)`
there, and would break any reader of chunks. One empty pass is therefore allowed after a short chunk or
in a function that uses `islice`, and one pass per configured epoch. A loop over exactly two epochs in
such a function is not detected.

## A consumed corpus under a new name

Fingerprints miss an index that lacks one file, so the stored file tables are compared. A file's
checksum depends on its block boundaries. Between indexes with different options, files match by name,
size and row count, except shards of a fixed size, which would match in unrelated token corpora. Rows
that were rewritten into other files are not detected.

## The manual's assumptions and caveats

| Statement in 0.1 | Can it lose or repeat rows? | Outcome |
|---|---|---|
| An empty mount point looks like a new job | Yes | Refused for fstab entries and during a run. |
| A location can be copied | Yes, if copied in part | Refused. |
| MPI's variables are not read | Yes | Read. A rank without a world size is refused. |
| Keep `global_batch_size` until the skips are passed | Yes, and so can weights and `drop_last` | Enforced. |
| If an epoch's last step is skipped, no batch says so | Yes | Fixed. |
| Retention keeps the parent of a `state_dict` checkpoint | Yes | Fixed. |
| A known corpus under a new name is refused | Yes, in three other forms | Refused. |
| The constructor supersedes a live run; jobs that share a rendezvous need different run IDs; survivors of a failed launch join the next | Yes | Belongs to the rendezvous. |
| Deterministic transform; recognizable errors; `transform` is not checked | Yes | Belongs to the transform checks. |
| Durable writes; NFS and cloud stores are untested | Only if the store breaks its contract | Belongs to the stores. |
| Conditional create; same data | No: both raise | Unchanged. |
| Skips belong to one checkpoint and its descendants | No: another ancestry delivers each row once | Unchanged. |
| A failed checkpoint is logged and iteration continues; a superseded run delivers until it notices | No: those steps are not saved | Unchanged. |
| `drop_last`, `ends_job`, a lower `epoch_count` | Only on request | Unchanged. |
| Ranks beyond `split_count` get no rows; tails are uneven; the shuffle works on blocks | No | Unchanged. |
| Worker logs are not synced; the limits of `verify` | No: they affect only the checker | Unchanged. |
