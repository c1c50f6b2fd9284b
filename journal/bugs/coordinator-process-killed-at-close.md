# With over 8 workers, a closing rank 0 abandoned a paused rank

**Found by** a model acting as the tester of the connection fixes, in a job with random pauses, resets and kills. A rank that was paused
for 14 s got `CheckpointOutcomeUnknownError` for a saved checkpoint. Smaller jobs did not show it.

**Cause.** After `close()`, rank 0 keeps serving ranks that lack their last messages. In a larger job a child process does that, and the loader's
cleanup killed it, although the run had taken it over.

**Fix.** The cleanup kills only a process that no run has taken.

**Cost.** Rank 0 of a large job now also delays its exit for a paused or disconnected rank.

**Test.** `tests/coordination/test_cut_connections.py::test_coordinator_process_serves_a_paused_rank_after_close`.
