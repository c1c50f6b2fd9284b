# Erased rows of another build refused `load_state_dict`

**Found by** the model that tested the operator's tools, as a regression of the check of erased rows.

**Symptom.** A state on a rebuilt index could not be loaded, because the latest checkpoint's build had an erased row.

**Cause.** Only a `ConfigurationError` was deferred until the state was known.

**Fix.** A `DataError` is deferred too.

**Test.** `tests/runtime/test_state_restarts.py::test_erased_rows_of_the_latest_checkpoint_do_not_refuse_another_state`
