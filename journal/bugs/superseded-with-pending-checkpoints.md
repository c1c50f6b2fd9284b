# A superseded run raised `CheckpointError`

**Found by** the model that tested the fixes of checkpoints, once in 70 runs under rollbacks, takeovers, pauses and kills.

**How it showed.** A worker raised "3 checkpoints in a row failed" instead of `RunSupersededError`. A launcher that restarts after
other errors would have taken the job back.

**Cause.** The network thread refuses the pending checkpoints before it fails the run, and the consumer counted them in between.

**Fix.** If the last of those failures is no `CheckpointError`, the consumer raises that error itself.

**Cost.** None. **Test.** `test_superseded_run_with_three_pending_checkpoints_raises_that_error`.
