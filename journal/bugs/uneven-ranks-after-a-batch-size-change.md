# Ranks can differ by two rows after a change of the batch size

**Found by** a model acting as the tester of the order.

**Symptom.** With `{0: 4, 5: 8}`, 64 splits and three ranks, one step of each round gives the ranks 4, 2 and 2 rows.
Every row still arrives once.

**Cause.** Steps no longer start at multiples of their size, so one spans two rounds. If the worker count does not
divide `split_count`, a rank can have an extra split in both parts.

**Fix.** None; this is open. In order versions 1 to 3, the released order fixes each step's splits, and split s belongs to rank s % W.

**The attempt that failed.** Commit 90d618c left slots empty in order version 4, until the step started at a multiple of its size.
The splits of those slots fell one row behind, so a later rebalance moved other rows, and a split's row sequence depended on the batch size.
With 480 rows, 24 splits and three steps of 31 rows before steps of 24, six splits differed from a job with steps of 24 only.
Over two epochs, `verify --reference` reported `split_sequence` for that job. The promise campaign found it, with seed 0 of `drop-last-retention`.
Equal split sequences are a promise of the design, so the commit was undone.

**Cost.** One more row on one rank, once per round, until the epoch ends. To avoid it, change the size after a row count that the new size divides.

**Tests.** In `tests/loader/test_order_version_4.py`, `test_ranks_differ_by_one_row_after_a_change_of_the_batch_size` is expected to fail.
`test_split_sequences_do_not_depend_on_the_batch_size` fails with that attempt.
