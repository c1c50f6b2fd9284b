# An elastic batch size that leaves the order alone

## Problem

With G = 2,048, 16 of 1,016 ranks get three rows, and every step takes 50% longer. G must follow W. But G reached the order in
five ways: the default split count, the lane counts, the mixer's period, the items at which a weight schedule changes, and
the comparison that decides whether a run consumes a skip. Each would have made a split's sequence depend on W.

The first three now read the targets. `JobSettings.global_batch_size` stays the size that a run delivers, so start records,
manifests, replays and skip definitions record it without new code.

## Weights

| Option | Outcome |
|---|---|
| Keys are step numbers | Rejected: the item at which the mix changes depends on every earlier W. |
| Key k is item `k * target` | Rejected: it fails for a job that starts with a fixed size, or changes its target. |
| The phase stores one schedule step and its first item, and a new target moves that origin | Chosen. The planner and the resume get a view of the job whose steps are schedule steps, so their logic is unchanged. |

A job that returns to a fixed size keeps the origin. A week at G = 1,920 leaves the schedule 6% behind the step number, and the
weights would otherwise jump over that part.

Keys of the batch size's own schedule stay step numbers, as a learning rate's are. They change no item. A mixture's period follows the
same keys as schedule steps, where any item is a valid boundary.

## The mix of one step

The mixer lays the shares end to end over `period` columns, which is exact only if a step holds whole periods. Below are the largest
error of a source's count and the share of steps that lack a source, over 1,000 steps with weights 60, 20, 10, 5, 3 and 2, and
S = target = 2,048.

| Columns | Queues | G = 2,032 | 2,000 | 1,920 | 1,500 |
|---|---|---|---|---|---|
| End to end | 2,053 | 16 | 47, 0.8% | 116, 6.3% | 329, 42% |
| Period 1: every source on every split | 12,288 | 3.2 | 3.0 | 3.0 | 2.0 |
| **Column `n * 1257 % 2048`** | 2,053 | 2.2 | 2.0 | 2.0 | 3.0 |

Period 1 opens six times the blocks at a resume. The stride costs nothing. It applies only to elastic steps, so no new order version
is needed. The price is that an elastic mixture has another sequence than a fixed one of the same target. Without the stride both
are equal, which is how the tests tie schedule steps to the sequential model.

## Skips

A run with a skip's own order consumes its steps, and any other withholds their rows. The two give a mixture different sequences, and
W would have chosen between them. An elastic job therefore always withholds, from its resume on.

## What still depends on W

`drop_last` drops the rows after the last full step, and their count depends on G.

Each new W adds a `settings/` object, and the check of consumed schedules read all of them at every such resume. It now runs only
if a schedule has changed.
