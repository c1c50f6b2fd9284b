# A URL with a query used another proxy

**Found by** the model that tested the storage fixes.

**Symptom.** With a CIDR range in `no_proxy`, the excluded proxy got the request and its token. `proxy_excludes` and
`ALL_PROXY` were ignored. This came with [reading such URLs through urllib](query-in-referer.md), and was never
released.

**Cause.** urllib supports none of the three.

**Fix.** A proxy handler adds them, at no cost. Unlike obstore, it also applies `no_proxy` to a `proxy_url`.

**Test.** `tests/storage/test_redirects.py::test_query_does_not_change_the_proxy`
