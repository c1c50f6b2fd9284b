# A shard without a decodable row was taken for metadata

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** A `.json` shard with rows above 64 KiB in UTF-16 or Latin-1, and a `.zst` shard that ended in its
  first block, were omitted with only a log line.
- **Cause:** Selection searched only 64 KiB for a boundary between rows. The zstd reader returns no bytes and no
  error for an incomplete block.
- **Fix:** The search includes the first two lines whole. A zstd file that is larger than an empty frame and gives
  no line is refused.
- **Cost:** Selection holds two whole lines of a file in memory.
- **Test:** `tests/formats/test_bad_lines.py`: `test_shard_of_long_undecodable_rows_is_damaged`,
  `test_zstd_file_that_ends_in_its_first_block_is_refused`.
