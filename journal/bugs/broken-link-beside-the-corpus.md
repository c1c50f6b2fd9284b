# A broken link outside the corpus stopped indexing

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** Indexing `data/` failed because its sibling `metadata/` had a dangling link.
- **Cause:** The search for an Iceberg table traversed the whole of `metadata/`.
- **Fix:** On a file system, it is traversed only if it directly holds a `.metadata.json` file.
- **Cost:** None.
- **Test:** `tests/index/selection/test_selection.py`: `test_broken_link_in_a_sibling_of_the_data_location_is_not_read`.
