# A rollback to a checkpoint before the steps changed a later skip

**Found by** a model acting as the tester of skips and the order.

**Symptom.** An operator rolled back to step 4 of an abandoned branch, and then to step 2 with `--skip-steps 6:8`. All 24 rows
of the last delivery of those steps arrived again.

**Cause.** A return to a branch made its runs the most recent for all steps, although its checkpoint restores only earlier ones.

**Fix.** For later steps, the caller may mean either branch. The runs of both are candidates, so the skip is refused if
their rows differ.

**Cost.** Such a skip needs `--run-number`.

**Test.** `tests/checkpoint/skips/test_skip_runs.py::test_a_return_to_a_checkpoint_before_the_steps_needs_a_run_number`
