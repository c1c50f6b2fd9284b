# DeepSpeed's asynchronous checkpoints did not load under Python 3.11.2

- **Found by:** the test suite, in a clean clone with Debian 12's Python.
- **Symptom:** the resume raised `UnpicklingError: Unsupported global: GLOBAL getattr`.
- **Cause:** that engine loads with `weights_only`, and this Python pickles `ZeroStageEnum` as a call of `getattr`. 3.11.7 calls the class.
- **Fix:** `getattr` resolves to a function that returns only members of enumerations. The first fix allowed whichever function the
  running Python uses. That still raised after a change of Python, and under 3.11.2 it gave a pickle the real `getattr`.
- **Test:** `test_zero_stage_of_python_3_11_2_loads_without_allowing_getattr`.
