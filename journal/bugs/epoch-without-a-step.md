# The check for an epoch without a step missed a hang, and stopped valid jobs

**Found by** two models, acting as the testers of the order and of recorded histories.

**Symptom.** With `drop_last` and a scheduled batch size above the epoch, an endless job dropped epochs forever. A job
whose size had shrunk was refused, as was a mixture in which a filter emptied one finite source.

**Cause.** The planner counts items, not steps, and used the batch size of step 0. It also required an item of each
source.

**Fix.** `EpochSteps` follows each epoch's first step. An endless job is checked against that step's size, and a finite
one against the size at its resume. In a mixture, only endless sources need an item.

**Cost.** A binary search per epoch, with `drop_last` and a schedule.

**Test.** The first three of `tests/loader/test_schedule_limits.py`
