# A line of zeros ended an uncompressed shard

- **Found by:** A model acting as the tester for formats.
- **Symptom:** `index` stopped, and `--allow-damaged` kept 10 of 2,000 rows.
- **Cause:** Any 512 zero bytes counted as an unfinished download, and ended the scan.
- **Fix:** Zeros are damage only if they interrupt a row or end the file; a download's hole almost never has
  line boundaries at both ends. Other lines with zeros are bad rows. The scan continues after a hole, which
  becomes one bad row.
- **Cost:** None.
- **Test:** `tests/formats/test_bad_lines.py`: the kinds with zeros, and
  `test_rows_between_the_holes_of_a_segmented_download_are_kept`.
