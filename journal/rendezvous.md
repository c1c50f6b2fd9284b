# Finding the coordinator on a store with locks

In 0.1, all workers polled one object that rank 0 replaced. On a distributed MinIO, none of six launches
of 384 or 1,024 workers started: the readers' locks kept the write from ever getting its own.

| Option | Result |
|---|---|
| Poll less often | Not built. Even one poller for each of 128 machines holds the lock most of the time. |
| One copy of the object per group of workers | Not built. It needs 64 writes at 1,024 workers, and each can still meet a reader. |
| A new object per launch, found by a listing and then read | Not built: two requests a worker. |
| The address in the new object's name | Chosen. A listing took 16-31 ms on four MinIO servers, like a read. The cost is that the token is visible to anyone who can list the prefix or read the store's access log. |

Workers with the same parent process share one poller, and a process group's store replaces the listing.

## On 56 machines

Eight MinIO servers had 8 cores each, and 48 machines of 4 cores ran the reference job's rows variant with
order version 1 and an epoch of 80 steps. Traffic passed through tunnels, and processors varied. All ten
launches of 384 workers finished a verified epoch: one with steps of 0.5 s, and nine with 0.2 s. Three
launches of 1,024 workers started and were killed as planned; a mistake in collecting their logs left them
unverified.

We had guessed that the rendezvous was all of the 10 to 12 s of joining. It was not. Workers began to
prefetch as soon as they had joined, and the start record queued behind their reads. Jobs of more than 64
workers now prefetch only once that record exists, or after one to two seconds of waiting for others.

Each figure is one launch, in seconds from the last worker's opening of the index to the start of the run
on all workers. "First" and "last" are by 5 s.

| Workers | Rank 0 starts | Prefetch at once | Start record first | Requests a worker to the checkpoint location |
|---|---|---|---|---|
| 384 | With the others | 1.13, 2.90 | 0.47, 0.12 | 0.28-0.53 |
| 384 | First | 1.40 | 0.10, 0.14 | 0.16-0.17 |
| 384 | Last | 4.75 | 0.62, 0.66 | 2.07-2.16 |
| 1,024 | With the others | 13.07 | 0.33, 0.60 | 0.21-0.36 |

The first complete step came no sooner for it: after 12 to 36 s with immediate prefetch, and 27 to 36 s
without, including any 5 s delay. The fast ranks read most of the corpus while the slowest waited for its
first rows. The delay can pay only where the first step needs few reads.

With one read per split it did not pay either, and was removed. The store was idle while the slowest machine imported, and the first
step needs the whole burst anyway. [The reference job](reference-job.md) has the launches before and after.

A follower used to poll the store for good once its machine's poller had missed an acknowledgement of 0.5 s. It now waits 10 s, lists
once and asks again. The poller pauses for 3 s after a new address has appeared, since that coordinator is still importing.

## Telling a live run from a dead one

An open connection proves nothing after a power loss, and a lease in the store would make every relaunch
wait for it to expire. So a new launch asks the old coordinator, which asks all its workers and its store.
Silence counts as death, with [short limits](../docs/launching.md#a-live-run), because the start record
keeps a wrong guess from corrupting the log.

We first let every closing rank treat a peer's hangup as an exit after 0.5 s. The simulator found a
connection that was reset on one side only, whose worker needed longer to notice. The short limit now
applies only during an exception.
