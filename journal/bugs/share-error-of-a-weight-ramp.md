# A weight ramp accumulated rounding errors

**Found by** a model acting as the tester of the order.

**Symptom.** With new weights at every step, a source got 193 rows for a share of 164.

**Cause.** A column that two sources share alternates by Bresenham's line through item 0. Each new slope gave it an
unrelated remainder.

**Fix.** In order version 4, each change of the mix adds the previous mix's error to `SourcePhase.share_error`, and the
new line starts from that remainder. A remainder is limited to one item, so a larger error is repaid over several
changes. That gives no proven bound. It stays below 2 rows in the tested ramps of two and three sources.

**Cost.** Each change of the mix visits every shared column. Existing jobs keep their order, and so this fault.

**Test.** `tests/loader/test_order_version_4.py::test_the_error_of_a_weight_ramp_does_not_accumulate`, and
`tests/order/test_against_model.py`
