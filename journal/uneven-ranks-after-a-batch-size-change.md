# Ranks can differ by two rows after a change of the batch size

**Found by** a model acting as the tester of the order.

**Symptom.** With `{0: 4, 5: 8}`, 64 splits and three ranks, one step of each round gives the ranks 4, 2 and 2 rows.
Every row still arrives once.

**Cause.** Steps no longer start at multiples of their size, so one spans two rounds. If the worker count does not
divide `split_count`, a rank can have an extra split in both parts.

**Fix.** None; this is open, and no fix was built. Splits belong to ranks in round-robin, so the only way is to leave
slots empty until steps are aligned again. That needs a new phase at each change of the size, and a pending phase makes
every round wait for the coordinator's confirmation.
That would slow every step before the change, to save one row per round after it.
It would also be a new order, so existing jobs would keep the fault. To avoid it, change the size after a row count that the new size divides.

**Cost.** One more row on one rank, once per round, until the epoch ends.

**Test.** `tests/loader/test_order_version_4.py::test_ranks_differ_by_one_row_after_a_change_of_the_batch_size`, an
expected failure
