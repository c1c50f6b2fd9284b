"""The main module of a relay: a process that holds workers' sockets for the coordinator.

One process cannot serve more than about 8,000 sockets within a step. Through a relay, the
coordinator makes one system call per batch of frames instead of one per worker. A relay does
not decode frames, and has no state that a reconnect does not restore.
"""

import asyncio
import itertools
import socket
from collections.abc import Callable
from types import SimpleNamespace

import msgspec

from exactstream.coordination.transport.framing import (
    MAX_FRAME_BYTES,
    MAX_JOIN_BYTES,
    SocketConnection,
)
from exactstream.ipc.rpc import Link

# A frame, the reason why the connection is closed, or None for a new connection.
LinkEvent = bytes | str | None

PING_ID = -1  # A relay answers an event for this connection ID with the same event.

_BATCH_BYTES = 1 << 18
_EVENT_OVERHEAD_BYTES = 8


class RelayLink:
    """One end of the socket between a relay and the coordinator."""

    def __init__(
        self, handle_event: Callable[[int, LinkEvent], None], handle_close: Callable[[str], None]
    ) -> None:
        self._handle_event = handle_event
        self._batch: list[tuple[int, LinkEvent]] = []
        self._batch_bytes = 0
        self._loop = asyncio.get_running_loop()
        self._connection = SocketConnection(
            self._receive_batch, lambda _, reason: handle_close(reason), 2 * MAX_FRAME_BYTES
        )

    async def attach_socket(self, link_socket: socket.socket) -> None:
        await self._loop.create_unix_connection(lambda: self._connection, sock=link_socket)

    def send_event(self, connection_id: int, event: LinkEvent) -> None:
        if not self._batch:
            self._loop.call_soon(self._send_batch)
        self._batch.append((connection_id, event))
        self._batch_bytes += len(event or "") + _EVENT_OVERHEAD_BYTES
        if self._batch_bytes > _BATCH_BYTES:
            self._send_batch()

    def close(self) -> None:
        self._connection.close()

    def _send_batch(self) -> None:
        if self._batch:
            self._connection.send_frame(msgspec.msgpack.encode(self._batch))
            self._batch, self._batch_bytes = [], 0

    def _receive_batch(self, _: object, frame: bytes) -> None:
        for connection_id, event in msgspec.msgpack.decode(frame):
            self._handle_event(connection_id, event)


class _Relay:
    def __init__(self) -> None:
        self._connections: dict[int, SocketConnection] = {}
        self._connection_ids = itertools.count()
        self._close_reason: asyncio.Future[str] = asyncio.Future()
        self._link = RelayLink(self._handle_event, self._close_reason.set_result)

    async def serve_workers(
        self, link_socket: socket.socket, listening_descriptor: int, backlog: int
    ) -> None:
        """Return when the coordinator's process closes the link or exits."""
        await self._link.attach_socket(link_socket)
        server = await asyncio.get_running_loop().create_server(
            self._accept_connection,
            sock=socket.socket(fileno=listening_descriptor),
            backlog=backlog,
        )
        await self._close_reason
        server.close()

    def _accept_connection(self) -> SocketConnection:
        connection_id = next(self._connection_ids)

        def forward_event(_: object, event: LinkEvent) -> None:
            self._link.send_event(connection_id, event)

        def add_connection(connection: SocketConnection) -> None:
            self._connections[connection_id] = connection
            forward_event(connection, None)

        return SocketConnection(forward_event, forward_event, MAX_JOIN_BYTES, add_connection)

    def _handle_event(self, connection_id: int, event: LinkEvent) -> None:
        if connection_id == PING_ID:
            self._link.send_event(PING_ID, event)
        elif isinstance(event, bytes):
            self._connections[connection_id].send_frame(event)
        else:
            self._connections.pop(connection_id).close()


def run_relay(link: Link) -> None:
    """The main function of a relay process. After one message, a `RelayLink` uses the socket."""

    async def serve_workers(backlog: int, listening_descriptor: int) -> None:
        await _Relay().serve_workers(link.socket, listening_descriptor, backlog)

    def start_relay(*arguments: int) -> None:
        asyncio.run(serve_workers(*arguments))

    link.handle_message(SimpleNamespace(start_relay=start_relay))
