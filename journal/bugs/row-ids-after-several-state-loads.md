# Row IDs kept the build of an earlier `load_state_dict`

- **Found by:** A model acting as the second tester of the trainer fixes.
- **Symptom:** After a rebuild, a loader with new `excluded_row_ids` loaded two states and then None. It omitted other
  rows than the excluded ones.
- **Cause:** A restart discarded only the exclusions of the directly preceding run.
- **Fix:** It discards those of all the loader's consecutive unused runs.
- **Cost:** None.
- **Test:** `tests/runtime/test_repeated_state_loads.py`.
