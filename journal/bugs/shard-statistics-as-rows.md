# `part-00000.stats.json` became a row

- **Found by:** A model acting as the tester for formats.
- **Symptom:** 303 rows for 300.
- **Cause:** A name like Spark's selected a `.json` file without reading it.
- **Fix:** Such files are read. One without several rows is metadata if it extends a data file's stem and has
  other columns than the corpus.
- **Cost:** One read per series.
- **Test:** `tests/index/selection/test_selection.py`: `test_metadata_that_is_named_after_a_shard_is_ignored`.
