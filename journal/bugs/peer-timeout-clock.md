# `peer_seconds` counted time without a wait for peers

**Found by** a model acting as the tester of recorded histories. A job that was suspended for longer than `peer_seconds` raised
when it continued. So did ranks that had all waited that long for their own rows.

**Cause.** The limit applied to the whole duration of `next()` by the system's clock, as soon as the call waited for a peer.

**Fix.** The session measures from when that step began to wait for peers, on the clock that excludes pauses.

**Cost.** None.

**Test.** `tests/coordination/test_peer_timeout.py`.
