# A launch that failed in its replay made a skip report damage

**Found by** a model acting as the tester of skips and the order, through the simulation.

**Symptom.** Steps were skipped on two branches, and the launch that was to replay the second skip failed. A rollback
to an earlier checkpoint with those steps raised `DamagedCheckpointError`.

**Cause.** One stored resolution made that launch count as the last to pass the steps.

**Fix.** A run counts only if all of its pending skips have their rows.

**Cost.** None.

**Test.** `tests/checkpoint/skips/test_skip_runs.py::test_a_launch_that_failed_in_its_replay_is_ignored`
