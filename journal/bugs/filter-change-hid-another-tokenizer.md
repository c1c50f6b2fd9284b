# A new filter hid another tokenizer

**Found by** a model that tested checkpoints and the order, from an earlier lead.

**Symptom.** A resume added a filter that keeps all rows, and had another vocabulary without a new `transform_version`. It
committed, and dropped the rest of 49 partly delivered rows.

**Cause.** A change of the filter discarded the source's whole sample.

**Fix.** The run still takes a new sample, but compares the tokens of the rows that are good in both. A replay does not, because
earlier releases accepted such histories.

**Limit.** Other `columns` may change the tokens on purpose, so nothing can be compared there.

**Test.** `tests/transform/test_filter_checks.py::test_tokenizers_are_compared_across_a_change_of_the_filter`.
