# Launches with 500 sources

## Problem

A mixture of 500 sources needed 47.5 s for its first step, and 28.2 s after a resume. Rank 0 chose, read and transformed 32 sample rows of every source first.
The coordinator also asked the store for each source's file table.

## Changes

- A worker chooses the samples of eight sources, and the next worker those of the next eight. It answers one at a time, between other tasks.
- More than eight sources share 256 sample rows, with at least 4 for each. This weakens the check: a transform that differs on few rows is missed more often.
- One listing replaces the requests for file tables.
- With more than 16 sources, the storage counters are summed at most four times a second. The sums took 23% of a pipeline's CPU time.

## Measurements

One run each, with real processes, on a machine with a load average of 60 to 95. They precede the last change, whose gain is not measured.

| | Before | After | Target |
|---|---|---|---|
| First step of a new job | 47.5 s | 29.1 s | 5 s |
| CPU time of the busiest pipeline | 17.2 s | 4.9 s | |
| First step after a resume | 28.2 s | 17.4 s | 8 s |
| Requests of a resume | 6,041 | 4,978 | |

## What remains

Both targets are missed. A resume still reads 500 index roots and makes 2,000 requests for takedowns, besides about 2,450 for data. Those alone take about 7 s on
the throttled store of this case. Each machine reads every root.
