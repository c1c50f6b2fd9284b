# A selective filter and a bad cluster stopped a valid job

**Found by** the models that tested transforms and the order, with 4% and 0.9% bad rows.

**Cause.** The search for a known-good row gave up after 2,048 failures, however many filtered rows lay between them.

**Fix.** It judges the fraction of all searched rows, as the limit does.

**Cost.** If a filter keeps less than `max_bad_row_fraction` of a source and the transform fails on all of that, the
search reads the whole source before it raises. No sample tells such a source from a valid one with a single good
shard. The worker logs the first traceback after 2,048, 4,096, ... failures. Listing the rows as bad without a
known-good row was rejected: a faulty host would then lose them.

**Test.** `test_thousands_of_bad_rows_may_precede_the_only_good_one` in `tests/transform/test_good_row_search.py`.
