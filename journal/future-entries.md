# A future schedule entry changes no earlier step

## Problem

Users add an entry to a running job's schedule and expect the steps before it to stay. Order 3 broke that in two ways.
No row was lost or repeated, but a loss curve could not be compared with the original.

1. A phase that ended inside a round checked only its own slots for exhausted splits. Without the entry, a later slot of
   that round would have caused a rebalance at the round's start. All four cases of `tests/order/test_future_entries.py`
   failed.
2. An entry before a pending skip made the run withhold the skip's rows from its first step. That cancelled the tails,
   and changed every rebalance that saw those rows. 5 of the 16 seeds in `tests/checkpoint/skips/test_skip_schedules.py` failed.

## The round

| Option | Outcome |
|---|---|
| Rebalance at the exhausted slot, not at the round's start | Not built. It changes every job's order, and every rebalance would end a phase inside a round. |
| Check the whole round, and consume only the slots before the entry | Chosen. A rank evaluates at most one more item per split. Jobs whose entries fall on round boundaries keep their order. |

## The skips

Before the first differing step, a run has the order that defined the skip, so it cannot reach a skipped row.
Withholding can therefore start at that step.

| Option | Outcome |
|---|---|
| Stop the pipelines there and assign new cursors, as after a replay | Not built. Training would wait for a whole resume. |
| Start when a slot's item would contain a withheld token | Not built. It needs no comparison of settings, but the buffers and the progress reports would have to track that token. |
| End a phase there | Chosen. The planner cancels the tails, and the ranks evaluate their buffered rows again, during prefetch. |

`Phase.deferred_skips` holds the skips that are not yet due. A resume makes every new omitted step deferred first, and
then applies those that are due, so both paths share one function. A checkpoint before the step lists the skip as pending:
removing the entry restores the original steps, and `--cancel-skips` still works.

Three cases needed more:

- A single source has short steps, so the item of a later step is unknown until each epoch ends. The planner counts again then.
- Weights that apply early can reach the rows before the entry's step. Applying the weights of step K therefore makes
  every skip up to K due. A resolution stores the step whose weights it used, and later entries do not count as differences.
- A second rollback to such a checkpoint must replay with the deferred skips of the run that saved it, even if they were
  cancelled since. The manifest therefore has their keys.

A first version compared a run with each of a definition's runs over all steps up to the skip. After a resume had added an
entry, no settings equalled both runs, so a rollback with unchanged arguments still changed later steps
(`tests.promises.schedules`, seed 61). Each run is now compared only over the steps whose values it used.

Orders 1 and 2 still withhold from the run's first step.

## Exceptions

- Weights apply early if all active sources end. A new entry can then be the one that applies, or lie before it.
- The default `split_count` of a new job, and the lane count of a new source that is read in place, follow the largest
  scheduled batch size. Using the first one would give a job that ramps up too few splits for its ranks.

## Related faults

| Fault | Cause | Fix |
|---|---|---|
| A job that `ends_job` had ended continued at a resume (branch seed 30301). | The resume applied the next step's weights, which the job had never reached. | A manifest records `has_ended`, and the job stays ended if its last step's weights still end it. A first fix applied to order 3 only, but that seed is a job of order 2. Older manifests lack the field, and resume as before. |
| `dropped_row_ids` repeated after a skip of an epoch's last step. | The last batch's checkpoint precedes the skipped steps, so a resume consumes them again. | That checkpoint now lies [after them](skips-as-rows.md#skips-that-end-an-epoch). |
| Skipped rows arrived, and others did not, after a future batch size changed a new source's lane count. | The comparison took the sources from the replay's first state, which can be later than the rollback's checkpoint. | A definition names the sources that the checkpoint lacks. |
| A skip across several runs named other rows, if one run had only dropped rows (branch seed 30138). | The replay of that run stopped at the next run's step number, before those rows. | It also has to reach that checkpoint's epoch, or the job's end. |
| With `drop_last`, an epoch ended too early or had no `is_last_in_epoch`. | The lookahead used the batch size of an omitted step. | It uses the next step that is built. |

The last was found by the new `ScheduleSimulation`, in which each launch changes only future entries: 12 of 400 seeds failed
before the fix, and none of 600 after it, with 5,113 deferred steps. The earlier schedules changed all settings at once, or none.
