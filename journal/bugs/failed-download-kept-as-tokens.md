# `--allow-damaged` kept an error page as tokens

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** A `.bin` file with "404: Not Found", or with only zeros, was listed as damaged and still gave a row.
- **Cause:** The scan yielded the unterminated last row before it reported the missing end token.
- **Fix:** Text and zeros without an end token are reported before any row. Existing indexes keep their rows.
- **Cost:** None.
- **Test:** `tests/formats/tokens/test_writers.py`: `test_failed_download_in_a_token_series_has_no_row`.
