"""Runs a function in a fork of this process, which has all of its state but none of its threads."""

import fcntl
import gc
import multiprocessing.util
import os
import signal
import socket
import stat
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from exactstream.ipc.child_process import (
    DEFAULT_ENVIRONMENT,
    ChildHandle,
    open_child_ends,
    run_child_function,
)
from exactstream.ipc.rpc import Link

_STANDARD_STREAM_COUNT = 3


class ForkedProcess(ChildHandle):
    """Forks a process that calls `function` with a `Link`, and leads a process group. Linux only.

    Raises:
        OSError: The process could not be started.
    """

    def __init__(self, function: Callable[[Link], None]) -> None:
        _flush_streams()  # Otherwise both processes would write their buffers.
        with open_child_ends() as ends:
            is_collecting = gc.isenabled()
            gc.disable()
            try:
                process_id = os.fork()
                if not process_id:  # No finalizer of the parent's garbage may run in the fork.
                    gc.freeze()
            finally:
                if is_collecting:
                    gc.enable()
            with suppress(OSError):  # Both processes do this, because either can run first.
                os.setpgid(process_id, 0)
            if not process_id:
                ends.keep_child_ends()
        if not process_id:

            def prepare_fork() -> Callable[[Link], None]:
                _isolate_descriptors(ends.descriptors[0])
                _reset_process_state()
                return function

            run_child_function(prepare_fork, *ends.descriptors)
        super().__init__(ends, _ForkStatus(process_id), leads_group=True)


class _ForkStatus:
    """The part of `subprocess.Popen` that `ChildHandle` uses."""

    def __init__(self, process_id: int) -> None:
        self.pid = process_id
        self._return_code: int | None = None

    def wait(self) -> int:
        if self._return_code is None:
            with suppress(ChildProcessError):  # `SIGCHLD` is ignored, or another thread has waited.
                self._return_code = os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])
        self._return_code = self._return_code or 0
        return self._return_code

    def kill(self) -> None:
        if self._return_code is None:
            with suppress(ProcessLookupError, ChildProcessError):
                os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)  # It is ours.
                os.kill(self.pid, signal.SIGKILL)


def _flush_streams() -> None:
    for stream in (sys.stdout, sys.stderr):
        with suppress(AttributeError, OSError, ValueError):
            stream.flush()


def _isolate_descriptors(link_descriptor: int) -> None:
    """Keep this fork from receiving data that is meant for its parent or for another fork.

    A read-only file gets an offset of its own. A connection appears closed by its peer, so a
    client connects again or raises.
    """
    paths = list(Path("/proc/self/fd").iterdir())
    closed_socket, peer = socket.socketpair()
    peer.close()
    with closed_socket, Path(os.devnull).open("rb") as null_file:
        os.dup2(null_file.fileno(), 0)
        own_descriptors = (link_descriptor, closed_socket.fileno(), null_file.fileno())
        for path in paths:
            descriptor = int(path.name)
            if descriptor < _STANDARD_STREAM_COUNT or descriptor in own_descriptors:
                continue
            with suppress(OSError):  # For example, it was the descriptor of the listing.
                mode, flags = os.fstat(descriptor).st_mode, fcntl.fcntl(descriptor, fcntl.F_GETFL)
                if stat.S_ISSOCK(mode) and _is_stream_socket(descriptor):
                    os.dup2(closed_socket.fileno(), descriptor, inheritable=False)
                elif stat.S_ISREG(mode) and flags & os.O_ACCMODE == os.O_RDONLY:
                    _reopen_file(path, descriptor, flags)


def _is_stream_socket(descriptor: int) -> bool:
    """Naming the type keeps `socket.setdefaulttimeout` from making the parent's nonblocking."""
    flags = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
    with socket.socket(type=flags, fileno=os.dup(descriptor)) as duplicate:
        return duplicate.getsockopt(socket.SOL_SOCKET, socket.SO_TYPE) == socket.SOCK_STREAM


def _reopen_file(path: Path, descriptor: int, flags: int) -> None:
    new_descriptor = os.open(path, flags & ~os.O_NOFOLLOW)
    try:
        os.lseek(new_descriptor, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(new_descriptor, descriptor, inheritable=os.get_inheritable(descriptor))
    finally:
        os.close(new_descriptor)


def _reset_process_state() -> None:
    for name, value in DEFAULT_ENVIRONMENT.items():
        os.environ.setdefault(name, value)
    signal.set_wakeup_fd(-1)
    for stream in (sys.stdout, sys.stderr):  # SIGKILL would discard their buffers.
        with suppress(AttributeError, OSError, ValueError):
            stream.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    # Queues, locks and proxies of `multiprocessing` are reset only in the forks that it starts.
    multiprocessing.util._run_after_forkers()  # type: ignore[attr-defined]
