# SIGTERM during a Lightning save hung a DDP job

- **Found by:** A model that followed a tester's lead.
- **Symptom:** With signals at random times, 1 of 11 jobs hung. None of 12 hung without the adapter.
- **Cause:** Lightning's handler starts a broadcast. While process 0 writes and syncs a model, the others wait in a barrier.
- **Fix:** During a save, the handler only notes the signal. All processes then agree on it, and Lightning stops them after
  that batch. Outside a save, Lightning's handler is unchanged.
- **Cost:** One reduction per save.
- **Test:** `test_sigterm_during_a_save_stops_all_ranks`.
