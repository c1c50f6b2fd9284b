# A new field dropped rows whose tokens were unchanged

**Found by** a model acting as the tester of the order.

**Symptom.** A packed job resumed with a `transform_version` that only added `loss_mask`. The rest of one row per split
was dropped as `TokensChanged`: 23,040 tokens in the tester's job.

**Cause.** The checksum of a partly delivered row covered its whole structured array, not its token IDs.

**Fix.** New checksums cover only the token IDs. Rows without further fields have the same checksum as before. A stored
checksum is also accepted if it equals the old hash of the row with any subset of its current fields, so adding a field
works on checkpoints and skips of earlier releases too.

**Cost.** One copy of the token column per hashed row, and up to 255 hashes of a row that has really changed. A
checkpoint of format 2 or 3 cannot show that the tokens are equal once one of its fields is removed or has other values.
Those rows are still dropped and listed.

**Test.** `tests/checkpoint/resume/test_token_checksums.py`
