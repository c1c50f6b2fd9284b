# A checkpoint waited for the confirmation of a later bad row

**Found by** the model that checked records of requests. One rank was in a slow call when another prefetched a bad row.
A checkpoint before both rows was refused after its timeout.

**Cause.** Checkpoints waited for every request of the auditor.

**Fix.** They wait for the confirmation of a bad row only if they pass it. They still wait for samples and rate tests.

**Cost.** The coordinator decodes a checkpoint's new bad rows if a confirmation is pending.

**Test.** `test_a_checkpoint_waits_only_for_the_confirmation_of_its_bad_rows` in `tests/loader/test_blocked_transforms.py`.
