# A known-good row was retried in the wrong epoch

**Found by** the model that tested transforms. With `RowContext` and a filter, every resume in epoch 1 blamed a healthy host.

**Cause.** The worker kept only the ID of an accepted row, and transformed it with the context of epoch 0, where it failed.

**Fix.** It keeps the epoch too. This costs nothing.

**Test.** `test_a_known_good_row_is_retried_in_the_epoch_that_accepted_it` in `tests/transform/test_good_row_search.py`.
