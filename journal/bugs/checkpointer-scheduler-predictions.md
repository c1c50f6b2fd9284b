# Most predictions of a pending scheduler step were never checked

[A contract](../scheduler-contract.md) has since replaced this tracker.

- **Found by:** A model that tested the fixes (four loops), and the model that then enumerated loops (warm-ups).
- **Symptom:** The scheduler was one step off after a resume. In two loops, that affected every save of a run: a scheduler that
  starts after a warm-up and steps after the save, and one that steps before the optimizer, whose first step was skipped.
- **Cause:** The tracker compared only guesses after a first skipped step with what the loop did next. One optimizer step
  without a scheduler step counted for the rest of the job.
- **Fix:** The rest of the iteration can refute any prediction. Three followed steps in a row end an idle phase. A scheduler that
  has stepped before the optimizer in the saved iteration is current.
- **Cost:** One request per scheduler and process at every resume, and a read of the scheduler's counter at each fetch.
- **Test:** `test_scheduler_after_a_save_in_the_first_optimizer_steps`.

## Attempts

A model of the checkpointer ran the trackers on every order of fetch, optimizer step, scheduler step and save. It varied the accumulation, the
skipped steps, the kind of scheduler and the end of the run, and saved in the first seven steps, where predictions are worst.

| Tracker | Jobs | Wrong before | Wrong after | Newly wrong |
|---|---|---|---|---|
| A rewrite without periods, which only observes the scheduler between fetches | 647,064 | 125,985 | 96,187 | 31,209 |
| This fix, with schedulers that start late added | 323,136 | 76,861 | 64,801 | 742 |

The rewrite was discarded. A fetch is no iteration boundary in a loop that reads ahead, and a run that ends at its save leaves nothing to
observe. So a prediction cannot be removed. The fix's newly wrong jobs, as far as they were inspected, have a scheduler that starts late.

## Still open

Each pair makes the same calls until its run ends, and needs different schedulers. No tracker can get both right.

| No step is pending | One is |
|---|---|
| The job's first step, with a scheduler that steps every third time | The first step, with `save; break` before `scheduler.step()` |
| The first step after a scheduler's last | The same step with `save; break` |
| A first skipped step, with a scheduler that skips it too | The same, with one that does not |

A refusal would stop the valid jobs on the left. A scheduler's first steps after an idle phase look like those of a scheduler that steps once
per epoch. A resumed loop may or may not repeat that step itself, so it gets none. A scheduler that steps before the optimizer can still be
mistaken for one that followed a skipped step, if the loop reads ahead or varies its accumulation.

A model that tested this fix found an extra step for a scheduler that omits every seventh optimizer step. Only an idle phase at the job's start
can now end (the test's case `pauses`).
