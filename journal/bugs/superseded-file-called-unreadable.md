# A compressed file that a manifest omits stopped indexing

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** A failed attempt's `.json.gz` in a Spark sink, or a stale `.mds.zstd`, was refused as an archive to
  unpack.
- **Cause:** The search for unreadable shards included the files that a manifest had superseded.
- **Fix:** No check for omitted shards sees those files.
- **Cost:** None.
- **Test:** `tests/index/selection/test_selection.py`: `test_file_that_a_manifest_omits_needs_no_readable_copy`.
  `tests/formats/tokens/test_writers.py`: `test_compressed_mds_shard_of_an_earlier_run_is_ignored`.
