# A bad first line made a shard look like another format

- **Found by:** A model acting as the tester for formats.
- **Symptom:** A first line of 0xFF bytes, a zip signature, or HTML or log lines at both ends stopped `index`.
  `--allow-damaged` kept 0 of 2,000 rows.
- **Cause:** A signature decided alone, because an archive can hold valid lines verbatim.
- **Fix:** A file is JSON Lines if most of its lines or bytes are valid rows, unless it also ends like a
  container or really decompresses. `verify` had the same mistake. To stay independent of the scan, it has its
  own rule: a file is text if its signature leads to no row and one of its lines is valid. A file that
  has an archive's signature and is also truncated still keeps no row, since it may be a truncated archive.
- **Cost:** A file in another format is read to its end before it is refused.
- **Test:** `tests/formats/test_bad_lines.py`: `test_bad_first_and_last_lines_are_bad_rows`.
