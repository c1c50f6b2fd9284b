# A rebalance moved a pending skip's row to a rank that did not check it

**Found by** a model that tested the check of [pending skips](skip-after-image-became-bad.md).

**Symptom.** The epoch's last step was skipped, and an earlier row then became bad. Another rank delivered the skipped row, without an error.

**Cause.** Each rank had only its own splits' rows, and their owner never saw their step, which no longer existed.

**Fix.** Each rank also gets the others' rows, up to 32 MiB for all ranks together. The owner raises if the epoch ends before the step
of a stored row.

**Above that size,** a rank reads the stored rows once it gets a phase change, since nothing else moves a row. A skip of 100 steps of 2,048 random
row IDs takes 1.5 MiB, so without the limit rank 0 would send 1.5 GiB at each start of 1,024 ranks. A read-only run stores no rows, and has no limit.

**Later steps.** A row can also move to a step after the skip, so the check lasts for the whole run. One vectorized search per step finds the candidates.
Comparing each step with the step log was the alternative, but only the coordinator has the log, and a static step does not wait for it.

**Tests.** In `tests/checkpoint/skips/test_skip_bad_rows.py`: `test_rebalance_cannot_hide_a_skipped_row_on_another_rank`,
`test_rebalance_delivers_no_row_of_a_large_skip` and `test_later_bad_rows_move_no_row_of_a_logged_skip_to_a_later_step`.
