# The exit aborted the callback of a garbage-collected loader

**Found by** the model that followed the checkpoint leads.

**Symptom.** A program dropped its loader with a checkpoint pending, and ended while that checkpoint's callback ran. The callback never finished.

**Cause.** The thread that closes such a loader cancelled the exit hook before it waited for the callbacks.

**Fix.** It cancels the hook last, so the exit waits for that thread, up to its usual 10 s.

**Test.** `tests/checkpoint/test_checkpoint_leads.py::test_exit_waits_for_the_callback_of_a_garbage_collected_loader`.
