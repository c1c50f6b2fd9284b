# A step number or a modification time selected the wrong state

- **Found by:** Models acting as the testers for trainers and Megatron.
- **Symptom:** After a rollback with retention, the Hugging Face Trainer kept selecting a discarded directory with
  an expired state. A copy of a Megatron-LM directory loaded a discarded state.
- **Cause:** Only `RolledBackError` triggered the search by ID, and state files were sorted by time.
- **Fix:** Any unloadable or outdated choice triggers that search. Megatron-LM's model holds its state. For older
  models, the record number in the ID orders the files.
- **Cost:** None.
- **Test:** `test_last_directory_with_an_expired_state_is_replaced` and `test_modification_time_selects_no_state`.
