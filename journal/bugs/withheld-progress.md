# A slow call delayed the checkpoints of earlier steps

**Found by** the model that checked records of requests. During a call of 25 s for a prefetched row, checkpoints of the last
queued steps were refused, and the third refusal ended the run.

**Cause.** A rank withholds the progress of up to a quarter of its queue. Only the blocked prefetch thread could send it.

**Fix.** A second thread sends it once the prefetch thread has been busy for 0.5 s, also in a local read. Taking the cursor
reports as proof of progress was rejected: progress also shows that the rank's earlier audit events have arrived.

**Cost.** One thread per pipeline, which wakes twice a second.

**Test.** `test_every_queued_step_can_be_saved_during_a_blocked_call` in `tests/transform/test_blocked_transforms.py`.
