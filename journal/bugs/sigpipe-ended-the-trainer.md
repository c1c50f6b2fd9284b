# `SIGPIPE` ended the trainer without a message

**Found by** a model that tested the fixes since 4c9f779. Its program had restored the signal's default action, as some libraries do.
A crash of the pipeline process then ended the trainer with status 141, in 6 of 6 runs.

**Cause.** The loader's writes to sockets relied on Python's default, which ignores the signal.

**Fix.** Links, shared roots and liveness requests pass `MSG_NOSIGNAL`. `asyncio` and `socket.send_fds` pass no flags, so the network thread and
the thread that accepts replicas block the signal, unless it is ignored. Only the crash through a link was reproduced. The HTTP clients of object stores were not examined.

**Tests.** `tests/ipc/test_broken_pipes.py`
