# An optional key hid a shard

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** `_b.jsonl`, or a `.json` shard of one row, was omitted with only a log line if one row of the corpus
  had another key.
- **Cause:** A skipped file counted as a shard only if the keys of its first 16 rows equalled those of the corpus.
- **Fix:** It is refused if both share most of their combined keys. Half is too few: it refused a `config.json`
  with one key.
  A `_` file is also refused if either set of keys contains the other.
- **Cost:** Metadata with nearly the columns of the corpus needs `--exclude`.
- **Test:** `tests/index/selection/test_selection.py`: `test_optional_key_does_not_hide_a_shard`.
