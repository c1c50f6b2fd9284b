# SIGTERM hung a Lightning job with several processes

- **Found by:** A model that followed a tester's lead, and one that tested the first fix.
- **Symptom:** With signals at random times, 1 of 11 jobs hung, in a save. With the first fix, 7 of 12 of another job hung
  elsewhere, as they do without the adapter.
- **Cause:** Lightning's handler starts a broadcast, while another process may be in a barrier or a reduction. The first fix
  deferred it only during saves.
- **Fix:** During the training, the handler only notes the signal. The processes agree on it before each batch, instead of
  Lightning's broadcast there, and at the end of an epoch.
- **Cost:** One reduction per epoch and per batch of `create_validation_loader`. With another validation loader, the pass
  ends first.
- **Test:** `test_sigterm_stops_all_ranks`.
