# Valid AWS profiles and variables were refused

**Found by** the model that tested clients.

**Symptom.** A quoted or empty profile was reported as absent. An empty `AWS_SKIP_SIGNATURE` and
`AWS_CONNECT_TIMEOUT=30` raised `ConfigurationError`.

**Cause.** Section names were compared literally, and a profile existed only if it had a setting. obstore parses every
variable itself, also an empty one, and needs a unit for a duration.

**Fix.** Section names are split as in botocore. Empty variables of all three clouds are removed from the C
environment while a client is constructed, because no setting can unset one. A connect timeout without a unit means
seconds.

**Test.** `tests/storage/test_botocore_parity.py::test_profiles_of_botocore_are_found` and
`tests/storage/test_configuration.py::test_empty_variables_and_plain_seconds_are_accepted`
