# An index's token was forced on public data

**Found by** the model that tested the storage fixes.

**Symptom.** An index URL had a token for its own directory. The public data on that origin gave 403. This came with
[keeping a URL's credentials](dropped-url-credentials.md), and was never released.

**Cause.** The token was added to every location on its origin, and the server rejected it there.

**Fix.** The first data file is probed with the credentials. They are omitted only if that fails and a probe without
them succeeds. Opening an index whose URL has credentials costs one more request.

**Test.** `tests/storage/test_moved_corpus.py::test_token_of_the_index_is_not_forced_on_public_data`
