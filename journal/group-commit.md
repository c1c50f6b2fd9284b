# Group commit

## Problem

A job that saved a checkpoint at every step ran at no more than 10 steps a second. Commits were serial, and at most 16 checkpoints could be pending.

## Decision

All checkpoints that have waited for an earlier commit share the next record. `CommitRecord.earlier` lists all but the last. One conditional write commits them
all or none, so the fence is unchanged. An expiry record now names the retained checkpoints by ID, since a record number no longer identifies one. The limit
on pending checkpoints is 64. We did not drop superseded checkpoints, because the trainer may have saved a model for each.

## Measurements

The hard case `checkpoint-every-step`, with real processes, at 08da1ea9 and 8eec743c. Each number is the median and range of three alternating runs on a
separate machine, whose host was busy during the first pair.

| Trainer's step time | Before | After |
|---|---|---|
| 500 ms | 503 ms (503 to 510) | 503 ms (503 to 506) |
| 50 ms | 107 ms (103 to 166) | 54 ms (54 to 59) |
| 10 ms | 107 ms (103 to 172) | 15 ms (15 to 24) |

That is about 67 steps a second, and misses the target of 100.
