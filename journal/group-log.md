# Groups in the commit log

## Problem

A static run reads the log once, appends one start record and then owns the location. An elastic launch starts a group about once a minute, on any of
several coordinators, within 0.25 s. Its groups may replace each other in any order, but none may follow a rollback or a newer launch, even on a
coordinator that has just started and knows nothing. A group may also join before the latest checkpoint.

## Decisions

**Each group is a run.** Its start record fences like any other, so commits, retention and rollbacks have no second path. We did not build the alternative,
one run per launch with a fence of its own for groups: a commit would then need two conditional writes to be atomic.

**The writer ID names the launch.** Whoever appends a group's record has checked all earlier ones. The newest start record therefore decides: if it is the
launch's own, nothing has ended the launch. A start takes one append and one concurrent read of the previous record. A standby that has missed records needs
five round trips, so it polls the next number.

**A launch registers** the log's end and the time in `launches/ID` before its first record. Without that object, a new coordinator could not tell a launch that
has never started from one that a newer launch ended a week ago, except by reading the whole log.

**The same launch ID with another lineage is a newer launch.** Without `EXACTSTREAM_RUN_ID`, a restart after a total loss has the previous ID. Refusing its new
settings would refuse a valid job. Survivors of the earlier lineage get `RunSupersededError`. So do those that precede a group which joins at a loaded state.

**A rewind changes the parent.** The next checkpoint continues the newest ancestor that does not follow the join, so each ancestry lists a bad row once.
The first version read the rows since that ancestor from the step log. The simulator showed that retention may have deleted that part, after which every commit
was refused. They now come from the abandoned child's list, less the rows after the new position. A rewind to an expired position is refused before its
start record, which would otherwise fence a healthy group.

**A start record's batch sizes are those of all groups since its checkpoint.** With `ElasticBatchSize`, a change between two checkpoints would otherwise need a
settings change at a step without a manifest, which no replay supports. Skips and `show` need no special case this way.

## The audit

Failure confirmation and rate tests are the static code, with ownerships as workers. A probe of a removed ownership goes to another one.

A new leader first sent the sample rows to every worker again, and its commits waited for all answers. With 2,048 workers and six sources, commits after a
takeover took up to 17.5 s instead of 0.14 to 0.4 s. Workers now remember that they have passed, and a commit waits for no new worker: the log accepts no
report before its owner has passed, and a checkpoint has only logged items.

## Checkpoints across a change

A checkpoint whose `commit_after` future was pending at a change was refused, so a trainer whose saves were slower than the changes never committed.

| Option | Outcome |
|---|---|
| The ended group commits under its own run number | Breaks promise 9: its record would follow the next group's start record. |
| The next group of the same coordinator commits it, before its own checkpoints | **Chosen.** One state machine has every report and result, so there is one outcome. |
| Members repeat their reports to a new leader | Not built. The old leader may live, and refuse the checkpoint for a timeout while the new one commits it. A member would then delete a model that the latest checkpoint names. A safe version needs a record for each refusal, or reports every refusal as unknown. |

The next group adopts a checkpoint only if all of these hold:

- Every member of its group has reported it (promises 1 and 5). A member that has no `commit_after` may be dead since.
- Each worker with an unfinished future is a member. The group's timeout then covers it, so it cannot block later commits for longer than that.
- The group joins at or after its step, and with `ElasticBatchSize` from a model of that group or of one that has adopted it. Otherwise the
  start record's batch sizes would not lead to its position.

Between groups, the last one still commits, since its start record is the newest. Commits pause while the next start record is appended.
With FSDP every rank has a future, so any loss refuses the checkpoint, as it must: that rank's part of the model is missing.

## The batch sizes of a model

A start record first took the previous group's batch sizes for the steps before its join. If training continued the model of an earlier group, a skip
then withheld other rows (seed 116647). Comparing item numbers at the rollback cannot find every such case: two sizes can reach the end of an epoch
in equally many steps. `next_position` now names the run that delivered its batch, and the start record copies the sizes of that run. It continues the
newest checkpoint that this model has passed. A skip after any other checkpoint is refused without a run number (seed 217202).
