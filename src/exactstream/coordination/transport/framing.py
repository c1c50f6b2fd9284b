"""Length-prefixed frames over TCP, and the equivalent link inside one process."""

import asyncio
import errno
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, cast

from exactstream.ipc.descriptors import close_in_forks

if TYPE_CHECKING:  # A relay process starts faster without the message types.
    from exactstream.coordination.channel import Connection

MAX_JOIN_BYTES = 1 << 20
MAX_FRAME_BYTES = 1 << 30
HEADER_BYTES = 4
HANGUP_REASON = "it closed the connection"  # The peer's kernel did, so its machine is reachable.
UNREACHABLE_REASON = "its machine is unreachable"
# How long a peer's kernel may acknowledge nothing. That of a paused process goes on acknowledging.
UNREACHABLE_SECONDS = 100
UNREACHABLE_ERROR_NUMBERS = (errno.ETIMEDOUT, errno.EHOSTUNREACH, errno.ENETUNREACH)

_MIN_READ_BYTES = 4 << 10
_MAX_READ_BYTES = 256 << 10
_KEEPALIVE_OPTIONS = {
    "TCP_KEEPIDLE": 10,
    "TCP_KEEPINTVL": 10,
    "TCP_KEEPCNT": UNREACHABLE_SECONDS // 10 - 1,
    "TCP_USER_TIMEOUT": 1000 * UNREACHABLE_SECONDS,  # Applies while data is unacknowledged.
}

FrameHandler = Callable[["Connection", bytes], None]
CloseHandler = Callable[["Connection", str], None]


def add_frame_header(frame: bytes) -> bytes:
    return len(frame).to_bytes(HEADER_BYTES) + frame


class SocketConnection(asyncio.BufferedProtocol):
    """Sends and receives frames over one socket.

    Unless `close` was called first, `handle_close` receives the reason and must call it.
    """

    _transport: asyncio.Transport

    def __init__(
        self,
        handle_frame: FrameHandler,
        handle_close: CloseHandler,
        max_first_frame_bytes: int,
        handle_open: "Callable[[SocketConnection], None] | None" = None,
    ) -> None:
        self.is_closed = False
        self._handle_frame = handle_frame
        self._handle_close = handle_close
        self._handle_open = handle_open
        self._max_frame_bytes = max_first_frame_bytes
        self._buffer = bytearray()
        self._read_buffer = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        connected_socket = transport.get_extra_info("socket")
        close_in_forks(self)
        with suppress(OSError, AttributeError):
            # asyncio sets this only on sockets that were created with an explicit protocol number.
            connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # A machine that restarted after a power loss answers a keepalive packet with a reset.
            connected_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for name, value in _KEEPALIVE_OPTIONS.items():
                connected_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
        if self._handle_open:
            self._handle_open(self)

    def fileno(self) -> int:
        return int(self._transport.get_extra_info("socket").fileno())

    def connection_lost(self, error: Exception | None) -> None:
        if not self.is_closed:
            self.is_closed = True
            is_hangup = error is None or isinstance(error, ConnectionError)
            is_unreachable = getattr(error, "errno", None) in UNREACHABLE_ERROR_NUMBERS
            reason = UNREACHABLE_REASON if is_unreachable else str(error)
            self._handle_close(self, HANGUP_REASON if is_hangup else reason)

    def get_buffer(self, sizehint: int) -> bytearray:
        """A plain `asyncio.Protocol` allocates 256 KiB for each read of a few bytes."""
        self._read_buffer = bytearray(min(_MIN_READ_BYTES + len(self._buffer), _MAX_READ_BYTES))
        return self._read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        data, self._read_buffer = self._read_buffer[:nbytes], bytearray()
        self.data_received(data)

    def data_received(self, data: bytes | bytearray) -> None:
        self._buffer += data
        while not self.is_closed and len(self._buffer) >= HEADER_BYTES:
            size = int.from_bytes(self._buffer[:HEADER_BYTES])
            if size > self._max_frame_bytes:
                reason = f"a message of {size} bytes exceeds the limit of {self._max_frame_bytes}"
                self.is_closed = True
                self._transport.pause_reading()
                self._handle_close(self, reason)
            elif len(self._buffer) >= HEADER_BYTES + size:
                frame = bytes(self._buffer[HEADER_BYTES : HEADER_BYTES + size])
                del self._buffer[: HEADER_BYTES + size]
                self._max_frame_bytes = max(self._max_frame_bytes, MAX_FRAME_BYTES)
                self._handle_frame(self, frame)
            else:
                return

    def send_frame(self, frame: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(add_frame_header(frame))

    def close(self) -> None:
        self.is_closed = True
        if self._transport.get_write_buffer_size():
            self._transport.abort()  # The peer is not reading, so a flush could last forever.
        else:
            self._transport.close()


class LocalConnection:
    """One end of the link between rank 0's worker and the coordinator in the same event loop."""

    peer: "LocalConnection"

    def __init__(self, handle_frame: FrameHandler, handle_close: CloseHandler) -> None:
        self._handle_frame = handle_frame
        self._handle_close = handle_close
        self._is_closed = False

    def send_frame(self, frame: bytes) -> None:
        if not self._is_closed:
            asyncio.get_running_loop().call_soon(self.peer._receive_frame, frame)

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            asyncio.get_running_loop().call_soon(self.peer._receive_close)

    def _receive_frame(self, frame: bytes) -> None:
        if not self._is_closed:
            self._handle_frame(self, frame)

    def _receive_close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._handle_close(self, HANGUP_REASON)
