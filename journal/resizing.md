# Resizing in place

## Problem

One death ended a run. A restart cost 6 to 10 s at 1,024 workers and repeated all steps since the checkpoint, which was 0.216 of a
whole epoch's time with a kill every minute ([goodput](goodput.md)). The budget for a change is 0.25 to 0.5 s. In that time no survivor
can read its blocks again, so survivors have to keep their pipelines while ranks, the world size and even the batch size change.

[The measurements](resizing-measurements.md), [the step log](step-log.md), [the owners](moving-splits.md), [the commit log](group-log.md)
and [the independent check](resizing-check.md) have their own files. The options below were compared by reasoning, and only the chosen
ones were built, unless a row has figures.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What survives a change | Restart every pipeline from the log; keep them | Keep. A restart is one request per split, 2.2 s on the reference store, or 0.036 of the time at a change each minute. |
| The coordinate | Steps; slots; item numbers | Item numbers. Steps change with `ElasticBatchSize`. Slots have gaps and repeat at empty phases, so a position would need a phase index too. A step is a range of item numbers, and an ownership is another. |
| Who cuts steps | Each owner, as in a static run; the coordinator | The coordinator, from the log. An owner's steps only carry items, so a new batch size invalidates nothing that is prefetched. |
| How a worker gains a split | Add it to the running pipeline; start another pipeline | Another pipeline. The running one is 60 s ahead with one assembled round for all its splits, and the new split starts at the consumed position. The sequencer would need a round per split. |
| How a worker loses one | Remove it from the pipeline; end the pipeline and deal its splits again | End it at the log's head. No item is built twice, and the same operation merges a worker's pipelines. It discards the blocks that were read beyond the head. |
| May ownerships overlap | Yes, with the first report winning; no | No. Readiness, fencing and the choice of a supplier are then all one interval test. Second copies would need overlaps. |
| Costs in the log | Yes; only in the offers | Only in the offers. The log is then independent of `balance`, and `row_cost` stays in the trainer. A lost owner's step is planned after its new offer instead of before. |
| Where the log is checked | On each repeated report; on each offer | On each offer, by a checksum per item, when its step is planned. Every delivered item is then compared with the log, also after a takeover or a lost race for a segment. |
| The planner | One that knows owners; the static one behind a merger | The static one, with a single virtual worker. The order has one implementation. |
| Phases at a takeover | Derive them again; write them ahead | Write ahead. An owner that has passed a phase has discarded the rows that its summary needs. It costs one write per phase. |
| Finding the leader | A timeout on the old one; an election; every coordinator sees the whole group | The last. A complete group says exactly which hosts are alive, since the trainer has decided that already. A paused leader then costs no timeout, and a slow one is never deposed. It costs two more connections and join messages per worker. |
| Reconnects | Numbered messages that are sent again, as in a static run; state in the greeting | State in the greeting, so that a takeover and a reconnect are one path. A reset connection costs that worker's pipelines. |
| One protocol for static and elastic jobs | Replace the static coordinator; a second one on shared parts | A second one. A static job that moves nothing sends no plan and opens no port, and its ranks may drift apart. Both share the planner, auditor, checkpoint quorum, commit log, assignment and item transfer. |

## What failed

- **Ownerships could not keep the rounds that need no confirmation.** They are safe only while the bad rows stay below the limit, and
  owners that start at different positions can report only a lower bound of that count. The log needs confirmations anyway.
- **A join's list of ownerships can be stale.** A live leader whose host has left the group still sends orders until the new one has
  started. Each owner therefore confirms its range after a takeover, and its earlier reports are ignored.
- **A plan message went out at almost every step.** Members estimate their depth alone, so one of 2,048 always asked for one more step.
  The leader made 1.4 writes per worker and step, and was at 80% of a core. It now ignores a demand that adds less than a third of the
  depth, and sends the next window and the confirmation in the same write.

## A slow owner

One worker's slow transform delays every step, since each needs all splits. The leader samples five times a second which owners the next
plan waits for. A worker that has been among the last quarter for 2 s is at its limit. A round counts for at most 0.75 s of that,
because moving a split in the middle of a long row only starts that row again.

My first rule then lowered its share to 3/4, 1/4 and 0 in turn. It failed when all owners were overloaded and some had one split more:
five equal workers were demoted six times, and the job took over 110 s instead of about 65. The leader now measures each owner's items
per second. It demotes only one that has under 70% of the median of the owners' best speeds, and at once to a share that it can supply.

`python -m benchmarks.slow_worker --steps 70`: 8 workers, steps of 0.5 s, a transform of 0.1 s a step, and 20 times that on one worker.
The first two jobs alternated three times, and delivered the same rows. The last ran later, alone. The machine was loaded. The figures are seconds per step.

| | 0-10 s | 10-20 s | 20-30 s | Later |
|---|---|---|---|---|
| Static | 10.1, 10.2, 10.1 | 2.05, 2.06, 2.13 | 2.06, 2.07, 2.08 | 2.04, 2.04, 2.09 |
| Elastic, by levels | 2.24, 2.27, 2.85 | 0.75, 0.88, 0.97 | 0.52, 0.54, 0.53 | 0.51, 0.52, 0.52 |
| Elastic, by speed | 0.92, 0.91, 0.87 | 0.51, 0.51, 0.51 | 0.51, 0.51, 0.51 | 0.53, 0.51, 0.51 |

Samples became cheaper between the last two rows, so the first column does not show the rule's own gain. A job without `elastic=True` moves no split, and stays slow.
