# Shards were omitted with only a log line

- **Found by:** A model acting as the tester for formats. The leading underscore was a documented limit.
- **Symptom:** `index` exited with 0 without a `.gz` file of one member per row, a partition of one row, a
  shard named `_4HuB9yo.jsonl`, and shards of which only rclone's or gsutil's temporary file existed.
- **Cause:** Whatever a rule did not recognize counted as metadata.
- **Fix:** Partition values do not separate a series. An ignored file is compared with the corpus by its
  columns: a single object, a small array or a `_` name with the same columns is refused, or read if a shard
  has its name. The temporary names of more copy tools, and other compressions of any format, are refused
  until a readable copy exists. Those names were not checked against the tools.
- **Cost:** If such a file exists, the first rows of up to 64 others are read. A shard that was hidden on
  purpose with `_` now needs `--exclude`.
- **Test:** `tests/index/selection/test_selection.py`: `test_shard_with_an_ambiguous_name_is_read`,
  `test_ignored_file_with_the_columns_of_the_corpus_is_refused`,
  `test_shard_that_cannot_be_read_is_refused_until_it_has_a_copy`.
