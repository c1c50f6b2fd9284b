# Two branches with other rows counted as equal

**Found by** a model acting as the tester of skips and the order.

**Symptom.** A launch with other weights saved a checkpoint without a step. The next one had the earlier weights again, and
was killed. A skip then took the first run's rows, and 2 of the 16 last delivered rows arrived again. No release had this bug.

**Cause.** Branches were compared only by the run that delivered each step. A resume can also move rows without a step, and
`drop_last` depends on the batch size of the step after a run's last.

**Fix.** Runs without a step are compared too, and each run up to the last step whose scheduled values it applied.

**Cost.** Such a skip needs `--run-number`.

**Test.** `tests/checkpoint/skips/test_skip_runs.py::test_a_run_that_saved_without_a_step_has_another_order`, and the next one
