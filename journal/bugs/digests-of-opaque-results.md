# Replicas committed different tokens

**Found by** the model that tested transforms. With BPE dropout and a result of type `Encoding`, 57% of the rows differed.

**Cause.** The digest of an object without public attributes was its type's name.

**Fix.** It covers the state that pickle would save. The pickle's bytes were rejected, because they depend on object identity
and hash order. Checkpoints store digests of token IDs, which are unchanged.

**Cost.** Replicas whose results have only private attributes must now agree on those.

**Test.** `tests/transform/test_result_digests.py`.
