# `fork` ended a job that had just started in its destination

**Found by** a model that tested the core, from an earlier lead.

**Symptom.** A fork into the location of a job with 20 steps and no checkpoint succeeded, and superseded that job.

**Cause.** It trusted a status snapshot without a step, which can be 5 s old.

**Fix.** Unless that snapshot shows the run's end, `fork` waits up to 10 s for the next, and refuses the location of a live run.

**Cost.** 10 s for a destination whose last launch was killed before its first step.

**Test.** `tests/checkpoint/test_fork.py::test_fork_does_not_end_a_job_whose_snapshot_has_no_step_yet`
