# Disconnected states without a deadline

**Found by** models acting as the testers for scale and commits. The survivors waited for up to `peer_seconds` after:

| Fault | Cause |
|---|---|
| Rank 0 was killed, and its machine went off 3 s later | A refusal cancelled the deadline for an unreachable machine, and a timeout that for refusals. |
| A restarted rank 0 reused the port | A reset that overtook the rejection restarted the deadline. |
| A rank died during a short partition | It had closed its silent connection with `Reconnection`, after which the coordinator had no deadline. |
| IPv6 reported `EACCES` (seen by reading) | Any unknown error cancelled the deadline. |

**Fix.** Each side has one deadline, which only an admission cancels. `docs/architecture.md` lists the states. The worker's are in
`WorkerChannel`, without I/O, so the simulator now runs them instead of its own approximation.

A fixed deadline alone would end a job whose rank 0 is paused. Workers reconnect every 20 s, which fills its backlog, and their attempts
then time out as after a power loss. A worker therefore keeps its last admitted connection open until the next admission, and the deadline runs
only while it has no open connection. That connection also shows the coordinator the worker's exit during a reconnection.

The new simulated sequences found a gap in the first version: an unanswered connection that became unreachable started a second period of 100 s.

**Cost.** Protocol version 4. A reconnecting worker has two sockets. One refusal, followed by 10 s without a connection, ends a run.

**Tests.** `tests/simulation/test_connection_states.py`, and in `tests/coordination`, `test_cut_connections.py` and `test_unreachable_machines.py`.
