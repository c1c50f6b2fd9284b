# A repeated fork succeeded without the original's newer skips and exclusions

**Found by** a model that tested the operator's tools.

**Symptom.** The command exited with 0 during an outage of the original's store, or after a rollback on the fork. The fork's first run
delivered skipped and excluded rows.

**Cause.** Any error of the original counted as its deletion, and a rollback's record counted as a run.

**Fix.** Only a missing location counts as deleted. After a rollback, the fork raises if the original has further skipped steps or other
exclusions, because a later fork record would discard that rollback. It also reports the rollback's skips.

**Cost.** Until the fork's first run, a launcher that repeats the command fails while the original is unreachable.

**Tests** in `tests/checkpoint/test_fork.py`: `test_repeated_fork_raises_if_its_original_is_unreadable` and
`test_repeated_fork_omits_no_change_after_a_rollback_of_the_fork`.
