# A duplicate launch ended a healthy run with queued commits

**Found by** the model that tested commits.

**Symptom.** With 16 pending checkpoints on a slow store, a second launch started and superseded the run.

**Cause.** The run's proof that its store answers waited behind all queued commits, for longer than the launch's 3 s.

**Fix.** The next successful commit is such a proof too.

**Test.** `tests/coordination/test_busy_runs.py::test_second_launch_waits_for_a_busy_run`
