# An ended job of 503a2e6 continued at a resume

**Found by** earlier work on the project, and reproduced by a model acting as a tester.

**Symptom.** A job that `ends_job` had ended took 61 more steps, because that source's weight was 0 from the next step
on.

**Cause.** Formats 1 and 2 lack `has_ended`.

**Fix.** A resume derives it from the checkpoint's phase, as a commit does.

**Cost.** None.

**Test.** `tests/loader/test_schedule_limits.py::test_a_checkpoint_without_has_ended_stays_ended`
