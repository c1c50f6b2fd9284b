# Rows at the recursion limit failed at some worker counts only

**Found by** the model that tested transforms, with a recursive transform and deeply nested XML.

**Cause.** Each kind of thread and process called the transform at another stack depth. The trainer, whose stack was the
shallowest, confirmed only a worker's 1st, 2nd, 4th, ... failure of a cause.

**Fix.** Every call has the depth that 4c9f779 had with a factory and default options, so those jobs keep their bad rows.
The trainer confirms every failure of a plain callable. Any limit that differs between the processes had the same effect.

**Cost.** One call in the trainer per bad row of a plain callable, with its side effects, such as on global generators.

**Stored jobs.** With `process_count=2`, all 8 checkpoints of an epoch of 4c9f779 resumed on two workers with each row delivered
or listed once, although 27 of 400 rows had changed their verdict.

**Tests.** `test_the_same_rows_reach_the_recursion_limit` and the next one in `tests/transform/test_transform_threads.py`.
