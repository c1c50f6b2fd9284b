# Ranks differed by two rows after a change of the batch size

**Found by** a model acting as the tester of the order.

**Symptom.** With `{0: 4, 5: 8}`, 64 splits and three ranks, one step of each round gives the ranks 4, 2 and 2 rows.
Every row still arrives once.

**Cause.** Steps no longer start at multiples of their size, so one spans two rounds. If the worker count does not
divide `split_count`, a rank can have an extra split in both parts.

**Fix.** In order version 4, a step whose size divides `split_count` starts at a multiple of that size. `compute_gap` gives the unused item numbers
before it. A gap starts a phase, as a new weight does. The splits in a gap fall one row behind, until the next rebalance.
Exempting steps of a whole round failed: the epoch's short last step then spans two.
Jobs of earlier order versions must keep their steps, and so keep the fault.

**Cost.** While a scheduled size that needs a gap is pending, each round waits for the coordinator's confirmation, as it always does in a mixture.
A change after a row count that the new size divides costs nothing.

**Tests.** `tests/loader/test_order_version_4.py::test_ranks_differ_by_one_row_after_a_change_of_the_batch_size` and `tests/order/test_gaps.py`.
The former is expected to fail in order versions 1 to 3. There, the released order fixes each step's splits, and split s belongs to rank s % W, so no fix exists.
