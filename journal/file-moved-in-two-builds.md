# A takedown kept the row of a file that moved in two builds

**Found by.** A model that tested the operator's commands.

**Symptom.** One build added a conversion of a file, and the next one dropped the original. A takedown on the first build succeeded, and
the latest build delivered the row.

**Cause.** The two files had shared a build, so their rows counted as duplicates.

**Fix.** If either of two files is gone, and they share a tenth of the shorter one's rows, the takedown fails and lists the matching rows of the
builds that lack the named file. A first version compared the files' digests, and a second model showed that it missed a split.

**Cost.** A takedown from a file that is gone reads all keys once.

The same model found that a takedown of a path and row IDs asked alternately to pass and to omit `fingerprint`. The message now names separate calls.

**Tests.** `test_takedown_reports_a_file_that_moved_in_two_builds`, `test_takedown_of_a_path_and_of_row_ids_names_a_remedy_that_works`.
