# Rows that moved into an excluded file were omitted silently

**Found by.** Seed 200302 of `tests.promises.rebuilds`.

**How it showed.** A job excluded a file. A later build added another, and a third moved some of that one's rows into the excluded path.
The job excluded the whole new file without a refusal, and so omitted good rows.

**Cause.** A version of an excluded file was refused only if it had received rows of another file of the exclusion's own build.

**Fix.** The same applies to the rows of a file that a later build added.

**Test.** `test_excluded_file_that_receives_rows_of_a_later_file_is_refused`, and that seed in `tests/promises/test_rebuilds.py`.
