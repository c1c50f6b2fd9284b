# Waking the pipeline on events

A worker that takes 2 rows every 0.5 s should need 2.5 CPU ms a second and 16 threads. At 503a2e6 it needed up to
14 ms. The pipeline process polled its trainers' counters at least 10 times a second, and its prefetch thread ran the
scheduler 4 times a second. Each wake-up starts with cold caches, so their number decides the cost.

All figures are from 32 shared cores at a load average of 40 to 220. They are CPU times, because wall times there say little.

## Design

The consumer calls `Pipeline.release_steps` once it has taken a fifth of the queued steps. The pipeline can ask for a
shorter interval. Otherwise its thread sleeps until a read or task finishes, a planner event arrives, or a paced read is due.
A blocked `next()` repeats the call every 0.1 s, which keeps the counters current.

| With a transform | 503a2e6 | Now |
|---|---|---|
| Queues of a finished step | `Prefetcher` outbox (an empty stub), shared memory, `StepQueue` | Shared memory, `StepQueue` |
| Implementations of `take_step` and its counters | 3 | 1 |
| Copies of a result | Pickle, shared memory, unpickle | The same |
| Threads that a result passes | Pipeline, unpickling, consumer | The same |
| Permanent threads in the trainer, besides the consumer | Network, report, callback, send, receive, unpickling | Without send |
| In the pipeline process | Main (polling), send, receive, prefetch | Main (receiving), prefetch |
| Timers | 10 to 200 Hz, 4 Hz, 0.5 Hz, and the session's 1 Hz | The session's |

Read threads now also end after 10 idle seconds.

## Idle cost

`python -m benchmarks idle_worker --versions CHECKOUT`, in CPU ms a second, with the ranges of three jobs. The middle
column has the new read policy and the old polls, in one job, so the last step is the gain of this change by itself.

| Case | 503a2e6 | Before this change | Now | Threads now: rank 0; others |
|---|---|---|---|---|
| Local | 1.67 (1.59-1.68) | 1.85 | 1.88 (1.84-1.89) | 8; 5 |
| Local, with a transform | 7.10 (7.08-7.16) | 8.15 | 1.79 (1.77-1.87) | 12; 9 |
| S3 | 11.2 (11.1-11.3) | 6.01 | 3.11 (3.01-3.16) | 12-17; 6-14 |
| S3, with a transform | 14.0 (13.9-14.0) | 9.40 | 3.87 (3.84-3.88) | 17-25; 11-19 |

S3 misses both targets. The blocks that a checkpoint names must be renewed every 4 steps, and each of those wake-ups
runs a whole refill. Each running read also holds two threads, because a blocking obstore call cannot be abandoned for
its hedge.

| Tried on S3, two jobs each | Without, with a transform | Decision |
|---|---|---|
| Unchanged | 3.15, 3.90 | |
| Refill only in sixteenths of the depth | 3.00, 3.78 | Too little |
| Renew the blocks every 10 steps | 2.66, 2.88 | No. A resume could then find only 10 steps' blocks instead of 16, which matters more than 1 ms a second. |
| Asynchronous obstore calls, on one thread | Not built | It changes every request path, and the credential providers' threads. |

The rows reference job on 32 workers took 0.41 to 0.45 cores with full queues, by `benchmarks.process_cpu`, and 3.7 in
its first 20 s. That corpus had 8 GB, so its reads had ended by then; a longer job pays for them too.

## Time added to a step

`python -m benchmarks step_cost --cases '30 ms'` reports the trainer's CPU time outside the training step. A refill of the
unpickled queue cost about 0.4 ms plus 50 us a step. Its depth therefore trades the mean against the longest GIL hold.
One run of 800 steps each, on an only worker:

| Depth | Mean, ms | p90 | p99 |
|---|---|---|---|
| 4 s of steps, as before | 0.28 | 0.24 | 3.9 |
| **0.25 s** (measured at 0.2) | 0.34 | 0.88 | 3.5 |
| 4 steps | 0.50 | 0.77 | 3.4 |
| `DataLoader` with 2 workers | 0.62 | 0.98 | 1.5 |

We expected the depth to decide the tail, and on this worker it did not. Its worst steps, of 7 to 13 ms, are commits of the
coordinator in the same process, part of which runs without the GIL. On the last of 4 ranks, over 3,000 steps, the mean and p99.9 were
0.28 and 3.9 ms, against 0.23 and 7.0 at 503a2e6 and 0.62 and 2.2 for `DataLoader`. So the mean meets the target, and p99.9 does not.

## Rows a second with a transform

`benchmarks.main_job` was to gain 1.5 times. In three alternated runs, its epoch took 2.8 to 3.0 CPU s against 3.2 to 3.6, and other
series showed no difference. Decoding JSON takes 30% of the time under the GIL, and pickling, copying and unpickling 34%.

| Tried | Result |
|---|---|
| Pickle straight into shared memory | 7.2 us a row instead of 7.4 |
| Pickle after 64 decoded rows instead of 512 | 6.1 us instead of 7.4, but tasks of 4 MiB made the whole loader no faster |
| Huge pages, or larger `malloc` thresholds | Huge pages left a fifth of the page faults. Neither gained more than the noise. |

Its resume took 0.80 and 0.98 s, against 1.02 and 1.36 s, with compiled bytecode. The trainer no longer imports
the scheduler or the modules of its children, 22 in all. The pipeline process's imports, 0.23 s, still follow the trainer's.

## Mistakes

- The first version refilled an explicit `prefetch_rows` only after a fifth of the transformed steps. The fault test that
  needs 20,000 rows in flight caught it. The interval is now at most 1/256 of `prefetch_rows`.
- A read thread that ended still counted towards `request_count`, so a slow consumer's reads stopped after 16 of them had.
  No test ran for that long. `test_threads.py` now covers it.
