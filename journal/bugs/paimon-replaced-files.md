# The replaced rows of a Paimon table were indexed

- **Found by:** A model's lead, which another reproduced with pypaimon 2.1.0.
- **Symptom:** An overwritten table of 100 rows, and one of 150 rows with primary keys, were each indexed as 200 rows.
- **Cause:** No reader existed for Paimon's manifests.
- **Fix:** They are Avro, so `index` compares the row counts of the Parquet footers with the latest snapshot instead. It also refuses
  schemas under which files differ from rows. An append table is still indexed. Only those three kinds were written by pypaimon.
- **Cost:** Two more reads per file of such a table.
- **Open:** DuckLake lists its current files in a database, which `index` is not given. Refusing its file names was not tried, and no
  DuckLake writer was run. `test_replaced_file_of_a_ducklake_table_is_not_indexed` only imitates its directory, and is expected to fail.
- **Regression:** A model that tested the fix found that a new column comment was refused too. Comments are now ignored.
- **Tests:** `test_paimon_table_with_updates_is_refused` and `test_paimon_table_may_add_a_column_comment`.
