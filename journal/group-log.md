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
settings change at a step without a manifest, which no replay supports. Skips and `show` need no special case this way. If a group jumps forward to the position
of a model that an earlier group had abandoned, the recorded sizes of the steps in between are the abandoned ones. The order does not depend on them.

## The audit

Failure confirmation and rate tests are the static code, with ownerships as workers. A probe of a removed ownership goes to another one.

A new leader first sent the sample rows to every worker again, and its commits waited for all answers. With 2,048 workers and six sources, commits after a
takeover took up to 17.5 s instead of 0.14 to 0.4 s. Workers now remember that they have passed, and a commit waits for no new worker: the log accepts no
report before its owner has passed, and a checkpoint has only logged items.

## Not built

A checkpoint whose `commit_after` future is pending at a change is refused. A model save that lasts longer than the time between two changes is thus never
committed. The same coordinator could carry such a checkpoint into the next group.
