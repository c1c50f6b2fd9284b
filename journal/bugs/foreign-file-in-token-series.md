# A foreign file in a token series became a row

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** An error page with a byte order mark, and a shard of 20 million tokens without the end token, were
  each indexed as one row.
- **Cause:** A file with a predecessor may lie inside a document. That rule had no size limit, and recognized only
  ASCII text.
- **Fix:** Text in any 8-bit encoding is a failed download, and more than 2²⁴ tokens are no part of one document. A
  smaller file of another tokenizer cannot be distinguished from such a part.
- **Cost:** A file inside a document of more than 2²⁴ tokens needs `--allow-damaged`, which keeps it.
- **Test:** `tests/formats/tokens/test_writers.py`: `test_failed_download_in_a_token_series_has_no_row`,
  `test_shard_of_another_tokenizer_does_not_continue_a_document`.
