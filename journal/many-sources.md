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

## Requests per source plus per machine

`python -m benchmarks.hard_cases sources-500` then showed where a static resume's 10.3 s went, at a load average of 25:

| Seconds | Stage | Limit at 700 requests/s |
|---|---|---|
| 0 to 0.9 | 500 roots, on each machine | 0.7 s for each machine |
| 0.9 to 2.2 | Opening 1,000 stores; the log and the manifest | |
| 2.2 to 5.4 | 2,000 requests for takedowns. Each of two elastic standbys repeats them. | 2.9 s |
| 5.4 to 6.9 | The state goes to the coordinator process, and then to the workers. | |
| 6.9 to 10.3 | 2,400 data reads | 3.4 s |

Each change by itself, from single runs and profiles at load averages of 25 to 50:

| Change | Gain |
|---|---|
| One machine stores the roots for the others (`runtime/launch/root_bundle.py`) | 12 machines: 6,000 requests for roots became 500, and about 90 for the bundle. |
| One listing of `exactstream-*` shows that a source has no takedown. Any other answer leads to the four reads. | 2,000 requests became 500: 3.2 s became 0.8 s. |
| `reducer_override` instead of `persistent_id`, which pickle calls for each of 2 million integers | Rank 0: 3.1 CPU s became 0.2. |
| A rank's cursors are slices | The coordinator: 0.8 CPU s became 0.4. |
| A static run checks the takedowns while its workers prefetch, before its start record | 8.0 s became 6.6 s. |
| A standby does not repeat that check | 1,000 fewer listings before the first step |
| A first launch leaves over 32 file tables to its first commit | About 1,100 fewer requests before the first step |

Rejected, by reasoning:

| Option | Why |
|---|---|
| Keep the roots across launches | A rebuild can move the data without changing the fingerprint, so a worker would read the old location. |
| Rank 0 sends the roots | The constructor needs them, and an elastic worker has no rank then. |
| List only the index's log | It misses a copy that has the list of erased rows, but not the log's end. |
| Check the takedowns after the first step | It could deliver erased rows. |

The first bundle was valid for every process that had started before its reads. A model acting as the tester started a process, let another
launch write a bundle, rebuilt an index, and got the old build. The limit is now also 1.5 s, less than the time for which a machine's
workers share roots. Constructors that are spread over T seconds therefore read the roots up to T / 1.5 times.

## What remains

[Both targets are missed](measurements-before-0.3.md#hard-cases-at-a-launch). A static resume makes 3,370 requests before its first step, which take
4.8 s, and the store is idle for about 1.8 s while the stores open and the state is decoded, pickled and divided. Each source has a cursor
in each of the 2,048 splits, although most have rows in few. An elastic group takes about 3 s longer, since it reads only after its takedown check,
its step log and its start record, and its first step waits for the samples of all sources.
