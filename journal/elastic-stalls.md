# Two stalls of elastic jobs on slow stores

No step of an elastic job is delivered before its segment is durable, and no phase is decided while a check of the transform is open.
Requests that a static job hides can therefore stall it. All runs shared one machine, at a load of 70 to 140 on 32 cores.

## Waits after a packed resume

`python -m benchmarks.hard_cases packed-resume --modes elastic` [waited 4 to 10 s](cold-resumes.md#packed-resumes-on-an-eighth-of-the-store) in later steps with 12 workers.
We had suspected the transform. A log of its calls refuted that: it ran at twice the consumption during the waits.
A trace of the leader showed the owners' reports up to 32 steps ahead of the log, whose appends took 1.4, 2.7, 6.0 and 2.4 s.

- The minimum read-ahead bandwidth allows 256 requests/s, and this store serves 87. Only the limit on concurrent reads bounded its queue, at about 1.1 s. Every append waited in it.
- Every 16th append also read and wrote the index of snapshots, before its segment could be used.

These are the seconds of waits in the 23 steps after the first. The first two versions alternated, and each adds to the one above it.

| Version | Waits, s |
|---|---|
| Before | 6.6, 5.7, 6.2 |
| The index is written afterwards, on the queue of the commits | 3.5, 3.8, 3.0 |
| No minimum bandwidth while two reads of a pipeline are 0.25 s old | 0.03, 0.10, 0.02 |
| Instead, an eighth of the minimum at all times, as a control | 0.03, 0.02, 0.91 |
| **Instead, an eighth of the minimum while two reads are that old** | 0.03, 1.09, 0.04 |

The last keeps a minimum, since a low estimate of the consumption, as after an evaluation, could otherwise postpone the next read by minutes.
Four times the consumption is always allowed, so a store that is slow without a queue loses nothing but the faster start.

We did not let the leader pause the read-ahead while an append is late. On a store with a long latency every append is late, and the owners would never gain a lead.

## A stall of 75 s at 4 s a request

A worker read the random rows of a rate test one after the other, each from its own block. The end of an epoch waits for that test.
It now has up to 16 reads at once. One worker took two epochs of 2,000 rows, 2% of them bad with a limit of 2.5%, at 0.5 s a request, once with each version:

| Reads | The two longest waits, s | The job, s |
|---|---|---|
| In sequence | 33.3, 33.5 | 74.3 |
| **Concurrent** | 1.1, 3.2 | 11.1 |

The original job was not kept. Its trace of consecutive small reads fits this cause, and 19 of them take 75 s.
