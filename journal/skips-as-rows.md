# Skips as rows

## Problem

A rollback stored step numbers. A step's rows depend on the batch size, the mix and the exclusions, so guards refused
changes until the skips were passed. They missed some (an exclusion added before the rollback; a future batch size,
which changed a mixture's period at once), and they blocked takedowns.

## Options

Only the last was built. The others were rejected by reasoning.

| Who finds the rows | Objection |
|---|---|
| The rollback command | It has no transform, so it knows no token counts. |
| Rank 0 | One process would read and tokenize every step up to the skip. |
| All workers, once a setting changes | The change may be the one that removes the file or the transform. |
| All workers, at the first start | The first batch waits for all steps up to the skip. |

To limit that wait, a run with unchanged arguments keeps its pipeline and the replayed steps.

Removing rows moves the rebalances, so withholding alone would change other steps of an unchanged job. A run with the
same order therefore still consumes the steps by number. Any other run treats the rows as excluded. A partly skipped
row becomes a shorter row, so cursors and tails needed no new case.

## Costs

The coordinator's part, timed once on a loaded machine with synthetic reports: 1,024 ranks, 2,048 rows a step, random
IDs out of 2.4 billion. The lost time of a whole job was not measured.

| Skipped steps | Stored | Merge and store, once | Each resume with another order | Assignments of that resume |
|---|---|---|---|---|
| 20 | 0.2 MB | 0.05 s | 0.03 s | 98 MB in all |
| 500 | 4.6 MB | 0.59 s | 1.1 s | 1.7 GB in all |

Every rank receives all withheld IDs until the cursors have passed them. Routing them by position would avoid that,
but a pass that starts after the change has other positions.

## What failed

- A fragment that was all that remained of a shortened row had no checksum, so a second skip withheld the whole row.
  3 of 200 random histories showed it.
- A change of the period did not redistribute tails. The sequential model had the same omission, and raised.
- The test for passed rows missed a partly skipped row that a tail had moved away from the cursors.
- The latest start does not always identify the branch: a rollback can restore an older one.

## Later corrections

A schedule entry within one round's length after a skip counted as another order, which changed earlier steps
(seed 239 of `tests.histories`). Only an entry in the round of the last skipped item can affect that item, so the
comparison now ends with that round. If the batch size is a multiple of `split_count`, no later step shares it.
That now applies to order 2 only: see [future-entries.md](future-entries.md).

Sending each worker only its own splits' withheld rows was considered and not built. A rebalance or a tail moves
positions to other ranks, so the planner would have to send the rest with a phase change. The workers also read
and transform each withheld row once, which is 16 GB for 500 steps of the reference job, against 1.7 GB of row IDs.

## One step skipped on several branches

A rollback withholds the step's rows of each branch. The first version of that passed the fault schedules, which
rarely skip one step twice. Review and `tests/simulation/test_branches.py`, which rolls back at least seven times in
each schedule, found these faults:

- Only the other branch's skip was divided, so a repeated rollback with a narrower range stored a third definition, and
  the omitted step ranges overlapped. All skips are now divided at all bounds.
- A skip that a later run had omitted was not repeated if another branch had skipped the same steps.
- A branch that had applied part of a skip counted as having applied all of it (seed 39).
- `OmittedSteps.row_count` had the rows of only one of two skips with equal bounds, and so did `exactstream show`.

One fault needed no branches. At the end of a pass, the planner took the weights of the step before the next change.
If that step was omitted, a change among the omitted steps applied too early (seeds 120 and 1149).

## Skips that end an epoch

The last delivered batch reports the epoch's end and its dropped rows, but its checkpoint preceded the skipped steps.
A resume with other settings, or after a cancel, continued that epoch.

| Option | Outcome |
|---|---|
| A resume suppresses the second report, from each skip's rollback step | Built first. It covered only unchanged settings: seeds 178, 277, 294 and 433 of `tests.promises.schedules` reported rows twice, and 781 reported some never. |
| Store the later cursors under the earlier step number | Not built. The steps would have to be omitted, which counts as another order for all other pending skips. |
| Give the batch the boundary of the skipped steps | Chosen. It removes a stored field, and `Checkpoint.step` and `epoch` are those of the next epoch. |

The cost is that `checkpoint.step` exceeds `batch.step + 1` there, and that a cancel needs an earlier checkpoint.

## Further faults

| Fault | Cause | Fix |
|---|---|---|
| A replay demanded a transform that none of its steps had (simulation seed 643). | A checkpoint had expired, so the replay started with a run that had consumed nothing. | The coordinator applies such a run's settings without a replay. |
| A skip that was repeated at an ancestor changed steps before any changed setting (seed 455 of `tests.promises.schedules`). The first guess, weights that apply early, was wrong. | Its definition started at another checkpoint and could not be compared, so its rows were withheld at once. | It gets the branch's order as its definition, and a copy of the stored rows. |
| With `drop_last`, `close()` before an omitted step with a large batch size blocked until another rank closed: 5.1 s instead of 0.1 s in a trial where that rank waited 5 s. | The release round used the omitted step's batch size. | It uses the next step that is built. |

A cancel cannot remove a skip whose rows the checkpoint already withholds. A cursor is a prefix of its split and passes a
withheld row like an excluded one, and in seed 189 the job had even ended. Delivering only the rows still ahead would
cancel an unknown part, so the rollback keeps the skip and warns.

## Schedule entries at skipped steps

Once an epoch's last checkpoint lay after its skipped steps, an entry at `batch.step + 1` was refused as a rewrite of consumed steps
(history seeds 2305 and 2393). The check now ignores the checkpoint's skipped steps. Later checkpoints forget those skips, so it also
accepts a value that the schedule of a later run had.
