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

## What remains

The last tail still evaluates its rows twice and scatters them over all splits: about 15,000 block reads and 8 s at 1,024 ranks. The queue now hides that time.
We could not reproduce the 40 reads of each block in the original run.

With tiny unpacked sources, the exchanges with the planner bound the step time. An elastic job also writes one object for each phase, which the
simulation omits. Removing the exchanges needs a new order version.
