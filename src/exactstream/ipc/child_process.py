"""Starts a function of this package in a new interpreter.

`multiprocessing` does not fit: `fork` hangs obstore, `spawn` runs the caller's script again, and
its pools leave named semaphores behind after SIGKILL.
"""

import logging
import mmap
import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import weakref
from collections.abc import Callable, Mapping
from contextlib import suppress
from io import FileIO
from multiprocessing.connection import Connection, Pipe
from typing import Protocol, Self

_PR_SET_PDEATHSIG = 1
# These cannot be caught, report a crash, or do not end a Python process.
_UNHANDLED_SIGNAL_NAMES = {
    *("KILL", "STOP", "ABRT", "BUS", "FPE", "ILL", "SEGV", "SYS", "TRAP"),
    *("CHLD", "CONT", "PIPE", "TTIN", "TTOU", "URG", "WINCH", "XFSZ"),
}
_CREDENTIALS = struct.Struct("iII")
# With -P, no file in the working directory can replace a module before the path is set.
_PROGRAM = (
    "import signal, sys; signal.signal(signal.SIGINT, signal.SIG_IGN); "
    "from multiprocessing.connection import Connection; sys.path[:] = sys.argv[1:]; "
    "from {module} import {name}; {name}(Connection({descriptor}), *{descriptors})"
)


class HasDescriptor(Protocol):
    def fileno(self) -> int:
        """Return the descriptor. Once it is closed, return -1 or raise."""


_private_sockets: weakref.WeakSet[HasDescriptor] = weakref.WeakSet()


def start_process(
    function: Callable[..., None],
    default_environment: Mapping[str, str],
    *descriptors: int,
    blocks_signals: bool = False,
) -> tuple[subprocess.Popen[bytes], Connection]:
    """Run `function(connection, *descriptors)`. Return the process and the connection's peer.

    With `blocks_signals`, only SIGKILL ends the process. A preemption signal reaches every process
    of a job, and the last checkpoint follows that signal.
    """
    connection, child_connection = Pipe()
    with child_connection:
        program = _PROGRAM.format(
            module=function.__module__,
            name=function.__name__,
            descriptor=child_connection.fileno(),
            descriptors=descriptors,
        )
        signals = signal.valid_signals() if blocks_signals else ()
        previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signals)  # The child inherits it.
        try:
            process = subprocess.Popen(
                [sys.executable, "-P", "-c", program, *sys.path],
                stdin=subprocess.DEVNULL,
                pass_fds=[child_connection.fileno(), *descriptors],
                env={**default_environment, **os.environ},
            )
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
    return process, connection


def discard_signals() -> None:
    """Replace the mask of `blocks_signals` with empty handlers. Call it before starting a thread.

    A process that runs the user's code needs this: its subprocesses would inherit the mask, or
    `SIG_IGN`, whereas `exec` resets a handler. A fork gets the default handlers too.
    """
    numbers = {
        number
        for number in signal.valid_signals()
        if getattr(number, "name", "").removeprefix("SIG") not in _UNHANDLED_SIGNAL_NAMES
    }
    for number in numbers:
        signal.signal(number, lambda *_: None)
        signal.siginterrupt(number, False)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())

    def unblock_signals() -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, numbers)

    def reset_handlers() -> None:
        for number in numbers:
            signal.signal(number, signal.SIG_DFL)
        unblock_signals()
        numbers.clear()  # The fork's own forks keep the handlers that it installs.

    os.register_at_fork(  # A signal that precedes `reset_handlers` must stay pending.
        before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, numbers),
        after_in_parent=unblock_signals,
        after_in_child=reset_handlers,
    )


def describe_exit(return_code: int) -> str:
    if return_code < 0:
        return f"signal {-return_code} ({signal.strsignal(-return_code)})"
    return f"code {return_code}"


def handle_log_record(record: logging.LogRecord) -> None:
    """Pass a child's log record to this process's handlers."""
    if (logger := logging.getLogger(record.name)).isEnabledFor(record.levelno):
        logger.handle(record)


class SharedMemory:
    """A memory file that processes share through `descriptor`, which this object then owns.

    It has no name, so the kernel frees it with its last user, even after SIGKILL. It does not count
    towards the size limit of `/dev/shm`.
    """

    def __init__(self, descriptor: int) -> None:
        self._file = FileIO(descriptor, "r+")
        self._map_file()

    @classmethod
    def create(cls, byte_count: int) -> Self:
        if hasattr(os, "memfd_create"):
            descriptor = os.memfd_create("exactstream")
        else:
            with tempfile.TemporaryFile() as file:
                descriptor = os.dup(file.fileno())
        os.ftruncate(descriptor, byte_count)
        return cls(descriptor)

    @property
    def byte_count(self) -> int:
        return len(self._view)

    def fileno(self) -> int:
        return self._file.fileno()

    def get_view(self, offset: int, byte_count: int) -> memoryview:
        """Return a writable view, which stays valid when any process enlarges the file."""
        if offset + byte_count > len(self._view):
            self._map_file()
        return self._view[offset : offset + byte_count]

    def resize(self, byte_count: int) -> None:
        self._file.truncate(byte_count)
        self._map_file()

    def close(self) -> None:
        """Release the file. It is unmapped once the views of `get_view` are gone."""
        self._file.close()
        self._view = memoryview(b"")

    def _map_file(self) -> None:
        self._view = memoryview(mmap.mmap(self.fileno(), 0))


def raise_descriptor_limit(descriptor_count: int) -> None:
    """Raise the soft limit of open files to `descriptor_count`, or to the hard limit if lower."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY:
        descriptor_count = min(descriptor_count, hard_limit)
    if soft_limit != resource.RLIM_INFINITY and soft_limit < descriptor_count:
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_count, hard_limit))


def check_peer_user(peer: socket.socket) -> None:
    """Raise `PermissionError` for another user's process: abstract sockets have no permissions."""
    credentials = peer.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    if (user_id := _CREDENTIALS.unpack(credentials)[1]) != os.geteuid():
        raise PermissionError(f"the peer belongs to user {user_id}")


def close_in_forks(private_socket: HasDescriptor) -> None:
    """Keep forks, such as `DataLoader` workers, from holding the socket open after we exit."""
    _private_sockets.add(private_socket)


def _close_private_sockets() -> None:
    # The numbers stay in use, because the fork's socket objects will close them again.
    null_descriptor = os.open(os.devnull, os.O_RDONLY)
    while _private_sockets:
        with suppress(OSError, ValueError):  # It is closed already.
            os.dup2(null_descriptor, _private_sockets.pop().fileno(), inheritable=False)
    os.close(null_descriptor)


os.register_at_fork(after_in_child=_close_private_sockets)


def exit_with_parent() -> None:
    """Have Linux kill this process, even if it hangs, when the thread that started it ends."""
    if sys.platform == "linux":
        import ctypes

        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
