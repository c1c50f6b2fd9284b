# A web identity ignored the configured endpoint

**Found by** the model that tested clients.

**Symptom.** With `AWS_ENDPOINT_URL`, the client asked a mock proxy for a tunnel to AWS's own STS.

**Cause.** obstore reads only `AWS_ENDPOINT_URL_STS`, and only with HTTPS.

**Fix.** botocore exchanges the token if the environment or the profile configures another endpoint for STS. Such a
job pays for importing botocore. A job whose `AWS_ENDPOINT_URL` serves only S3 must now name it in
`AWS_ENDPOINT_URL_S3`, as for botocore.

**Test.** `tests/storage/test_botocore_parity.py::test_web_identity_uses_the_configured_endpoint`
