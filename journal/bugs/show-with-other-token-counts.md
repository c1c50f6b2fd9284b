# `show --step` printed wrong sequences for a transform with other token counts

**Found by** a model that tested [the earlier fix](show-before-epoch-end.md).

**Cause.** The end of an epoch resets the cursors, and nothing else in a checkpoint depended on the token counts of rows outside the sample.

**Fix.** A packed job's checkpoint has a sum of hashes of each fragment's step, row, offset and end. The replay must reproduce it. A
total of tokens would miss one longer row beside one shorter row. Checkpoints of earlier releases have no such sum, so their steps are
verified as before.

**Cost.** About 20 µs for each packed step of a rank. **Test.** `test_other_token_count_is_refused_before_the_end_of_an_epoch` in
`tests/cli/test_show_histories.py`.
