# An exclusion dropped an unrelated file

**Found by.** A model acting as the tester for the order.

**How it showed.** Two files began with 20 `null` lines. Excluding one dropped all good rows of the other, in another
source.

**Cause.** Equal first 16 rows made a file a version of the excluded one, and versions are excluded whole.

**Fix.** Only a match, a conversion or a file at the same path is a version. A file with the same first rows is
refused instead, unless its sample shows that those rows are one repeated row.

**Cost.** An excluded file that was both edited and renamed must be added to `excluded_paths`. Files of related
sources that share 16 different first rows are refused.

**Test.** `test_file_that_begins_like_an_excluded_one_is_not_dropped`.
