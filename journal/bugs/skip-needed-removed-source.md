# A skip's replay needed a source that the job had removed

**Found by** a model acting as the tester of skips and the order.

**Symptom.** A job dropped a source that was scheduled for later steps. After a skip, its unchanged restart was refused for
lack of that source. No release had this bug.

**Cause.** Of several runs with equal rows, the oldest defined the skip.

**Fix.** The newest that is known to have consumed a step does. The newest of all could be a launch with wrong arguments.

**Cost.** None.

**Test.** `tests/checkpoint/skips/test_skip_runs.py::test_the_replay_needs_no_source_that_the_last_run_had_removed`
