# One checkpoint object stopped a takedown

- **Found by:** a model that read `_redact_segment`.
- **Symptom:** a bad-row segment that was deleted after the listing raised `FileNotFoundError`. A damaged segment, replacement
  or status raised at once without a remedy, and the later segments kept their text.
- **Cause:** the redaction assumed that every listed object is readable.
- **Fix:** a deleted segment is skipped. A damaged status is deleted, and a damaged replacement is rebuilt if its original
  exists. Any other damaged segment is named after all others have been redacted. It is not deleted, because its rows are
  unknown and it may be the only record of them.
- **Tests:** `tests/cli/test_takedown.py`: `test_segment_that_is_deleted_during_a_takedown_is_skipped` and the two after it.
