# The job on a thousand machines

Results, method and scripts are at 925260f, in `docs/performance/scale.md` and `benchmarks/scale`. The order was 16 workers, 1,024
on one machine, 256 on 49 machines, then 1,024 on 512, 975 and 256 machines.

## Making a small corpus load the system like a large one

The prefetch queues hold 341 GB and the corpus is 6.5 GB. With a fixed epoch count, prefetch would finish in seconds
and leave the store and coordinator idle. All launches but the last therefore use endless epochs. Prefetch then passes
an epoch boundary, with its rebalances, every 10 to 15 s, which a real job does once a week.

## Three changes

The `ramp` scenario, 1,024 workers on 512 machines, 25 steps. Each row adds one change. Each was run once, back to
back, so only large differences mean anything. The last row is the same code as the one above it, run first on cold
machines.

| Version | Coordinator CPU | Slowest commit, s | Median step, s | Hedges/s | Slowest `next()`, median ms | Stall | Start, s |
|---|---|---|---|---|---|---|---|
| `31ed943` | 27% | 2.39 | 0.76 | 421 | 2.26 | 0.67% | 1.72 |
| Coalesced progress | 17% | 0.67 | 0.62 | 525 | 2.06 | 0.35% | 1.74 |
| Hedge backoff | 18% | 1.01 | 0.59 | 274 | 3.19 | 0.61% | 1.70 |
| No wake-up in `next()` | 18% | 0.91 | 0.60 | 374 | 1.20 | 0.23% | 1.74 |
| The same, cold | 19% | 0.72 | 0.63 | 563 | 1.49 | 0.72% | 2.32 |

**Coalesced progress.** While queues deepen, each rank reported every window and each new minimum went to all ranks,
although confirmations were dozens of steps ahead. One machine with short queues hid this (7% CPU). A rank now withholds
a report while its last one covers three quarters of its queue. A timer was rejected without a trial, since it would
stall a fast consumer. The first version computed the rounds of the next steps from the batch size and deadlocked in
the packing tests, where a tail's rounds can be nearly empty. A rank with few queued steps now always reports.

**Hedge backoff.** With 512 workers on one machine, 7,008 of the 18,915 requests before the first step were hedges, and
a later launch ran out of ephemeral ports. A burst slows all of a worker's reads before its median latency rises, so it
hedged all of them. Now each further operation waits twice as long, until some answer is fast. The gain is not
established. The table suggests fewer hedges during the ramp, but the cold row contradicts that, and a later cold start
of 1,024 workers on one machine still sent 9,573 hedges among 24,627 requests. No process sees the others' hedges, and
each starts with a budget of eight per endpoint. A budget that shrinks with the world size is the next thing to try.

**No wake-up in `next()`.** Each call woke the prefetch thread, which then competed for the core. That thread now polls
while the queue is deep. The guess that the wake-up was most of the 0.1 ms median was wrong: the median went from 0.116
to 0.114 ms, and only the tail shrank.

## Misses that remain

Stall is 0.21% against 0.1%, which would allow the slowest of 1,024 calls about 0.6 ms. In the long launches on 975
machines, no sampled queue held under 12 batches, apart from the first 4 and last 12 steps. The slowest call came from
165 different ranks in 219 steps, which suggests scheduling noise. After a 0.1 s sleep on one machine, `next()` takes
100-103 µs, `Prefetcher.take_step` alone 40-46 µs, and an iterator that only pops a deque 18-21 µs. A flatter call path
might therefore halve the figure; it was not built. On one machine, `full-queues` at `5e18d30` measured 0.096%.

Two of four resizes to 1,024 workers took over 2 s. In both, one rank was late, by 0.65 and 0.23 s after all others.
The logs do not show why. The hedge backoff may have delayed a hedge that this rank needed.

## Measurement errors

- `verify --timing` subtracts the last rank's request time from the first rank's result time. Across machines that gave
  commits of -0.05 s, because the minimum and maximum select the most skewed clocks. The report now takes the longest
  duration on any one rank, an upper bound. On 975 machines that changed the maximum from 0.63 to 1.12 s.
- Logs were collected once, at the end, and one of the 975 machines was lost just before. `verify` correctly reported
  gaps and unreported checkpoints for its two ranks. The job was repeated on 256 machines with a copy after each launch.
