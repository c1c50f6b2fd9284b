# `cleaned_paths` restored an erased row

**Found by** a model acting as the tester for the documented caveats.

**Symptom.** The operator deleted line 17 instead of row 17, and confirmed the file. A new job delivered the erased row.

**Cause.** The index knew nothing about an erased row but its position.

**Fix.** Its [keys](../row-keys.md) stay. A build refuses a new row that matches an erased one better than any remaining row, whatever
`cleaned_paths` says. A row without a distinctive value, such as an empty one, counts only in an edited file. For an index of
version 3, the takedown computes the keys from the original, before the operator changes it.

**Cost.** Hashes of erased rows remain in the index. A new shard with a duplicate of an erased row must lose that row.

**Tests.** `test_cleaned_file_that_still_has_the_erased_row_is_refused` and `test_new_file_may_duplicate_only_rows_that_remain`.
