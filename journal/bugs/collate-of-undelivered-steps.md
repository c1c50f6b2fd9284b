# Steps that were never delivered stopped a job in `collate`

**Found by** a model that tested the core.

| Symptom | Cause | Fix |
|---|---|---|
| `collate` raised at step 12. After `rollback --skip-steps 12:13`, every launch still raised. | Skipped steps are collated ahead too, and an exception ended the pipeline. | The exception stays with its step, as that of a deferred call already did, and is raised at delivery. |
| With a reused buffer behind `torch.from_numpy`, loading an older state raised "collate has overwritten the batch of step 15, at step 10". | The discarded pipeline's results counted as batches in use. | A new pipeline marks them as discarded. They still reveal the reuse. |

**Cost.** An exception of `collate` is no longer logged before its step.

**Tests,** in `tests/pipeline/test_collate_buffers.py`: `test_step_for_which_collate_raises_can_be_skipped` and
`test_reused_buffer_may_overwrite_a_batch_of_a_replaced_pipeline`.
`test_an_error_in_a_skipped_step_does_not_consume_the_batch_before_it` had used `collate` to fail the pipeline in a skipped step. It now injects that error
in `StepQueue.add_step`, which calls `collate`, and keeps its assertions.
