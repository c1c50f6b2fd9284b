# The checkpointer saves the scheduler as it is

## Problem

Release 0.2 let a loop call `scheduler.step()` after its save. A tracker of 266 lines predicted that step, and added marker files to
a model if the rest of the iteration refuted the prediction. After three rounds of fixes, 64,801 of 323,136 enumerated jobs that save
in their first seven steps still resumed one step off ([the attempts](bugs/checkpointer-scheduler-predictions.md)). Pairs of loops make equal
calls up to their save and need different schedulers, so no predictor can be right.

## Options

| Option | Result |
|---|---|
| Save the scheduler, and check nothing | Every 0.2 loop with `save; scheduler.step()` would silently lose a step at each resume. |
| `run_training(train_step)`, which saves only between calls | Exact, but every loop has to be rewritten, also the correct ones. |
| Require a declaration from every loop that can skip optimizer steps | It refuses the usual `GradScaler` loop, whose saves are all provably right. |
| Refuse a save unless the scheduler has moved since the optimizer's last step | Wrong at a skipped optimizer step: the movement is that of the previous iteration. |
| The same, but since the last fetch if steps can be skipped | Wrong for `optimize; save; fetch; schedule` at a skipped step. |
| **The same, and the scheduler also moved between the last optimizer step and the next fetch** | Chosen. |

`test_observer_accepts_no_save_that_precedes_a_scheduler_step` runs the 12 orders of fetch, optimizer step, scheduler step and save,
with four kinds of schedule and all 64 patterns of skipped steps among six. No accepted save precedes a scheduler step of its iteration.

## What it costs

A valid save that looks like an invalid one is refused too: that of a scheduler that steps per epoch, before the optimizer, or only
after applied steps, and a save before a run's first applied optimizer step. `check_scheduler_step=False` is the loop's declaration
that no step is pending, and those jobs then resume exactly, including the three that 0.2 got wrong. A loop that steps its scheduler
only after applied steps meets the refusal only when it saves at a skipped one.

The observer does not see a second step of one scheduler in an iteration. It ignores `ReduceLROnPlateau`, as 0.2 did: nearly every
save would be refused, and nothing has changed for those loops.

## Stored models

`PendingSchedulerStep` reads the tracker's state and both markers, and takes the step that 0.2 would have taken. One state is
undecided: a save at the job's first optimizer step, whose run ended there. Release 0.2 took the step, and undid it one optimizer step
too late if the scheduler turned out to be periodic. Now the resuming loop's declaration decides. `tests/compatibility` has six
models that 0.2 wrote, with each marker.
