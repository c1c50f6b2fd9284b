# A job continued after the last row of its `ends_job` source

**Found by** a model acting as the tester of the order.

**Symptom.** At a weight of 0.001, 15 steps followed that row. If the source's weight became 0 directly after it, the
job ran to step 67 instead of 9.

**Cause.** A source was found to be exhausted only at its next slot. Scheduled weights applied before a pass that ended
at the same item.

**Fix.** In order version 4, a split of such a source needs one more row or token after each item. Its tail therefore
starts before its last item. A tail that ends the job does so before the weights change. A resume that adds `ends_job`
starts a new round, because the current one was confirmed without those rows.

**Cost.** Each split of that source prefetches one more item. Existing jobs keep their order, and so this fault.

**Test.** The first three of `tests/loader/test_order_version_4.py`, and `tests/order/test_against_model.py`
