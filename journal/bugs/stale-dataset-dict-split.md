# A replaced split of a `DatasetDict` was indexed

- **Found by:** A model acting as the tester for formats.
- **Symptom:** 1,900 rows for 900 after a second `save_to_disk` with other split names.
- **Cause:** `dataset_dict.json` only chose among the splits that it listed.
- **Fix:** It is a manifest: a saved dataset in a subdirectory that it omits is ignored. A `Dataset` and a
  `DatasetDict` in one directory are refused, since either may be the later one.
- **Cost:** One more read per `DatasetDict`.
- **Test:** `tests/index/selection/test_selection.py`: `test_split_that_a_dataset_dict_no_longer_lists_is_ignored`.
