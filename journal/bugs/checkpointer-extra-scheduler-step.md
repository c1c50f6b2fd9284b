# A resume stepped a scheduler that had already stepped

**Found by** the model that tested the fixes of checkpoints, by enumerating five loop orders with all patterns of up to three skipped
optimizer steps among six. No release has the bug.

**How it showed.** With `check_optimizer_step=False`, a scheduler that had made six steps before the save resumed at seven.

**Cause.** The tracker counted at most one step of a scheduler without `last_epoch`. It also missed that a scheduler precedes the
optimizer if skipped steps were frequent, because of an integer division, or if the loop read one batch ahead.

**Fix.** Any growing integer of the state is a counter, and without one the tracker concludes nothing from skipped steps. It compares
exact ratios, and subtracts the batches that were read ahead.

**Limits.** With skipped steps allowed, two histories remain that equal those of a loop with a pending step: a save at the job's first
optimizer step that has two batches, and a save after the first skipped step of a loop that steps its scheduler after the save, and only
after applied steps. See [checkpointer-scheduler-observation.md](checkpointer-scheduler-observation.md) for both.

**Cost.** None. **Test.** `test_scheduler_that_stepped_before_the_save_gets_no_further_step`.
