# A checkpoint waited for the confirmation of a later bad row

**Found by** the model that checked records of requests. One rank was in a slow call when another prefetched a bad row.
A checkpoint before both rows was refused after its timeout.

**Cause.** Checkpoints waited for every request of the auditor.

**Fix.** They wait for a confirmation only if they add a transform failure that no second worker has repeated. They still wait for samples and rate tests.

The first fix waited only if the checkpoint passed the very row. The same model showed that it lost a good row on a faulty host:
failures are counted in the order of tasks, so the first one that is delivered can be the third, which nobody confirms.
Waiting only for the same rank's confirmations was dropped too, because the ranks of one host share its faults.

**Cost.** The coordinator decodes a checkpoint's new bad rows if a confirmation is pending. A slow call still delays a
checkpoint that adds an unconfirmed failure, as most do in a large job, if the slow rank owes a confirmation. That wait is needed: the
answer can show that the listed row is good, as in the second test.

**Tests.** `test_a_checkpoint_waits_only_for_the_confirmation_of_its_bad_rows` and the next one in `tests/transform/test_blocked_transforms.py`.
