# The error of a failed launch

If one rank's constructor raised, for example because its machine lacked the index, the others waited
`join_seconds` (900 s) and then named only the absent rank. A rank that reached a refused launch more than
5 s after rank 0 did the same. torchrun hides this by killing the others; other launchers need not.

The difficulty is that a late rank of the failed launch and an early rank of the corrected one can be
identical. They have equal arguments if the correction was outside the program, and launches by hand have no ID.

| Option | Result |
|---|---|
| Store the error under `coordinators/`, and believe it if no newer coordinator appears in 20 s | Rejected by reasoning. It fails a corrected launch whose rank 0 is 20 s slower than another rank. |
| Store it, and apply it to processes that started before it | Rejected by reasoning. It needs synchronized clocks, misses a process that starts late, and fails a later launch in long-lived processes. |
| Raise at once, and serve the error from a background thread | Rejected by reasoning. A program that catches the error and launches again meets its own stale coordinator. |
| The failed rank joins with its error, and raises once all have it or after `launch_error_seconds` | Chosen. The error exists only while the failed call or loader does. |

The failed rank uses the ordinary network thread with placeholder settings, so address lookup, the process
group and the coordinator process work as usual. Each rank can claim its slot once, so a rank that retries at
once is rejected by the old coordinator and waits for the new one.

Costs: a failed rank whose peers never come raises 20 s later, although it logs the error at once.

Loaders without checkpoints find each other by their indexes' fingerprints and a count of earlier loaders. A rank
that could not open its index has neither. That part of the key is now a subkey, and a key without one matches
all subkeys. The ranks that receive the error take their count back, or a retry would use different keys.
Dropping the fingerprints was rejected: subgroups of one process group may read different corpora.

## Ranks that are later still

A rank that came after those 20 s still waited 900 s. The failed rank now stores its error, its failure time and
the absent workers in `coordinators/failure`. A worker reads that once, after it has waited 20 s for the writer.
The record never expires, so it applies only with a proof:

| Proof | Covers | Why it cannot end a valid launch |
|---|---|---|
| The worker has the refused settings, reads the checkpoint location itself, and is refused too | Any process, however late it started | Rank 0 would refuse the same settings. `load_state_dict` ignores this result, because all ranks restart together. |
| The process had a rank in its initial environment, started before the failure, and this is its first launch | Constructor errors and mismatches between ranks | It is a process of the failed launch. A relaunch begins at least 20 s after the failure time, which is the tolerance for clock skew. |

The process start time alone was rejected: a notebook or a pooled Ray worker is older than the failure and may run the
corrected launch. One case remains undecidable: a process that starts after the failure, with valid arguments,
is identical to an early rank of the next launch. It waits `join_seconds`.

## A replica reported its pipeline process instead of the cause

The replica that started a shared pipeline process could receive the refusal and close before that process had the other
replica's socket. That replica saw the socket close before its own `Abort` arrived (1 of about 330 failed launches).
An acknowledgement by the process was rejected, because it would block the network thread during the child's imports. The
replica now only reports the exit to the coordinator, which answers with the run's first error.

## `load_state_dict` after a refusal

The constructor starts a run from the latest checkpoint, so that prefetch overlaps the model's setup. Arguments
that were valid only for an earlier state were therefore refused. `load_state_dict` now replaces a refused run.
Rank 0 first waits up to `join_seconds` until every rank has been refused, because a late rank's first attempt
would otherwise abort the second run. If the latest checkpoint came from `state_dict`, a batch needs
`load_state_dict` anyway, so `with` and `resumed_checkpoint` leave the refusal to that call or to `next()`.
