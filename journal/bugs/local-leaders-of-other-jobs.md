# A local leader served the workers of another job or container

**Found by** a model acting as the tester for scale, in containers with host networking.

- Two jobs had different volumes at one path. A worker got the other job's address, joined it, and that job lost 400 of 6,000 rows.
- A replica raised when another replica's container exited, because the shared pipeline process ended with it.

**Cause.** Abstract sockets belong to the network namespace. The election key had only the location's text and the parent's
process ID, which is equal in every container.

**Fix.** Every key includes the mount and PID namespaces. That does not cover equal URLs on different servers, so:

- A follower uses a leader's address only after it has found that object in its own store. It also lists the store itself at long
  intervals, in case its leader waits for another job.
- The key for index roots includes the storage options, the storage variables and the working directory. Verifying a root would
  cost the request that sharing saves.

**Cost.** One `HEAD` request per follower and launch, unless a process group provides the address. Workers in separate containers
no longer share index roots or a pipeline process.

**Tests.** `tests/coordination/test_shared_machines.py`.
