# The exchange

## Problem

A split's owner was also the rank that trained on its items. With G = 2,048 and 1,016 workers, 16 ranks got three rows and all others
waited for them. With fewer splits than workers, some ranks got no row at all. Items therefore have to move between workers, ahead of
the step, without making `next()` more than a queue read.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Who starts a transfer | The owner pushes; the consumer pulls | Pull. An owner then needs no plan and keeps no state per consumer, and a repeated request is harmless. After a change of the group, new consumers can ask the same owners for the same slots. It costs one more round trip, which prefetch hides. |
| Who plans | Every rank, from an all-gather; the coordinator | The coordinator. An all-gather of costs is W² messages a step. The default assignment needs no costs and could be computed locally, but then addresses, receipts and releases would each need a second path. Only uneven steps are reported, so a job in which nothing moves sends no message and opens no port. |
| Connections | All pairs; a relay process per machine; on demand | On demand, with 64 idle and 32 active outgoing and 192 accepted connections. All pairs exceed 1,024 descriptors. A relay per machine needs an election and is one more process whose death stalls eight workers. |
| A failed connection | Retry with backoff; the consumer computes the item again; relay through the coordinator | Relay. Release 0.2 needed only rank 0's port, so a firewall between workers would otherwise stop an old job at its epoch's last step. The coordinator's channel is already reliable, so there is no retry loop. Computing a packed sequence again would need its split's cursor. |
| Where it runs | The pipeline process; the trainer | The trainer's network thread. A job without a transform has no pipeline process, replicas share one, and `row_cost` is the trainer's function. The cost is lookahead: a pipeline process passes only the next 5 to 10 steps to the trainer. The 60 s of transformed steps behind them still absorb slow reads. |
| Encoding | Pickle with an allowlist; a tagged MessagePack form | MessagePack. It keeps exact types, and creates an object of a user's class only for an imported dataclass or named tuple. |
| A result without an encoding | Send the stored row; the consumer reads it by ID | By ID. The owner has dropped the stored row by the time that the step is planned, and keeping it would double the memory of every job for the few that need it. It costs a request per moved row. |
| Replicas | One exchange per replica index; one replica fetches for all | Per replica index, with one plan. It multiplies the traffic, but replicas on different machines need their own copy anyway. |

Reports name slots and fragment indices, not steps' ranks, and requests name slots too. The assignment takes `split % W` as an item's
owner whoever has reported it, so a batch will not change when splits move between workers.

## Costs

`python -m benchmarks.exchange --steps 100`, 16 workers with two sequences of 4,096 tokens each, on a loaded machine. The figures are CPU
times per step, of one run.

| Case | In the trainer, rows of 4,175 tokens | Rows of 200 tokens | Received, kB |
|---|---|---|---|
| Nothing moves | 0.67 ms | 0.60 ms | 0 |
| A quarter of the ranks own all splits | 1.9 ms | 1.9 ms | 24 |
| Sequences by cost | 1.5 ms | 2.0 ms | 9 to 15 |
| Fragments | 2.1 ms | 2.6 ms | 12 and 0.4 |

The coordinator needs 13 and 35 ms for a step of fragments at 1,024 workers, and 191 and 837 ms at 16,384. The last figure exceeds a
step of 0.5 s, so such a job needs the planning divided among processes.

When nothing moves, the job costs what it did. This is `benchmarks.reference_job --variant rows --gigabytes 4 --launches 32:18 32:25` on the
slow store and 32 idle cores, with 77dac101 and a5247db alternated three times on one index.

| | Resume's lost time, s | First launch's, s | Median wait, ms | Worker MiB at the resume | Requests per split |
|---|---|---|---|---|---|
| a5247db | 4.50, 4.34, 4.56 | 4.81, 4.97, 4.95 | 0.23, 0.25, 0.26 | 295, 284, 284 | 1.10 |
| 77dac101 | 4.38, 4.74, 4.63 | 4.53, 4.49, 4.62 | 0.21, 0.22, 0.25 | 282, 289, 299 | 1.06 |

## What the step log and resizing need

- A step's slot numbers shift by a round when a resume adds a schedule entry, so they identify items only within one lineage.
- Reports leave from the trainer, 5 to 10 steps ahead. The log needs them 60 s ahead, so from the pipeline, which needs `row_cost` in its fork.
- An owner frees a step at the last receipt, and encodes an item only on request. A rewind needs it kept longer, and encoded before its own trainer can modify it.

## What failed

- **An owner closed connections in their handshake** once it had 192. With 800 processes on two splits, 426 workers fell back to the coordinator.
  It now closes only answered connections, and leaves new ones in the kernel's queue. None fell back then, and both runs were exact.
  A review found, by reading, what that leaves open: a connection without a first request, or with a reply that a paused consumer does
  not read, has no timeout. 193 of them would send all new consumers to the coordinator's relay. A failing `accept` is not logged.
- **Spreading the fetches gained nothing.** All ranks get the plans of about five steps at once, and I expected the burst of connections to
  hold the GIL when trainers call `next()`. `experiments/paced_fetches.patch` moves each fetch to a random time inside a training step.
  With 317 workers on 32 idle cores, alternated three times, goodput was 0.9811, 0.9824 and 0.9817 without it, and 0.9806, 0.9809 and
  0.9819 with it. The 99th percentile of `next()` was 0.33 ms in both. Idle ranks cost 0.003, the loader 0.0003 and the harness 0.015.

- **Checksums per message were not enough.** A proxy that repeats a TCP segment's data turned one reply into two valid ones, and the
  second answered the next request. With equal item counts, that would have delivered wrong rows without an error. A reply's checksum
  is now seeded with its request. The same test then showed that a repeated proof passed for a request, so the handshake has its own seed.
- **The first version made 0.2 programs hang.** A rank that read 30 batches ahead, or a replica that did not iterate, stopped the others
  within three steps, because a worker offers only the steps that its own consumer is about to need. A consumer that waits for 0.1 s now sends
  a demand, and the lagging owners build twice the missing steps, within their memory limits.
- **The first encoding copied shared objects.** With `{"input_ids": a, "labels": a}` and a mask applied in place, a moved row then differed
  from one that stayed. The encoding now has references, as pickle has.
- **`verify` numbered a split's items by their order in one rank's log.** Once they can be on several ranks, that order is lost. Batches
  now expose `slots` and `fragment_indices`, and `verify` repeats the assignment from them.
