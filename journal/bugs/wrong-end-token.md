# A wrong `eos_token_id` made each file one row

- **Found by:** a model that tested files and their selection. It was a known issue.
- **Symptom:** with the first file of a numbered series excluded, a wrong `eos_token_id` was accepted for small files.
- **Cause:** a file without that token only needed a predecessor to exist, and relied on the first file's scan to refuse.
- **Fix:** the scan reads the predecessors until it finds the token, so it does not depend on the selection.
- **Cost:** a file without the token reads up to 2²⁴ tokens of up to 64 others, and usually 64 KiB of one.
- **Tests:** `tests/formats/tokens/test_writers.py`: `test_wrong_end_token_is_refused_without_the_first_file` and
  `test_document_may_span_files_whose_first_is_not_selected`.
