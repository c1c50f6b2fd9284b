# A rebalance moved a pending skip's row to a rank that did not check it

**Found by** a model that tested the check of [pending skips](skip-after-image-became-bad.md).

**Symptom.** The epoch's last step was skipped, and an earlier row then became bad. Another rank delivered the skipped row, without an error.

**Cause.** Each rank had only its own splits' rows, and their owner never saw their step, which no longer existed.

**Fix.** Each rank also gets the others' rows, up to 32 MiB for all ranks together. The owner raises if the epoch ends before the step
of a stored row. Above that size, the error can therefore follow the row's delivery.

**Test.** `tests/loader/test_skip_bad_rows.py::test_rebalance_cannot_hide_a_skipped_row_on_another_rank`

**Still open** above that size. A skip of 100 steps of 2,048 random row IDs takes 1.5 MiB, so 22 ranks exceed it. Without the limit, rank 0 would
hold and send 1.5 GiB at each start of 1,024 ranks, also in jobs whose rows never change. The expected failure is `test_rebalance_delivers_no_row_of_a_large_skip`.
