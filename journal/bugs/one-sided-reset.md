# A reset on one side ended a healthy run

**Found by** a model acting as the tester for scale, with a firewall that reset only the coordinator's side.

**Cause.** The worker noticed the silence after 20 s, just as the coordinator's `reconnect_seconds` of 20 ended.

**Fix.** Both timeouts derive from one value. After a reset, the coordinator waits at least five heartbeat intervals, and an admitted worker opens
a new connection two intervals earlier. Only lengthening the coordinator's wait was rejected: a killed process with unread data also sends a reset,
so the others would raise later than documented.

**Cost.** Workers reconnect after 12 s of silence instead of 20. A `reconnect_seconds` below 20 no longer applies after a reset.

**Test.** `tests/coordination/test_cut_connections.py::test_reset_that_only_rank_0_sees_is_a_delay`.
