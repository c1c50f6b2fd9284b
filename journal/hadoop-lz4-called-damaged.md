# A valid LZ4 file of Spark was called damaged

**Found by** a model that tested the clients.

**Symptom.** `index` called a file of Spark with `compression="lz4"` damaged, and offered `--allow-damaged`, which omits its valid rows.

**Cause.** Hadoop compresses a large page in several parts below one length. pyarrow expects one part, and reports corrupt data.

**Fix.** That error in a file with this codec is a refusal that names the codec and a remedy, also with `--allow-damaged`.

**Cost.** A really damaged page of this codec without a checksum gets the same refusal.

**Open.** The file is still not read. `pyarrow.parquet.read_table` fails on it too, so each page would have to be recompressed outside pyarrow.

**Tests,** in `tests/columnar/test_old_writers.py`: `test_hadoop_lz4_in_several_parts_is_not_omitted_as_damaged`, and the expected failure of `test_hadoop_lz4_is_read`.
