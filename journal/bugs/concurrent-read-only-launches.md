# Two read-only launches exchanged workers

**Found by** the model that checked the manual's caveats. Without run IDs, the ranks of one job started at steps 10 and 20.

**Cause.** Both launches had one rendezvous key, and workers join the newest coordinator.

**Fix.** Rank 0 of a read-only launch raises while another coordinator with its key lacks workers. It asks before and after it publishes its address.

**What cannot be fixed.** In the start order A0, B1, B0, A1, the first coordinator is complete before the second exists. Every process sees
exactly what it sees when two valid jobs start one after the other, and the first pair may even have exited. Only a run ID or a process group tells them apart.
A parent process or a host does not: the ranks of one valid job can have different ones, and those of two jobs the same. Refusing every such
launch without a run ID would refuse the valid jobs too, which released documents allow.

**Cost.** Two more listings by rank 0 of a launch without checkpoints. Simultaneous read-only launches without run IDs are refused even at equal checkpoints.

**Tests.** `tests/coordination/test_concurrent_readers.py`.
