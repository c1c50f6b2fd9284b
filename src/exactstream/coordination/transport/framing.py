"""Length-prefixed frames over TCP, and the equivalent link inside one process."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, cast

if TYPE_CHECKING:  # A relay process starts faster without the message types.
    from exactstream.coordination.channel import Connection

MAX_JOIN_BYTES = 1 << 20
MAX_FRAME_BYTES = 1 << 30
_HEADER_BYTES = 4

FrameHandler = Callable[["Connection", bytes], None]
CloseHandler = Callable[["Connection", str], None]


class SocketConnection(asyncio.Protocol):
    """Unless `close` was called first, `handle_close` receives the reason and must call it."""

    _transport: asyncio.Transport

    def __init__(
        self, handle_frame: FrameHandler, handle_close: CloseHandler, max_first_frame_bytes: int
    ) -> None:
        self.has_received_frame = False
        self._handle_frame = handle_frame
        self._handle_close = handle_close
        self._max_frame_bytes = max_first_frame_bytes
        self._buffer = bytearray()
        self._is_closed = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # asyncio sets this only on sockets that were created with an explicit protocol number.
        with suppress(OSError):
            transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def connection_lost(self, error: Exception | None) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._handle_close(self, str(error or "it closed the connection"))

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        while not self._is_closed and len(self._buffer) >= _HEADER_BYTES:
            size = int.from_bytes(self._buffer[:_HEADER_BYTES])
            if size > self._max_frame_bytes:
                reason = f"a message of {size} bytes exceeds the limit of {self._max_frame_bytes}"
                self._is_closed = True
                self._transport.pause_reading()
                self._handle_close(self, reason)
            elif len(self._buffer) >= _HEADER_BYTES + size:
                frame = bytes(self._buffer[_HEADER_BYTES : _HEADER_BYTES + size])
                del self._buffer[: _HEADER_BYTES + size]
                self.has_received_frame = True
                self._max_frame_bytes = max(self._max_frame_bytes, MAX_FRAME_BYTES)
                self._handle_frame(self, frame)
            else:
                return

    def send_frame(self, frame: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(len(frame).to_bytes(_HEADER_BYTES) + frame)

    def close(self) -> None:
        self._is_closed = True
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
            self._handle_close(self, "it closed the connection")
