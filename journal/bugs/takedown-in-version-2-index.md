# The first rebuild of a version 2 index restored erased rows

**Found by.** A model acting as the tester for the operator's tools.

**How it showed.** A row or file was taken down in the first of two version 2 builds. The next build copied it.

**Cause.** Such a build's file IDs depend on its block size, and it does not remember absent files.

**Fix.** A takedown extends its tombstones to the files without digests that have the same path, size and row count
under other options. A build looks up unknown tombstones in all file tables.

**Cost.** Such a file that was edited without a change of size or row count loses the same row indices.

**Test.** `test_row_is_erased_in_version_2_builds_with_other_block_sizes`, `test_erased_file_that_the_latest_version_2_build_omits_is_refused`.
