# A retry warning had the live join token

**Found by** the model that tested storage.

**Symptom.** During an outage, rank 0 logged the name of the address that it was about to publish.

**Cause.** The token is part of that name, and no pattern matched it.

**Fix.** The redaction of every error covers it.

**Test.** `tests/storage/test_secrets.py::test_retry_warning_has_no_join_token`
