# A short outage could restore a replaced model over its successor

- **Found by:** A model that searched for `os.path` calls that hide errors.
- **Symptom:** With `EIO` injected into one `lstat`, the newest model was overwritten by the previous one.
- **Cause:** `os.path.lexists` reports every error as absence.
- **Fix:** The check raises for an outage.
- **Cost:** None.
- **Test:** `test_outage_restores_no_replaced_model_over_its_successor`.
