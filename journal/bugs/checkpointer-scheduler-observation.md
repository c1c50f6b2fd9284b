# A resume left the scheduler one step off after a first skipped step

[A contract](../scheduler-contract.md) has since replaced this tracker.

- **Found by:** The model that tested the fixes of checkpoints.
- **Symptom:** With `GradScaler` or `check_optimizer_step=False`, a save at the job's first skipped optimizer step, or at its
  first optimizer step of two batches, resumed with the scheduler one step off.
- **Cause:** The tracker saw the scheduler only at optimizer steps and saves. Different loops have equal histories there.
- **Fix:** The loader calls it before each fetch and at its close. That shows during which batch the scheduler stepped, and
  what the loop did after a save. If that refutes the checkpoint's guess, process 0 adds a marker to the model. A wrapper of
  `scheduler.step` was not used, because `LRScheduler.state_dict` would include the attribute.
- **Still open:** A run that ends between that save and the rest of its iteration. `save; scheduler.step()` and
  `save; if is_applied: scheduler.step()` have then made exactly the same calls, and need different schedulers, so no
  observation can tell them apart. Refusing the save would end a valid job at a random overflow.
- **Cost:** Only in a loop that can skip steps: one request per scheduler and process at a resume.
- **Test:** `test_scheduler_with_skipped_optimizer_steps` and `test_scheduler_before_the_first_optimizer_step_of_two_batches`.
  `test_exit_before_the_scheduler_step_of_the_first_skipped_step` is expected to fail.

A model that tested this fix found two errors in loops that read one batch ahead. The count of skipped steps included that
batch, as it did before. And a fetch between the save and `scheduler.step()` refuted a correct guess. A fetch now refutes one
only if the scheduler is known to step before fetches; otherwise the next optimizer step or the close decides.
`test_scheduler_of_a_loop_that_reads_ahead` shows both.
A later test found four more loops that resume a step off after a save within their first optimizer steps: with a periodic scheduler, one that
steps before the optimizer, or accumulation whose first two steps overflow.
See [checkpointer-scheduler-predictions.md](checkpointer-scheduler-predictions.md).
