# The loss of a just confirmed record went unnoticed

**Found by** a model, in the earlier check of the promises.

**Symptom.** A job was killed right after a confirmation, and a copy without the last record resumed from the previous checkpoint.

**Cause.** `log-hint` was written after the confirmation.

**Fix.** It is written before, which adds one write to a commit's latency. If that write fails, the checkpoint is confirmed,
since it is saved, and maintenance repeats the write.

**Test.** `tests/checkpoint/test_copied_locations.py::test_loss_of_a_just_confirmed_record_is_detected`
