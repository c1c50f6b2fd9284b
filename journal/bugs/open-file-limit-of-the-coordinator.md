# A launch of 1,024 workers hung at the usual limit of open files

**Found by** a model acting as the tester for scale. With `ulimit -Sn 1024`, `accept` failed with `EMFILE` for the last
workers, and all waited for `join_seconds`.

**Cause.** Rank 0 raised its own soft limit, but only after it had started the coordinator process.

**Fix.** The process that serves the listening socket raises its limit itself, before it starts any relay. Two more processes
hold descriptors in proportion to a count, and now raise theirs: the worker that polls the address for its machine, and the
parent of a process pool. The other local leaders serve one follower at a time.

One descriptor per worker was not enough for that poller. With 1,024 workers on four cores, followers timed out and asked again, and it accepted all their
abandoned connections at once. It now holds at most 128, and leaves the others in the backlog.

With a soft limit of 1,024, a job of 1,024 workers then started and committed. A packed mixture of three sources with bad rows, resized from 256 to 96 to
200 workers, delivered the same 49,152 sequences in the same steps as one worker. With 1,024 workers on four busy cores, that mixture did not start: rank 0
raised because its coordinator process had not answered for 30 s.

**Cost.** One training process per machine has a higher soft limit.

**Tests.** `tests/coordination/test_descriptor_limit.py`.
