# A takedown kept the row of a file that moved in two builds

**Found by.** A model that tested the operator's commands.

**Symptom.** One build added a conversion of a file, and the next one dropped the original. A takedown on the first build succeeded, and
the latest build delivered the row.

**Cause.** The two files had shared a build, so their rows counted as duplicates.

**Fix.** If either of two files is gone, and they share a tenth of the shorter one's rows, the takedown fails and lists the matching rows of the
builds that lack the named file. A first version compared the files' digests, and a second model showed that it missed a split.

A third model found three more takedowns that succeeded while the latest build delivered the row:

| History | Cause | Fix |
|---|---|---|
| 16 files were shuffled into 16 new ones. | No pair of files shared a tenth of its rows. | Each file is compared with all files of the other side. |
| One build saw only the first new file, and an older one lacked the named file. | The other side omitted the files of that older build. | The new file is compared with all files that shared a build with the named row. |
| The copy was filtered in the build that dropped the original. | The filtered row equaled the copy's, which counted as a duplicate. | The rows of such a copy no longer clear a match. |

Without the threshold, an ordinary duplicate in a deleted file failed `test_takedown_keeps_a_duplicate_that_shared_only_an_earlier_build`.
Rows that shared a build therefore still count as duplicates if less than a tenth of both files has moved.

**Cost.** A takedown from a file that is gone reads all keys once. If a named row has a duplicate, it reads them again for every 2²¹ rows of
the files that have either. It then fails if a tenth of such a file's rows are ordinary duplicates, until it has `--checked-path`.

The same model found that a takedown of a path and row IDs asked alternately to pass and to omit `fingerprint`. The message now names separate calls.

**Tests.** `test_takedown_reports_a_file_that_moved_in_two_builds`, `test_takedown_reports_files_that_were_shuffled_in_two_builds`,
`test_takedown_reports_a_shuffled_file_of_a_corpus_that_once_lacked_the_named_one`,
`test_takedown_reports_a_copy_that_was_edited_after_it_shared_a_build`, `test_takedown_of_a_path_and_of_row_ids_names_a_remedy_that_works`.
