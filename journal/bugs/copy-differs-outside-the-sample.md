# A plain callable's copy can differ outside the sample rows

**[A fork has replaced the copy](../plain-callables.md).** It was in the manual's caveats, and a model reproduced it: after `mimetypes.add_type` in the trainer,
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

A third prototype ran the callable in a fork of the trainer, which has every setting and its own generators. Each job ran once, and one
row of 600 called a library that the trainer had already used:

| That row calls | A new interpreter | A fork |
|---|---|---|
| A setting of PyArrow | Wrong | Right |
| A Polars query, an obstore read or a large PyTorch sum | Right | Hangs until the timeout |

A fork lacks the libraries' threads, so it stops jobs that are right today.

## What was kept

`library_settings.py` passes a list of settings to the child: Pillow's limits, switches, plugins and warning filters, and those of
`mimetypes`, `csv`, `locale`, `calendar` and `decimal`. A list cannot be complete. Copying all module globals was rejected: they include
caches, handles and flags about native state, and a native library's settings are not among them.

The tests of the fallback used `csv.field_size_limit` as a setting that no child gets. They now use PyArrow's count of I/O threads.

A `TransformFactory` or `process_count=0` is exact.

**Tests.** `test_the_copy_has_the_settings_of_the_standard_library`, and the expected failure `test_a_setting_that_affects_no_sample_row_applies` in `tests/transform/test_plain_callables.py`.
