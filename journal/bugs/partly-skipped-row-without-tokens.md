# A partly skipped row without tokens was not listed

**Found by** a model acting as the tester of recorded histories.

**Symptom.** Without a separator, a new transform version gave a partly skipped row no token. `bad-rows` did not list it
as dropped.

**Cause.** A record of length 0 was taken for a bad or excluded row.

**Fix.** The record's status decides.

**Cost.** None.

**Test.** `tests/checkpoint/resume/test_token_checksums.py::test_a_partly_skipped_row_that_loses_all_tokens_is_listed`
