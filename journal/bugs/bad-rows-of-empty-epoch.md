# `after_batch` listed the bad rows of an epoch without a step twice

**Found by** the model that tested commits.

**Symptom.** With `drop_last` and a short last epoch, a checkpoint listed rows after its cursors. A save with `after_batch` after
one without it failed the coordinator with `KeyError`.

**Cause.** Boundaries were compared by step, but an empty epoch gives a second boundary with the same step.

**Fix.** They are compared by step and phase. A save at the previous save's step never goes back to an earlier phase.

**Test.** `tests/checkpoint/test_last_checkpoint.py::test_epoch_without_a_step_lists_its_bad_rows_once`
