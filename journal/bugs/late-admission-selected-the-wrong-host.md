# A late admission selected the wrong host

**Found by** a model acting as the tester of the connection fixes, before their release. Rank 0 was paused during the launch, and answered
while a worker tried its second, unreachable host. After the next reset, that worker never reconnected.

**Cause.** A worker reconnects to the host that admitted it, and took the host of its last attempt for that one.

**Fix.** It takes the host of its last connection. This costs nothing.

**Test.** `tests/coordination/test_cut_connections.py::test_worker_reconnects_to_the_host_that_answered_late`.
