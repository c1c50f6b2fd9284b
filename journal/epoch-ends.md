# Stalls at the ends of source epochs

## Problem

With six packed sources at 1,024 workers, each small source's epoch end stalled all ranks for 1 to 7 s ([goodput](goodput.md)). Twenty small repeating
sources were slower still. Each end is a chain of phases, and each phase waits for the reads of the previous one.

## Cause

`python -m tests.simulation.epoch_ends` runs the real schedulers and planner in virtual time. It showed that the chain was not unusually long: the prefetch
queue that should hide it never held more than 8 steps. The read policy charged each small request as 256 KiB, which allowed a rank one request in 4 s.
Reads after a phase change were paced and staggered as well, although the next phase waited for them.

## Changes

None changes the order. Each number is one run in virtual time, and is the sum of the waits after the first step.

| Six packed sources | 64 ranks | Steps in the queue |
|---|---|---|
| Before | 6.11 s | 2 to 8 |
| Small requests run at twice the rate of consumption | 7.99 s | |
| Reads after a phase change are urgent | 0.00 s | Under 10 until step 100 |
| Both | 0.00 s | 58 at step 60 |

A factor of 4 gave 80 steps at four times the requests, so we kept 2. At 1,024 ranks, both together reduce the waits from 32.0 s to 5.2 s, with 3% fewer
requests. Of the rest, 3.6 s are in the launch's first three steps. A later run on a cluster had no stall at an epoch end in 287 steps.

| 20 small sources, 60 steps, 50 ms for each round trip | Packed | Rows |
|---|---|---|
| Before | 16.4 s | 46.1 s |
| A repeating source of at most 1 MiB is read whole | 0.0 s | 8.1 s |
| The lengths of tiny sources are evaluated before they are needed | | 4.7 s |

## Real processes

The hard cases `small-sources` and `small-sources-packed` have 12 workers and steps of 0.5 s. These are the step times of 08da1ea9 and 8eec743c, which also
differ in other changes. Each is the median and range of three alternating runs on a separate machine, whose host was busy during the first pair.

| Sources | Round trip | Before | After |
|---|---|---|---|
| Rows | 0 ms | 0.61 s (0.59 to 1.14) | 0.50 s (0.50 to 0.51) |
| Rows | 50 ms | 1.23 s (1.19 to 1.48) | 0.78 s (0.77 to 0.85) |
| Packed | 0 ms | 0.63 s (0.60 to 1.30) | 0.50 s (0.50 to 0.57) |
| Packed | 50 ms | 1.36 s (1.35 to 1.71) | 0.87 s (0.87 to 1.04) |

At 50 ms, the job still waits for 9 to 13 s of 30 s, although the simulation predicts almost no waits. We have not found the cause of that difference.

## What remains

The last tail still evaluates its rows twice and scatters them over all splits: about 15,000 block reads and 8 s at 1,024 ranks. The queue now hides that time.
We could not reproduce the 40 reads of each block in the original run.

With tiny sources, the step time still depends on the round trip to the planner. An elastic job also writes one object for each phase, which none of these
measurements include.
