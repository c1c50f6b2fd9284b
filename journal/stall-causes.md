# Naming the cause of a stall

## Problem

`stall_seconds` grew only when `next()` returned, so a hung job showed 0% stall. Nothing named a slow store.
`status` compared steps from heartbeats of different times, and so listed healthy ranks as behind.
In lock-step, every rank waits whichever one is at fault, so no rank's own counters can name the cause.

## Design

Each worker compares two counters at its existing timer check. Only during a stall does a thread sample what `next()`
waits for: a confirmation, a running transform call, or a blocking read. Heartbeats carry the most frequent answer. The
coordinator prefers a silent rank, then one that waits for its own data, then the one that is furthest behind.

A rank that hangs before an all-reduce has consumed the same step as those that wait in it. The workers therefore report
their training thread's innermost frames, and the rarest stack is the cause. With two ranks, that is a tie.

`status` asks the coordinator over TCP. Its address is an object's name, so that takes one listing. The stored snapshot needs a
write, a listing and a read: 15 s if each takes 5 s. That alternative was calculated, not built.

## Measurements

`python -m benchmarks.stall_causes [--packed] [--prometheus PATH]`: 32 workers, MinIO, steps of 0.2 s, ten stalls of each kind. The
machine had 32 cores and a load average of up to about 100. Seconds from the last step to the correct line, as median and range:

| Injected | Rows | Packed |
|---|---|---|
| One rank's requests take 5 s | 5.7 (4.8-6.5) | 5.4 (4.5-5.7) |
| All requests do, also those for checkpoints and of `status` | 6.5 (6.3-7.1) | 6.4 (6.3-7.8) |
| A transform call hangs | 5.1 (4.5-7.1) | 5.4 (4.4-5.5) |
| A trainer gets SIGSTOP | 7.4 (6.4-7.8) | 7.4 (6.3-7.7) |
| Training code hangs before the barrier | 6.4 (5.4-6.9) | 6.3 (5.3-6.6) |

No line named another cause or rank, and none of 92 calls in two healthy minutes showed a stall. Prometheus 2.34 fired the
documented alert, with the right labels, 38 s into a hang.

| Cost, measured before the second fix below | Without | With |
|---|---|---|
| `python -m benchmarks idle_worker`, local with a transform, CPU ms/s | 2.50 (2.48-2.56) | 2.48 (2.48-2.50) |
| Median `next()` of 2 rows in a tight loop, four alternating runs, µs | 6.8, 7.5, 7.4, 7.5 | 7.9, 7.4, 7.8, 8.0 |
| Background threads per packed step, with 3 ms between steps, µs | 111-129 | 143-162 |

The last is presumably the count of tokens by source, which is a few NumPy calls with cold caches.

## What failed

- **Judging by the last 0.7 s of samples.** When a slow read returned, the other ranks caught up with short waits, and were
  blamed for slow decoding in 2 of 2 trials. The samples now cover the same 4 s as the threshold.
- **Ending the report with the wait.** In the first full run, 2 of 20 stalls of the whole store took 9.5 and 10.3 s to name.
  The likely reason is that each read lets the job run for a few seconds, in which `status` saw no stall. That also
  restarted the duration on which the alert depends. A wait for data now remains reported for 5 s.

## Limits

- A rank whose training steps are all somewhat slower cannot be told from those that wait for it.
- Training code counts as hung after twice its mean time plus 2.5 s, so with steps above about 1.5 s its report can take over 10 s.
- If the coordinator itself is paused, the other ranks' metrics name rank 0, but `status` says `unresponsive` only after 30 s.
