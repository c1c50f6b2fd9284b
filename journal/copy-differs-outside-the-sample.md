# A plain callable's copy can differ outside the sample rows

**This is still open.** It was in the manual's caveats, and a model reproduced it: after `mimetypes.add_type` in the trainer,
100 of 10,000 rows had the result without that setting.

**Cause.** No pickle holds a library's settings, and only the sample rows are compared. Only a call of the original shows
whether a setting affects a row.

## Attempts

Two prototypes ran once each on 10,000 rows. The first compares tasks with the trainer's original during the run, within a
budget of 1 s plus 2% of the elapsed time. The second runs every plain callable in the trainer.

| | Today | Compare during the run | Run in the trainer |
|---|---|---|---|
| Wrong rows, if 100 are affected and calls are instant | 100 | 0 | 0 |
| Wrong rows, if 5 are affected and a call takes 1 ms | 5 | 5 | 0 |
| Changed draws of the training loop's `random`, of 156, if the transform seeds it per row | 0 | 156 | 156 |

Neither was kept. Both let a transform change the trainer's generators and hold its GIL at any step, in jobs that are right
today. The comparison also misses rare differences, and would stop a job whose trainer changes a variable after the copy.
A forked pipeline process would have the settings, but forks hang obstore. That was not tried again.

A `TransformFactory` or `process_count=0` is exact.

**Test,** expected to fail: `test_a_setting_that_affects_no_sample_row_applies` in `tests/loader/test_plain_callables.py`.
