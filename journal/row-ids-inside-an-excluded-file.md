# Unchanged row IDs excluded good rows of a new build

**Found by** a model that tested the operator's tools.

**Symptom.** A source excluded two row IDs, and later their whole file. After that file's deletion, a rebuild and a return to before
the source, the unchanged `excluded_row_ids` omitted two good rows.

**Cause.** The job stores one set of ranges for IDs and files. IDs inside an excluded file left no trace, and so counted as new.

**Fix.** `Exclusions.covered_row_ranges` keeps them. Refusing every ID inside an excluded file of an earlier build was rejected,
because that would also refuse valid new IDs for the rest of the job.
A tester showed that the first version took any part of those IDs for the unchanged list, and ignored it. A part is now refused, like that of any list.

**Limit.** IDs that an earlier release had already covered, or that are first named after their file, still leave no trace.

**Cost.** A start that adds exclusions to a source with excluded files reads its file table.

**Test.** `tests/loader/test_ambiguous_row_ids.py::test_earlier_row_ids_inside_an_excluded_file`.
