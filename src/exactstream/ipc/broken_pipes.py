"""Keeps a write to a closed socket from ending a program that does not ignore `SIGPIPE`."""

import signal
import socket

NO_SIGNAL_FLAG: int = getattr(socket, "MSG_NOSIGNAL", 0)


def block_pipe_signal() -> None:
    """Call this in a thread of the loader that cannot pass `NO_SIGNAL_FLAG` to its writes."""
    if signal.getsignal(signal.SIGPIPE) != signal.SIG_IGN:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGPIPE])
