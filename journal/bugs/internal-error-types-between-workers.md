# A missing bucket raised `CoordinationError`

**Found by** a model that tested the operator's tools, as a lead.

**Symptom.** A launch on a missing bucket raised `CoordinationError` instead of `StorageError` if the coordinator's read failed first.

**Cause.** Errors travel by class name, and only the classes of `exactstream.errors` were recognized. `MissingLocationError` is an internal subclass.

**Fix.** Such a subclass is sent as its nearest public base, also after a failed prefetch or probe.

**Test.** `tests/checkpoint/test_checkpoint_leads.py::test_missing_bucket_of_the_coordinator_is_a_storage_error`
