# An exclusion missed a row with 16 or more duplicates

**Found by.** A model that tested [row keys](../row-keys.md).

**Symptom.** A job excluded a row and all its duplicates. A new file had one more, which was delivered.

**Cause.** A build listed no matches of a row with more than 16 origins, because boilerplate grows with the corpus. And 17 duplicates with
different IDs in one file made their text boilerplate.

**Fix.** The build lists up to 64 origins in full. Of more, it lists the first, which deduplication keeps, and a sample of about 64. A job
that excludes all origins excludes the sample, so nothing leaks. A job that keeps only a few others of hundreds can be asked to exclude
the new duplicates too. Rows with the same texts count once towards boilerplate.

**Tests.** `test_exclusion_follows_a_row_with_many_duplicates`, `test_boilerplate_of_an_erased_file_refuses_no_new_file`.
