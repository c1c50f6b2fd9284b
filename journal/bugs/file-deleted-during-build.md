# A deleted data file raised `FileNotFoundError`

- **Found by:** A model acting as the tester for leads.
- **Symptom:** `build_index` raised an exception outside `ExactStreamError`.
- **Cause:** The store's result for an absent object passed through selection and scan.
- **Fix:** Both raise `DataError`, which says to run the build again.
- **Cost:** None.
- **Test:** `tests/index/building/test_changes_during_build.py`: `test_deleted_file_raises_data_error`.
