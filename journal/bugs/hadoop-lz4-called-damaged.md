# A valid LZ4 file of Spark was called damaged

**Found by** a model that tested the clients.

**Symptom.** `index` called a file of Spark with `compression="lz4"` damaged, and offered `--allow-damaged`, which omits its valid rows.

**Cause.** Hadoop compresses a large page in several parts below one length. pyarrow expects one part, and reports corrupt data.

**Fix.** Release 0.2 refused the file, and named another codec as the remedy. Now `index` looks for such a page first. If it finds one,
it decompresses the parts with cramjam, presents each row group to pyarrow as uncompressed pages, and copies the file's rows, so that no job needs that decoder.

**Cost.** Chunks with this codec are read twice, and one decompressed row group is in memory.

**Tests,** in `tests/formats/columnar/test_old_writers.py`: `test_hadoop_lz4_is_read` and `test_damaged_part_of_a_hadoop_lz4_page_is_reported`.
Files of pyspark 4.3.0 with page versions 1 and 2, on which `read_table` fails, were checked once: all 20,000 rows equaled those of a Snappy copy.
