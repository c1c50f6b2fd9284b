# A failed prefetch left the other ranks waiting for `peer_seconds`

**Found by** the model that followed the leads on launches.

**Symptom.** Rank 1's prefetch failed at step 130. Rank 0 needed a rebalance at step 105, and waited for rank 1's summary.
Rank 1 waited for rank 0 in a barrier, and so never reached its error.

**Cause.** A rank assembles most rounds before they are confirmed, and a failed pipeline answered only probes.

**Fix.** It answers a rebalance inside those rounds with its error. The coordinator raises that on all ranks once one waits in `next()`,
so the earlier steps and their checkpoints still complete.

That first covered only requests that were still in the pipeline's inbox. A model that tested the core found that a request which arrived
during the failing call was taken from it just before the error. The pipeline now keeps a request or phase change until it has answered it.

**Test.** `tests/coordination/test_failed_prefetch.py`
