# torchtitan's validator could not be built

- **Found by:** A model acting as the tester for Megatron.
- **Symptom:** It raised `TypeError`.
- **Cause:** The configuration had no field `repeat`.
- **Fix:** It has one.
- **Cost:** None.
- **Test:** `test_configuration_accepts_the_argument_of_the_validator` in `tests/integrations/test_torchtitan.py`.
