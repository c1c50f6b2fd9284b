# A URL's credentials were dropped

**Found by** the model that tested storage.

**Symptom.** An index or a compiled list on an HTTP server gave 401 after its first object. `previous_index` had the
same mistake.

**Cause.** Further stores were opened from the location that is stored and logged, which has no credentials.

**Fix.** Such a location gets the credentials of the URL that the caller passed, if both have one origin. They stay in
memory, and reach only this worker's child processes. The cost is in [token-for-public-data.md](token-for-public-data.md).

**Test.** `tests/storage/test_moved_corpus.py::test_url_credentials_apply_to_moved_data_and_to_lists` and
`test_url_credentials_apply_to_previous_index`
