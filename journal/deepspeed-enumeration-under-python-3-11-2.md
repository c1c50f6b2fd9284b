# DeepSpeed's asynchronous checkpoints did not load under Python 3.11.2

- **Found by:** the test suite, in a clean clone with Debian 12's Python.
- **Symptom:** the resume raised `UnpicklingError: Unsupported global: GLOBAL getattr`.
- **Cause:** that engine loads with `weights_only`, and this Python pickles `ZeroStageEnum` as a call of `getattr`. 3.11.7 calls the class.
- **Fix:** the allowed globals include whichever function the running Python uses. A checkpoint of 3.11.2 therefore still raises
  under a Python that calls the class, where `getattr` stays forbidden.
- **Test:** `test_asynchronous_deepspeed_save_is_complete`, under Python 3.11.2.
