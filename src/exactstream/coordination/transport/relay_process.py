"""The coordinator's side of a relay process."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import closing, suppress

from exactstream.coordination.transport import relay
from exactstream.coordination.transport.framing import CloseHandler, FrameHandler
from exactstream.ipc.child_process import ChildProcess

_MAX_DIRECT_WORKER_COUNT = 4096
_WORKERS_PER_RELAY = 4096
_PING_SECONDS = 1.0
_MAX_UNANSWERED_PING_COUNT = 10


def choose_relay_count(worker_count: int) -> int:
    """journal/coordinator-scaling.md has the measurements behind both constants."""
    return -(-worker_count // _WORKERS_PER_RELAY) * (worker_count > _MAX_DIRECT_WORKER_COUNT)


class RelayedConnection:
    __slots__ = ("_connection_id", "_link", "_open_connections")

    def __init__(
        self,
        link: relay.RelayLink,
        connection_id: int,
        open_connections: dict[int, "RelayedConnection"],
    ) -> None:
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
        self._unanswered_ping_count = 0
        self._link = relay.RelayLink(self._handle_event, lambda _: self._exited.set())

    async def serve_workers(self, listening_socket: socket.socket, backlog: int) -> str:
        """Run the process until it exits or hangs, and describe that. Cancellation kills it."""
        with closing(ChildProcess(f"{relay.__name__}:run_relay")) as process:
            process.link.send_message("start_relay", backlog, files=[listening_socket])
            with process.link.socket.dup() as link_socket:
                await self._link.attach_socket(link_socket)
                with closing(self._link):
                    await self._wait_for_failure()
        for connection in list(self._connections.values()):
            self._handle_close(connection, "the relay process has exited")
        return f"exited with {process.describe_exit()}" if self._exited.is_set() else "hung"

    async def _wait_for_failure(self) -> None:
        """Count pings instead of seconds, so that a pause of the whole job is no failure."""
        while self._unanswered_ping_count < _MAX_UNANSWERED_PING_COUNT:
            self._unanswered_ping_count += 1
            self._link.send_event(relay.PING_ID, None)
            with suppress(TimeoutError):
                async with asyncio.timeout(_PING_SECONDS):
                    await self._exited.wait()
                return

    def _handle_event(self, connection_id: int, event: relay.LinkEvent) -> None:
        if connection_id == relay.PING_ID:
            self._unanswered_ping_count = 0
        elif event is None:
            self._handle_accept(RelayedConnection(self._link, connection_id, self._connections))
        elif connection := self._connections.get(connection_id):
            if isinstance(event, bytes):
                self._handle_frame(connection, event)
            else:
                self._handle_close(connection, event)
