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
from typing import NamedTuple

from exactstream.ipc.child_process import (
    DEFAULT_ENVIRONMENT,
    ChildHandle,
    open_child_ends,
    run_child_function,
)
from exactstream.ipc.rpc import Link

_DESCRIPTOR_DIRECTORY = Path("/proc/self/fd")


class ForkedProcess(ChildHandle):
    """Forks a process that calls `function` with a `Link`, and leads a process group. Linux only.

    Raises:
        OSError: The process could not be started.
    """

    def __init__(self, function: Callable[[Link], None]) -> None:
        _flush_streams()  # Otherwise both processes would write their buffers.
        offsets = _read_offsets()  # This process may move them before the fork has reopened a file.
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
                _isolate_descriptors(ends.descriptors[0], offsets)
                _reset_process_state()
                return function

            run_child_function(prepare_fork, *ends.descriptors)
        self.process_id = process_id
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


def _isolate_descriptors(link_descriptor: int, offsets: dict[int, int]) -> None:
    """Keep this fork from receiving data that is meant for its parent or for another fork.

    A readable file gets an offset of its own. A connection, or a pipe to another process, appears
    closed by its peer, so a client connects again or raises.
    """
    with Path(os.devnull).open("rb") as null_file:
        os.dup2(null_file.fileno(), 0)
    files = _describe_descriptors()
    tracker = getattr(
        sys.modules.get("multiprocessing.resource_tracker"), "_resource_tracker", None
    )
    kept_descriptors = {0, 1, 2, link_descriptor, getattr(tracker, "_fd", None)}
    # A pipe that this process also reads, as in a `multiprocessing.Queue`, is meant to be shared.
    kept_targets = {
        file.target
        for descriptor, file in files.items()
        if descriptor in kept_descriptors or file.is_readable
    }
    closed_socket, peer = socket.socketpair()
    peer.close()
    with closed_socket:
        for descriptor in files.keys() - kept_descriptors:
            file = files[descriptor]
            is_outgoing_pipe = file.target.startswith("pipe:") and file.target not in kept_targets
            with suppress(OSError):  # For example, the file's permissions have changed.
                if is_outgoing_pipe or (stat.S_ISSOCK(file.mode) and _is_stream_socket(descriptor)):
                    os.dup2(closed_socket.fileno(), descriptor, inheritable=False)
                elif stat.S_ISREG(file.mode) and descriptor in offsets:
                    _reopen_file(descriptor, file.flags, offsets[descriptor])


class _OpenFile(NamedTuple):
    target: str  # A path, or text such as "pipe:[123]".
    mode: int
    flags: int

    @property
    def is_readable(self) -> bool:
        return self.flags & os.O_ACCMODE != os.O_WRONLY


def _describe_descriptors() -> dict[int, _OpenFile]:
    files = {}
    for path in list(_DESCRIPTOR_DIRECTORY.iterdir()):
        with suppress(OSError):  # It was the descriptor of the listing.
            descriptor, target = int(path.name), str(path.readlink())
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
            files[descriptor] = _OpenFile(target, os.fstat(descriptor).st_mode, flags)
    return files


def _read_offsets() -> dict[int, int]:
    """Return the offset of each regular file that is open for reading."""
    offsets = {}
    for descriptor, file in _describe_descriptors().items():
        if stat.S_ISREG(file.mode) and file.is_readable:
            with suppress(OSError):  # Another thread has closed it.
                offsets[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return offsets


def _is_stream_socket(descriptor: int) -> bool:
    """Naming the type keeps `socket.setdefaulttimeout` from making the parent's nonblocking."""
    flags = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
    with socket.socket(type=flags, fileno=os.dup(descriptor)) as duplicate:
        return duplicate.getsockopt(socket.SOL_SOCKET, socket.SO_TYPE) == socket.SOCK_STREAM


def _reopen_file(descriptor: int, flags: int, offset: int) -> None:
    kept_flags = os.O_ACCMODE | os.O_APPEND | os.O_DIRECT | os.O_SYNC
    new_descriptor = os.open(_DESCRIPTOR_DIRECTORY / str(descriptor), flags & kept_flags)
    try:
        os.lseek(new_descriptor, offset, os.SEEK_SET)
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
