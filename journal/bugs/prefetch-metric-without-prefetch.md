# `prefetch_rows=0` reported 14,000 rows

**Found by** the model that followed leads.

**Cause.** Only the metric was wrong. Without read-ahead, the scheduler plans thousands of positions at once, and the metric
counted those that lay in blocks that were open anyway.

**Fix.** With `prefetch_rows` set, it counts planned rows only while they are read ahead. This costs nothing.

**Test.** `tests/pipeline/test_prefetch_metric.py`.
