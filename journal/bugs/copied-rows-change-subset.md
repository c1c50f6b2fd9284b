# Copied rows changed their subset

**Found by** a model acting as the tester for the documented caveats.

**Symptom.** Half of a file was also written to a new one. After a rebuild, the validation subset had rows that were trained on.

**Cause.** A build searched only for the rows of absent files, and a row's value depended only on its position.

**Fix.** A build looks up every new row in the [keys](../row-keys.md) of all earlier rows. A row that matches one inherits its value.
Refusing such files instead would refuse most new shards, which have ordinary duplicates. Among several origins, an equal row
precedes a partial match, and an unedited file an edited one.

**Cost.** 16 bytes per such row in the file table. In a shuffled copy, the row stays in the bucket of its position, so a subset
reads one more block for it. Equal rows that one build first indexes together still get independent values.

**Tests.** `tests/index/history/test_inherited_values.py`, and `check_copied_rows` of `tests.promises.rebuilds`.
