# A merged file lost its edited mark in a conversion

**Found by.** Seeds 100581 and 100797 of `tests.promises.rebuilds`.

**How it showed.** Two files were merged into another format, and subsets refused the result. It was then converted to the format of its
first part, and accepted. In one seed, 37 rows changed their subset.

**Cause.** The new file began with the rows of the first part, so it continued that file, with new values for the other rows. The build
found the move, but marks no file that is a conversion or a duplicate, since those normally inherit their values and marks.

**Fix.** Such a file is exempt only if it really has the other file's subset values and marks.

**Test.** `test_merged_file_stays_edited_in_the_format_of_its_first_part`, and both seeds in `tests/promises/test_rebuilds.py`.
