# `load_step` was checked against a later checkpoint

- **Found by:** A model acting as the tester for Megatron.
- **Symptom:** A valid new schedule was refused.
- **Cause:** PyTorch calls `state_dict` before a load, and the adapter passed that to the latest checkpoint's run.
- **Fix:** Before a load, it returns only the keys.
- **Cost:** None.
- **Test:** `test_arguments_are_checked_only_against_the_loaded_state` in `tests/integrations/test_torchtitan.py`.
