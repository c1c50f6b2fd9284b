# DeepSpeed's sequence parallelism joined rows

- **Found by:** A model acting as the tester for Megatron.
- **Symptom:** A row attended to another process's row.
- **Cause:** DeepSpeed shards sequences in a data loader wrapper, which the adapter bypasses.
- **Fix:** `sp_size` above 1 is refused.
- **Cost:** That setting is unavailable.
- **Test:** `test_sequence_parallelism_is_refused` in `tests/integrations/test_huggingface.py`.
