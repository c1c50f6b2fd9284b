# Two faults in indexing one partition of a Paimon table

A model that tested [the Paimon check](paimon-replaced-files.md) found both with tables that pypaimon wrote.
Both ended when [every Paimon table was refused](../table-libraries.md).

| Symptom | Cause | Test |
|---|---|---|
| With `data-file.prefix=part-`, an overwritten partition of 100 rows is indexed as 200 rows. | The search for a parent table recognizes only files that start with `data-`. | `test_overwritten_paimon_partition_with_a_file_prefix_is_refused` |
| An unchanged partition is refused after an overwrite of another. Before the check, it was indexed correctly, as it still is with `--paths-from`. | Only the row count of the whole table is compared. | `test_unchanged_paimon_partition_is_indexed` |
