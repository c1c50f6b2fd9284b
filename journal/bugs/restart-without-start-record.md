# A launch without a start record could undo its successor

**Found by** the model that tested the fixes of checkpoints.

**How it showed.** A launch had arguments that were valid for its state, but not for the latest checkpoint. While it loaded its model,
a newer launch trained to step 100. Its `load_state_dict` then took the job back, and step 2 became the latest checkpoint.

**Cause.** Such a loader appends no start record before `load_state_dict`, so the restart had no record to follow. It also had a new
launch time, and so counted as the newer launch.

**Fix.** The restart raises `RunSupersededError` if a later launch has started since the loader first read the log.

**Cost.** A few reads at such a restart, if the log has grown.

**Test.** `test_loader_without_a_start_record_cannot_undo_a_newer_launch`.
