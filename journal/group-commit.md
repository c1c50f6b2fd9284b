# Group commit

## Problem

A job that saved a checkpoint at every step ran at 5.6 steps a second, whatever its step time. Commits were serial, and at most 16 checkpoints could be pending.

## Decision

All checkpoints that have waited for an earlier commit share the next record. `CommitRecord.earlier` lists all but the last. One conditional write commits them
all or none, so the fence is unchanged. An expiry record now names the retained checkpoints by ID, since a record number no longer identifies one. The limit
on pending checkpoints is 64. We did not drop superseded checkpoints, because the trainer may have saved a model for each.

## Measurements

The case `checkpoint-every-step` of the hard cases, with real processes. Each number is one run on a machine with a load average of 60 to 95.

| Trainer's step time | Before | After |
|---|---|---|
| 500 ms | 509 ms | 512 ms |
| 50 ms | 179 ms | 64 ms |
| 10 ms | 177 ms | 29 ms |

The median time to a commit fell from 3.5 s to 1.1 s. The target of 100 steps a second is not shown: this run reached 34.
