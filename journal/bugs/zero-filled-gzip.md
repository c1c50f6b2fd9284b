# A zero-filled gzip file gave invented rows

- **Found by:** A model acting as the tester for indexing.
- **Symptom:** `--allow-damaged` kept 11,699 rows that were never written.
- **Cause:** Zeros are valid deflate codes, and a truncated member's output was trusted.
- **Fix:** Trailing zeros are inflated only if the first 16 of them complete the member. WebDataset shards use
  the same reader.
- **Cost:** One read of 512 bytes per gzip file.
- **Test:** `tests/formats/test_bad_lines.py`: `test_zero_filled_gzip_file_has_the_rows_of_its_received_bytes`.
