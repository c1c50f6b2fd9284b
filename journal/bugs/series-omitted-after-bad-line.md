# One bad line omitted a series of `.json` shards

- **Found by:** A model acting as the tester for formats.
- **Symptom:** `index` exited with 0 and logged 20 shards as "not JSON Lines".
- **Cause:** The first 64 KiB of the largest file decided for its series, and only the first gzip member was
  read.
- **Fix:** Selection reads up to 65,536 lines or 256 MiB of up to eight files of a series, until valid rows
  are the majority. A file that is damaged or has only some rows is selected if its columns are those of the
  corpus, and refused otherwise.
- **Cost:** Files that are no JSON Lines are read further. A valid series costs one read of 512 KiB instead of
  64 KiB.
- **Test:** `tests/formats/test_bad_lines.py`: `test_bad_first_and_last_lines_are_bad_rows`,
  `test_largest_shard_without_a_valid_line_does_not_hide_its_series`.
