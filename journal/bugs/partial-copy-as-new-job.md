# A copy with only skips was taken for a new job

**Found by** the model that tested the operator's tools.

**Symptom.** A copy that ended after `skips/` or `skipped-rows/` restarted at step 0.

**Cause.** The search for a job's objects omitted those directories.

**Fix.** It includes them, `redacted/` and `row-cache/`. `exclusions/` cannot count, since a first launch writes it before its start record.

**Test.** `tests/checkpoint/test_copied_locations.py::test_copy_of_one_directory_is_no_new_job`
