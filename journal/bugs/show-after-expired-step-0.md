# `show --step` crashed after a change of settings at step 0

**Found by** the model that checked clients' records: a `ValueError` for a job that omitted a source after a save at step 0.

**Cause.** Once that checkpoint had expired, the replay started from a new job with the later settings, which lacks the paused source.

**Fix.** It starts from the first settings, and applies each later change as the resumes did.

**Test.** `test_source_was_omitted_after_an_expired_checkpoint_of_step_0` in `tests/cli/test_show_histories.py`.
