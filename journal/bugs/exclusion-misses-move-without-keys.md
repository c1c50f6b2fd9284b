# An exclusion misses rows that moved under an earlier release

**This is still open.** It was a lead of a model that tested the operator's commands, and another reproduced it.

**Symptom.** A job excludes a file or a row. 503a2e6 then indexes a split, converted or extended version under a new name, or 4c9f779 a copy with
another column and later the original's deletion. A new source on that build delivers the row, also after a rebuild by this release. Subset
values change in those histories too, and after a rename under 503a2e6 or a split in two steps under 4c9f779.

**Cause.** Those builds recorded no move, and the excluded file is gone, so it gets no keys.

**Attempt.** Two builds of one index location were treated like builds of one source, for which an unmatched excluded file beside any new file is
refused. That refused the split under 503a2e6, but equally a deletion followed by unrelated new files, which is the ordinary course of a takedown.
The file tables do not tell those histories apart, so the change was reverted. Comparing the shuffled copies of 4c9f779 was not tried.

**Remedy.** Pass the exclusions to the new source too.

**Test.** `test_exclusion_follows_a_file_that_was_split_between_version_2_builds`, which is expected to fail.
