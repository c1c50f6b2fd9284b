# A failed reply discarded a peer's last frames

**Symptom.** Once in CI, a rank that had left after a timeout was reported as "exited without closing the loader".
The coordinator had not seen its `SessionEnd`.

**Cause.** A finishing worker sends one or two heartbeats, then `SessionEnd`, and closes. If the coordinator reads between
these writes, it answers the heartbeats after the close. The first reply causes a reset, and the second fails with `EPIPE`.
asyncio then closes the socket, although `SessionEnd` is in its receive queue. `tests/coordination/test_framing.py` forces
this order, and lost the frame before the fix. The CI log does not show the frames, so the match with that failure is inferred.

**Fix.** After a `ConnectionError`, `SocketConnection` reads the socket to its end before it reports the loss. Linux keeps
the received data after a reset. A lingering half-close on the sender would not cover a process that exits at once.
