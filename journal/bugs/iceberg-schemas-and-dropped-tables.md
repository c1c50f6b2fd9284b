# Iceberg tables gave dropped columns, and the rows of a dropped table

**Found by.** A model that tested tables written by pyiceberg.

**Symptom.** After `text` was dropped and another column took its name, rows had the dropped text. After `drop_table` and `create_table`,
the printed command indexed the old rows and none of the new ones.

**Cause.** Iceberg resolves columns by ID, and the files keep their old names. The highest version number chose the metadata, but a new
table restarts at 0.

**Fix.** A table is refused if a schema since its last complete overwrite has a field that the current one lacks or names differently.
If the metadata files have several table UUIDs, the latest `last-updated-ms` decides. A second model then registered a table at an earlier
metadata file, and got the abandoned branch's rows. That looks like a failed commit, so if the newest file is not the only one with the
highest version, the command asks for the catalog's `metadata_location`.

**Cost.** A dropped column refuses the table even if `columns` omits it. `--paths-from` reads no metadata.

**Tests.** `test_iceberg_table_may_only_gain_columns`, `test_iceberg_command_names_the_table_that_replaced_a_dropped_one`,
`test_iceberg_table_with_two_branches_needs_its_catalog`.
