# A transform's environment depended on which state was loaded

**Found by** a model that tested the core. Its program changed a variable or the working directory between `Loader(...)` and `load_state_dict`.

**Cause.** A state other than the latest starts a second pipeline process, which inherited the values of that time.

**Fix.** Every pipeline process gets the environment, working directory and `sys.path` that the trainer had when it created the loader.

**Test:** `test_restarted_pipeline_has_the_first_environment` in `tests/transform/test_copied_code.py`.
