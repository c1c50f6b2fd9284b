# An unreadable manifest counted as absent

- **Found by:** Models acting as the testers for storage, review and leads.
- **Symptom:** An outage while `_delta_log/` was listed, an empty `dataset_dict.json` and a truncated dataset
  card each added rows.
- **Cause:** Each error was suppressed.
- **Fix:** All three raise. One exception remains: a denied listing above a plain directory named `data`,
  whose files are not named as Iceberg's. A policy that permits only that prefix is ordinary.
- **Cost:** A partition whose parent cannot be listed needs `--paths-from`.
- **Test:** `tests/index/selection/test_selection.py`: `test_failed_listing_of_a_parent`,
  `test_damaged_manifest_is_refused`.
