# A skip's replay ignored a raised `max_bad_row_fraction`

**Found by** a model acting as the tester of skips and the order.

**Symptom.** A job stopped with `TooManyBadRowsError`. After a skip of the steps around it, a start with a higher limit raised
the same error, with the old limit.

**Cause.** The replay used all settings of the earlier run.

**Fix.** It uses the larger limit, which moves no row.

**Cost.** None.

**Test.** `tests/checkpoint/skips/test_skip_runs.py::test_the_replay_uses_a_raised_bad_row_limit`
