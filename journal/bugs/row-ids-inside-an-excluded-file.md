# Unchanged row IDs excluded good rows of a new build

**Found by** a model that tested the operator's tools.

**Symptom.** A source excluded two row IDs, and later their whole file. After that file's deletion, a rebuild and a return to before
the source, the unchanged `excluded_row_ids` omitted two good rows.

**Cause.** The job stores one set of ranges for IDs and files. IDs inside an excluded file left no trace, and so counted as new.

**Fix.** `Exclusions.covered_row_ranges` keeps them. Refusing every ID inside an excluded file of an earlier build was rejected,
because that would also refuse valid new IDs for the rest of the job.
A tester showed that the first version took any part of those IDs for the unchanged list, and ignored it. A part is now refused, like that of any list.

IDs that were first named after their file still left no trace, because only a change of the ranges read the file table. `row_id_checksum`
now shows a change of the IDs. An earlier release's exclusions lack it, so IDs that all lie in their files are refused, but only
until the source has exclusions for the new build: an unchanged argument shows at the first start there.

**Cost.** A start that changes the exclusions of a source with excluded files reads its file table, and so does the first one with plain IDs after an upgrade.

**Tests.** `test_earlier_row_ids_inside_an_excluded_file` and `test_unchanged_row_ids_inside_an_excluded_file_omit_no_other_rows` in
`tests/checkpoint/resume/test_ambiguous_row_ids.py`.
