# A duplicate launch ended a run whose first address it could not reach

**Found by** a model acting as the tester for scale. Rank 0 published an address of a management network and its host name. Its workers
joined by the name, but a second launch superseded it at once.

**Cause.** Liveness and status requests went only to the first host.

**Fix.** They go to all hosts at once, and later probes to the one that answered. A run has ended only if every host refuses.

**Cost.** A slow lookup of a dead machine's name can delay a launch by 5 s.

**Test.** `tests/coordination/test_live_runs.py::test_live_run_is_found_at_its_second_host`.
