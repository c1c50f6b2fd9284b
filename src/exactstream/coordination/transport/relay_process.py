"""The coordinator's side of a relay process."""

import asyncio
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack

from exactstream.coordination.transport import relay
from exactstream.coordination.transport.framing import CloseHandler, FrameHandler

_MAX_DIRECT_WORKER_COUNT = 64
_WORKERS_PER_RELAY = 4096


def choose_relay_count(worker_count: int) -> int:
    """journal/coordinator-scaling.md has the measurements behind both constants."""
    return -(-worker_count // _WORKERS_PER_RELAY) * (worker_count > _MAX_DIRECT_WORKER_COUNT)


class RelayedConnection:
    __slots__ = ("_connection_id", "_link", "_open_connections", "has_received_frame")

    def __init__(
        self,
        link: relay.RelayLink,
        connection_id: int,
        open_connections: dict[int, "RelayedConnection"],
    ) -> None:
        self.has_received_frame = False
        self._link = link
        self._connection_id = connection_id
        self._open_connections = open_connections
        open_connections[connection_id] = self

    def send_frame(self, frame: bytes) -> None:
        if self._connection_id in self._open_connections:
            self._link.send_event(self._connection_id, frame)

    def close(self) -> None:
        if self._open_connections.pop(self._connection_id, None):
            self._link.send_event(self._connection_id, "closed")


class RelayProcess:
    """Calls the handlers as if the relay's sockets were in this process."""

    def __init__(
        self,
        handle_accept: Callable[[RelayedConnection], None],
        handle_frame: FrameHandler,
        handle_close: CloseHandler,
    ) -> None:
        self._handle_accept = handle_accept
        self._handle_frame = handle_frame
        self._handle_close = handle_close
        self._connections: dict[int, RelayedConnection] = {}
        self._exited = asyncio.Event()
        self._link = relay.RelayLink(self._handle_event, lambda _: self._exited.set())

    async def serve_workers(self, listening_socket: socket.socket, backlog: int) -> int:
        """Return the exit code if the process ends. Cancellation kills it."""
        with ExitStack() as stack:
            link_socket, child_socket = map(stack.enter_context, socket.socketpair())
            process = _start_process((child_socket.fileno(), listening_socket.fileno()), backlog)
            stack.callback(process.wait)
            stack.callback(process.kill)
            child_socket.close()
            await self._link.attach_socket(link_socket)
            stack.callback(self._link.close)
            await self._exited.wait()
        for connection in list(self._connections.values()):
            self._handle_close(connection, "the relay process has exited")
        return process.returncode

    def _handle_event(self, connection_id: int, event: relay.LinkEvent) -> None:
        if event is None:
            self._handle_accept(RelayedConnection(self._link, connection_id, self._connections))
        elif connection := self._connections.get(connection_id):
            if isinstance(event, bytes):
                connection.has_received_frame = True
                self._handle_frame(connection, event)
            else:
                self._handle_close(connection, event)


def _start_process(descriptors: tuple[int, int], backlog: int) -> "subprocess.Popen[bytes]":
    # The child inherits the mask. A preemption signal to the whole job must not end it, because
    # the last checkpoint follows that signal.
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        return subprocess.Popen(
            [sys.executable, "-P", "-m", relay.__name__, *map(str, (*descriptors, backlog))],
            stdin=subprocess.DEVNULL,
            pass_fds=descriptors,
        )
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
