# A read-only loader could not load an older state

**Found by** the model that tested commits.

**Symptom.** `with` raised for arguments that fitted the state to load, but not the latest checkpoint.

**Cause.** Only a loader that saves deferred that error.

**Fix.** Every loader defers it to `load_state_dict` or the first batch.

**Test.** `tests/runtime/test_state_restarts.py::test_read_only_loader_checks_arguments_against_its_state`
