# Models were written below an unmounted volume

- **Found by:** A model acting as the tester for storage.
- **Symptom:** The saves were confirmed, and retention expired every checkpoint whose model was on the volume.
- **Cause:** The writer bypassed the store, and with it the store's check of the mount.
- **Fix:** Every trainer checks the mount before and after it writes.
- **Cost:** Reads of the mount table in each save.
- **Test:** The case `unmounted_volume` of `tests/integrations/test_model_faults.py`.
