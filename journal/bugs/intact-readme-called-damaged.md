# An intact README was called a damaged dataset card

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** `index` failed for an old card with the configuration `no` or `2019`, for front matter that ends
  with `...`, and for a rule before a URL.
- **Cause:** YAML does not read those names as strings, and the patterns for front matter did not follow its
  syntax.
- **Fix:** Any scalar is a name, `...` ends the front matter, and a key's colon needs whitespace after it.
- **Cost:** None.
- **Test:** `tests/index/selection/test_selection.py`: `test_readme_without_data_files_is_not_refused`.
