# Bad rows at the starts of equal shards stopped every launch

**Found by** the model that tested transforms. 32 shards of 40,000 rows that each began with 64 bad rows (0.16%)
raised `TooManyBadRowsError` with every seed.

**Cause.** The search for a known-good row read 32 ranges at a fixed stride. The stride was a multiple of the shard
length, as it is for 60,000 shards of 40,000 rows.

**Fix.** `RangeTest` draws the ranges in a seeded random order. A range counts as one draw, because its rows are not
independent. The search ends when a Chernoff bound, summed over all draws, shows an excess with an error below 1e-7.

**Cost.** None for a valid job. A transform that always fails is stopped after 16 ranges at the default limit.

**Test.** `test_every_shard_may_start_with_bad_rows` in `tests/transform/test_good_row_search.py`.
