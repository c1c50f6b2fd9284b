# Moving a split

## Problem

A rank had one pipeline, whose splits followed from `rank` and `world_size`, and which advanced in step with the planner. To resize in
place, a worker must take over any splits at any logged position, while it keeps serving its own. After a loss, the time from the grant
to the first offer delays the whole job, and until the new pipeline has caught up, it holds back the step log.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Adding splits to a worker | Add queues to the running `Sequencer`; start another pipeline | Another pipeline. The running one is up to 110 s and several phases ahead of the new splits, and all of its arrays assume one round and one phase. A pipeline from a logged state is a resume, which the tests already cover. |
| Where it runs | A process each; one thread that drives all by deadline; a thread each | A thread each, in the existing process. A process needs its imports and the transform, which take longer than the 0.5 s that a loss may cost. One thread would need a second driver beside `Pipeline`, and a slow local read would block all. |
| Passing steps to the trainer | A shared-memory queue each; the process's socket | The socket. A queue frees its records in order, so pipelines cannot share one, and each would take descriptors and 256 MB of address space in both processes. Steps beyond the offers stay pickled in the pipeline process. |
| A pipeline that is behind | Jump to the newest phase; repeat the logged ones | Repeat them, including their summary requests. Answering those evaluates the last rows of a pass, whose bad rows the change lists. `Sequencer` needed no change for a confirmation beyond its ready round. |
| How far it must build | Two steps beyond the consumer, as a rank does; to the end of the offers plus a step | The latter. Ownerships cut their steps at different items, and one can build a step only once all others are ready for the round after it. With a fixed count of own steps, they could wait for each other forever. |
| Items for the own trainer | The originals; copies | Copies, by pickle. An aborted step asks for the same items again, after `collate` may have changed them. |

## The first offer

`python -m benchmarks.ownerships grants` grants one split 20 times, on MinIO with 30 ms of latency. A row takes 8 ms, and the grant names
no blocks, so the limit is two requests and the transform of the first rows: about 80 ms. The other pipeline of the worker is idle, or
transforms a refill. Both versions ran at the same time, three times, on a machine with a load of 35 to 135 on 32 cores.

| Longest task | Idle: medians, ms | Slowest | Refilling: medians, ms | Slowest |
|---|---|---|---|---|
| 250 ms, as for a rank | 118, 114, 111 | 560 | 152, 166, 165 | 356 |
| **30 ms** | 120, 111, 104 | 169 | 112, 115, 127 | 260 |

A loss gives splits to about 24 workers, and the slowest decides, so one of them is usually in a refill. Priorities among the pipelines
would remove the last 30 ms. They were not built: an urgent pipeline can wait for a summary of the one that yields to it.

## Catching up

The read-ahead of a rank is paced for a cold start, in which all ranks compete. `python -m tests.simulation.ownership_load` runs the real
`Scheduler` in virtual time against the slow store, with 2,048 splits and a log that is 75 s ahead at the grant. No variant made a later
step wait. The cells have the log's shortest lead in seconds, and for how long it was below 60 s.

| Splits in pipelines | Paced as at a cold start | **Bandwidth shared among the starting splits** | Also without the initial ramp |
|---|---|---|---|
| 16 in 16, rows | 46, for 14 s | 60 | 75 |
| 16 in 16, six packed sources | 54, for 6 s | 60 | 60; the first step takes 0.46 s instead of 0.23 |
| 256 in 128, packed | 50, for 20 s | 60 | 60; 847 requests before the first step instead of 523 |
| 1,280 in 96, rows | 41, for 36 s | 44, for 25 s | The same |
| 256 in 32, packed, at the log's head | 60 | 60 | 60 |

`Grant.starting_split_count` therefore tells a pipeline its share of the 64 MiB/s. Skipping the ramp was rejected, because its reads
compete with those of the first step. After the loss of 62% of the splits, an outage of 60 s within the next half minute still stalls the job.

## The horizon

The log must last through an outage of 60 s, but it stops at each end of a source's epoch, until the tail and the next epoch's first rows are
read and transformed. With a horizon of 80 s, an outage at 1,024 workers found a lead of 43 s, and stalled a step for 16 s. The simulation of
`tests.simulation.epoch_ends`, with 18 GB, 32 ranks and an ownership's refills, gives these leads from step 160 to 420, in one run each:

| Transformed and read ahead, s | Shortest lead, s | Requests |
|---|---|---|
| 80 and 120 | 51.5 | 457 |
| The same, with small requests paced twice as fast | 51.5 | 462 |
| **110 and 150** | 70.5 | 498 |

Splits that move at the log's head therefore take effect 30 s later. The tables above were measured with 80 s.

## Costs

`python -m benchmarks.ownerships cpu`, one run on the loaded machine, with six rows a step, a trivial transform and the horizon still growing:

| Ownerships | Pipeline process, CPU ms per step | Trainer |
|---|---|---|
| 1 | 4.4 | 1.3 |
| 3 | 10.2 | 2.7 |

The cost follows the pipelines and not the rows, which is why the leader merges more than three.

## What went wrong

- A read's timeout first failed an ownership as soon as an offer lacked its rows. A fast consumer asks for hundreds of steps, so an
  outage failed a job whose consumer never waited. The window now says what the next step needs.
- The leader raised an owner's error when it could not plan a step, which is seconds before a consumer needs it. It now waits until one
  consumer has taken all planned steps. A slower rank can still get the error one step early.
- A failed read was repeated only after the next consumed step, unless no step was queued. With `ElasticBatchSize`, a real step can
  exceed the queued ones, so a damaged block would have hung the job.
