# A location's query reached another origin

**Found by** the model that tested storage.

**Symptom.** After a redirect to a mirror, every request had the token in `Referer`.

**Cause.** reqwest, the HTTP client of obstore, inserts the previous URL after it has applied the default headers.
obstore exposes no setting for that.

**Fix.** An HTTP location with a query is read with urllib. Resolving the redirect first was rejected, because a
server may redirect only the second request. The cost is one connection per request, with its TLS handshake, and
obstore's settings for pools, timeouts and HTTP/2 do not apply. Azure's SAS token is also a query, and has
[its own fix](sas-token-in-referer.md).

**Test.** `tests/storage/test_redirects.py::test_other_origin_gets_no_credential`.
