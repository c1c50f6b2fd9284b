# DistributedCheckpointer miscounted after skipped steps

**Found by** the model that tested the trainers.

**How it showed.** With `GradScaler` or a wrapped scheduler, each resume of a save before `scheduler.step()` lost that step. After a
rollback with a skip, an outdated batch was accepted, and rows repeated.

**Cause.** A scheduler step before the first applied optimizer step was taken to mean that the scheduler steps first. Only
`LRScheduler` subclasses were observed. The check of the batch counted skipped steps as delivered.

**Fix.** Both count delivered batches. The tracker records how many batches and scheduler steps lie between optimizer steps, which
shows whether the loop also steps the scheduler after a skipped optimizer step. It accepts wrappers.

**Limit.** If the job's first skipped optimizer step is directly before a save, nothing has shown that yet. The tracker then assumes a
pending step only if the previous save had one. Observing the step instead is impossible, because a loop may wait for the commit
before it. A loop that steps its scheduler before the save needs no assumption.

**Cost.** None. **Tests.** `tests/integrations/test_checkpointer_steps.py`.
