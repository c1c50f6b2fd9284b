# A takedown kept a row of a merged file

**Found by.** A model acting as the tester for indexing.

**How it showed.** One command named a row of each part of a merged file. It printed "verified", and the latest build
kept the second row.

**Cause.** Files with a named row were not searched for moved rows.

**Fix.** Each file is searched for the named rows of all other files that are related to it, by assumed moves too.

**Cost.** A takedown downloads the copies of more files.

**Test.** `test_rows_of_both_parts_of_a_merged_file_are_erased`.
