"""A TCP barrier that keeps `consume` workers in lock-step, as a gradient all-reduce would.

Rank 0 listens. Each other rank sends a handshake once, then one byte on arriving at a barrier, and
receives one byte when all have arrived. The loader neither uses nor knows of this barrier.
"""

import os
import selectors
import socket
import struct
import time
import zlib
from collections.abc import Iterator
from contextlib import suppress
from typing import Self, cast

from exactstream.coordination.messages import format_ranks
from exactstream.errors import ExactStreamError

LISTENER_VARIABLE = "EXACTSTREAM_BARRIER_FD"
"""The environment variable in which `run` passes rank 0 a listening socket's descriptor."""

_HANDSHAKE = struct.Struct("!II")  # Launch checksum, rank.
_TOKEN = b"."
_RECONNECT_INTERVAL_SECONDS = 0.1


class BarrierError(ExactStreamError):
    """A rank disconnected from the barrier or did not arrive within the timeout."""


class Barrier:
    """One rank's connection to the barrier. Leaving the `with` block closes it.

    Args:
        address: The host and port at which rank 0 listens. With None, `wait` never blocks.
        rank: This worker's rank.
        world_size: The count of ranks that must call `wait`.
        timeout_seconds: How long rank 0 waits for the other ranks.

    Raises:
        BarrierError: Rank 0 cannot listen at `address`.
    """

    def __init__(
        self, address: tuple[str, int] | None, rank: int, world_size: int, timeout_seconds: float
    ) -> None:
        self._endpoint: _Server | _Client | None = None
        if address is None or world_size == 1:
            return
        launch = f"{os.environ.get('EXACTSTREAM_RUN_ID')}/{world_size}"
        launch_checksum = zlib.crc32(os.fsencode(launch))
        if rank == 0:
            self._endpoint = _Server(address, launch_checksum, world_size, timeout_seconds)
        else:
            handshake = _HANDSHAKE.pack(launch_checksum, rank)
            self._endpoint = _Client(address, handshake, timeout_seconds)

    def wait(self) -> None:
        """Block until every rank has called `wait`, or raise `BarrierError`."""
        if self._endpoint is not None:
            self._endpoint.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        if self._endpoint is not None:
            self._endpoint.close()


class _Client:
    def __init__(self, address: tuple[str, int], handshake: bytes, timeout_seconds: float) -> None:
        self._address = address
        self._handshake = handshake
        self._timeout_seconds = timeout_seconds
        self._connection: socket.socket | None = None

    def wait(self) -> None:
        try:
            self._connection = self._connection or self._connect()
            self._connection.sendall(_TOKEN)
            if self._connection.recv(1) != _TOKEN:
                raise ConnectionError("connection closed")
        except OSError as error:
            host, port = self._address
            raise BarrierError(f"the barrier of rank 0 at {host}:{port} failed: {error}") from error

    def _connect(self) -> socket.socket:
        connection = connect_with_retries(self._address, self._timeout_seconds)
        connection.sendall(self._handshake)
        return connection

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()


class _Server:
    def __init__(
        self, address: tuple[str, int], launch_checksum: int, world_size: int, timeout: float
    ) -> None:
        self._launch_checksum = launch_checksum
        self._world_size = world_size
        self._timeout_seconds = timeout
        self._listener = open_listener(address, world_size)
        self._connections: dict[int, socket.socket] = {}
        # `key.data` is None for the listener. For a connection, it is the received bytes until the
        # handshake is complete, and then the peer's rank.
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._listener, selectors.EVENT_READ)

    def wait(self) -> None:
        missing_ranks = set(range(1, self._world_size))
        deadline = time.monotonic() + self._timeout_seconds
        while missing_ranks:
            remaining_seconds = deadline - time.monotonic()
            missing_ranks.difference_update(self._receive_arrivals(remaining_seconds))
            if missing_ranks and remaining_seconds <= 0:
                raise BarrierError(
                    f"ranks {format_ranks(sorted(missing_ranks))} did not reach the barrier "
                    f"within {self._timeout_seconds:g} s"
                )
        for connection in self._connections.values():
            with suppress(OSError):  # The next barrier reports the disconnected rank.
                connection.sendall(_TOKEN)

    def _receive_arrivals(self, timeout_seconds: float) -> Iterator[int]:
        for key, _ in self._selector.select(timeout_seconds):
            connection = cast(socket.socket, key.fileobj)
            if key.data is None:
                self._selector.register(connection.accept()[0], selectors.EVENT_READ, b"")
            elif isinstance(key.data, bytes):
                self._receive_handshake(connection, key.data)
            elif _receive_bytes(connection, 1) == _TOKEN:
                yield key.data
            else:
                raise BarrierError(f"rank {key.data} disconnected from the barrier")

    def _receive_handshake(self, connection: socket.socket, prefix: bytes) -> None:
        handshake = prefix + _receive_bytes(connection, _HANDSHAKE.size - len(prefix))
        if len(prefix) < len(handshake) < _HANDSHAKE.size:
            self._selector.modify(connection, selectors.EVENT_READ, handshake)
        elif (rank := self._parse_handshake(handshake)) is not None:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._selector.modify(connection, selectors.EVENT_READ, rank)
            self._connections[rank] = connection
        else:
            self._selector.unregister(connection)
            connection.close()

    def _parse_handshake(self, handshake: bytes) -> int | None:
        """Return the sender's rank, or None if it is invalid, connected or of another launch."""
        if len(handshake) != _HANDSHAKE.size:
            return None
        launch_checksum, rank = _HANDSHAKE.unpack(handshake)
        is_unclaimed = 0 < rank < self._world_size and rank not in self._connections
        return rank if launch_checksum == self._launch_checksum and is_unclaimed else None

    def close(self) -> None:
        for key in self._selector.get_map().values():
            cast(socket.socket, key.fileobj).close()
        self._selector.close()


def connect_with_retries(address: tuple[str, int], timeout_seconds: float) -> socket.socket:
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            connection = socket.create_connection(address, timeout_seconds)
            break
        except OSError:
            if time.monotonic() >= deadline:
                raise
            time.sleep(_RECONNECT_INTERVAL_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # The server must time out first, because only it can name the missing ranks.
    connection.settimeout(2 * timeout_seconds)
    return connection


def open_listener(address: tuple[str, int], world_size: int) -> socket.socket:
    if LISTENER_VARIABLE in os.environ:
        return socket.socket(fileno=int(os.environ.pop(LISTENER_VARIABLE)))
    try:
        return socket.create_server(address, backlog=world_size)
    except OSError as error:
        raise BarrierError(f"cannot listen for the barrier: {error}") from error


def _receive_bytes(connection: socket.socket, byte_count: int) -> bytes:
    try:
        return connection.recv(byte_count)
    except OSError:
        return b""
