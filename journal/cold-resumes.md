# What a cold resume waits for

[The manual](measurements-before-0.3.md#hard-cases-at-a-launch) has the figures of `python -m benchmarks.hard_cases`.

## A step that is smaller than a round

A job with 2 rows a step has 64 splits, and a step was built only from whole rounds. With 0.25 s a row, its first step took 16.2 s.

| Option | Verdict |
|---|---|
| As many splits as rows in a step | It changes the order of new jobs, and a job that later grows keeps two owners. Not built. |
| Confirm slots instead of rounds | It changes the planner and the step log. Not built. |
| **Assemble a round in parts, if it needs no confirmation and takes over 1 s** | 1.0 s, with two rows before the step. |

A split can run dry in such a round, so the rank summarizes its assembled splits from their cursors. The gain needs one source without packing or a
filter, in a static job. **An elastic job still waits for the round,** because its steps come from the log: 5.3 to 5.6 s with 16 rows left in it.

## The join

It ends 0.5 to 0.8 s after the imports with 12 workers, and 1.6 to 2.0 s with 32, beside other jobs. **The aim of 0.5 s is missed.** The coordinator and
pipeline processes import for as long as the trainer does: [the earlier entry](join-after-the-last-import.md) still holds. NumPy is a sixth of that, and no
package of ours more, so no lazy import would halve it.

An elastic join takes 1.5 to 2.0 s, since its coordinator starts only after a search has found none. Two changes cut the requests to its checkpoint location before the first step:

| Change | 12 workers | 32 workers |
|---|---|---|
| Before | 266 | 317 |
| One worker per machine reads `resumed_checkpoint`, and the standbys read after the group's first step | 104 to 109 | 107 to 108 |

## Fewer splits

A resume makes 1.00 to 1.04 requests per split, and 2,048 take 2.9 s on the slow store. On a loaded machine, `split_count=512` lost 3.2 s (3.0 to 4.3), and
128 lost 2.0 s (1.8 to 2.3), of which 1.3 s were the join. **The default misses the aim of 2 s.**

The default stays. It may not depend on the workers, and with fewer splits than workers, some transform nothing and every step needs the exchange.
First steps that are stored together were [built before](row-cache.md), and put rows' text into every checkpoint location. I did not build them again.

## Packed resumes on an eighth of the store

A static job makes 390 to 420 requests before its first step, which take about 4.6 s of its 5.0 to 5.4. An elastic one makes about 520, after a join of 2.4 to 3.0 s.
With 12 workers, it also waited 7 to 10 s in later steps, in each of four runs, and with 16 in none. [A later entry](elastic-stalls.md) has the cause and the fix.

## A checkpoint at every step

With 64 pending checkpoints, a group commit holds 32, so its rate is at most 32 per commit. Up to 256 may now be pending while none is 2 s old, and their
objects are written at once. **That gave no gain that I could measure with 4 static workers,** whose steps took 13.5 to 17.8 ms; they took 14.9 ms before, on a
loaded machine. The groups stayed at about 32. There, the coordinator shares the trainer's GIL, and a profile has 4 ms of its CPU time in each step,
which is the likely cause. A fifth of that was `check_state`, which is now cheaper; I did not measure that. An elastic job, whose coordinator is a process, took 8.5 to 12.0 ms.

## 8,192 workers

The default of 4,096 splits left half of the ranks without a row. The exchange now gives each rank one, which `tests/exchange/test_large_jobs.py` shows with
8,192 sequencers and the planner. No such job ran on real processes. Half of its ranks still transform nothing.
