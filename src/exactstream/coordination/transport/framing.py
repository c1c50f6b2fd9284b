"""Length-prefixed frames over TCP, and the equivalent link inside one process."""

import asyncio
import errno
import os
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, cast

from exactstream.coordination import close_reasons
from exactstream.ipc.descriptors import close_in_forks

if TYPE_CHECKING:  # A relay process starts faster without the message types.
    from exactstream.coordination.channel import Connection

MAX_JOIN_BYTES = 1 << 20
MAX_FRAME_BYTES = 1 << 30
HEADER_BYTES = 4

_UNREACHABLE_ERROR_NUMBERS = (errno.ETIMEDOUT, errno.EHOSTUNREACH, errno.ENETUNREACH, errno.EACCES)
# `tcpi_retransmits`, `tcpi_probes` and `tcpi_last_ack_recv` of Linux's `struct tcp_info`.
_TCP_INFO = struct.Struct("2x2B52xI")
_CHECK_COUNT = 20  # Within `UNREACHABLE_SECONDS`.
_MIN_READ_BYTES = 4 << 10
_MAX_READ_BYTES = 256 << 10
_KEEPALIVE_OPTIONS = {
    "TCP_KEEPIDLE": 10,
    "TCP_KEEPINTVL": 10,
    "TCP_KEEPCNT": close_reasons.UNREACHABLE_SECONDS // 10 - 1,
}

FrameHandler = Callable[["Connection", bytes], None]
CloseHandler = Callable[["Connection", str], None]


def add_frame_header(frame: bytes) -> bytes:
    return len(frame).to_bytes(HEADER_BYTES) + frame


class SocketConnection(asyncio.BufferedProtocol):
    """Sends and receives frames over one socket.

    Unless `close` was called first, `handle_close` receives the reason and must call it.
    `handle_partial_frame` is called whenever received data ends inside a frame.
    """

    _transport: asyncio.Transport

    def __init__(
        self,
        handle_frame: FrameHandler,
        handle_close: CloseHandler,
        max_first_frame_bytes: int,
        handle_open: "Callable[[SocketConnection], None] | None" = None,
        handle_partial_frame: "Callable[[Connection], None] | None" = None,
    ) -> None:
        self.is_closed = False
        self._handle_frame = handle_frame
        self._handle_close = handle_close
        self._handle_open = handle_open
        self._handle_partial_frame = handle_partial_frame
        self._max_frame_bytes = max_first_frame_bytes
        self._buffer = bytearray()
        self._read_buffer = bytearray()
        self._check_timer: asyncio.TimerHandle | None = None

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
            self._check_reachability()
        if self._handle_open:
            self._handle_open(self)

    @property
    def local_host(self) -> str:
        return str(self._transport.get_extra_info("sockname")[0])

    def fileno(self) -> int:
        return int(self._transport.get_extra_info("socket").fileno())

    def connection_lost(self, error: Exception | None) -> None:
        if self._check_timer:
            self._check_timer.cancel()
        if isinstance(error, ConnectionError):
            with suppress(OSError):  # After a failed write, asyncio ignores the unread frames.
                while not self.is_closed and (data := os.read(self.fileno(), _MAX_READ_BYTES)):
                    self.data_received(data)
        if not self.is_closed:
            self.is_closed = True
            self._handle_close(self, _describe_loss(error))

    def get_buffer(self, sizehint: int) -> bytearray:
        """A plain `asyncio.Protocol` allocates 256 KiB for each read of a few bytes."""
        self._read_buffer = bytearray(min(_MIN_READ_BYTES + len(self._buffer), _MAX_READ_BYTES))
        return self._read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        data, self._read_buffer = self._read_buffer[:nbytes], bytearray()
        self.data_received(data)

    def data_received(self, data: bytes | bytearray) -> None:
        self._buffer += data
        while not self.is_closed and (frame := self._take_frame()) is not None:
            self._handle_frame(self, frame)
        if self._handle_partial_frame and not self.is_closed and len(self._buffer) >= HEADER_BYTES:
            self._handle_partial_frame(self)

    def _take_frame(self) -> bytes | None:
        if len(self._buffer) < HEADER_BYTES:
            return None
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
            return frame
        return None

    def send_frame(self, frame: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(add_frame_header(frame))

    def close(self) -> None:
        self.is_closed = True
        if self._transport.get_write_buffer_size():
            self._transport.abort()  # The peer is not reading, so a flush could last forever.
        elif not self._transport.is_closing():
            with suppress(OSError):  # Unread data causes a reset, which discards the last frames.
                os.read(self.fileno(), _MIN_READ_BYTES)
            self._transport.close()

    def get_silent_seconds(self) -> float:
        """Return the time since the last acknowledgment of the peer's kernel, if that is known."""
        with suppress(OSError, AttributeError):
            return self._read_tcp_info()[-1] / 1000
        return float("inf")

    def _read_tcp_info(self) -> tuple[int, ...]:
        get_option = self._transport.get_extra_info("socket").getsockopt
        return _TCP_INFO.unpack(get_option(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))

    def _check_reachability(self) -> None:
        """Detect a lost machine while data is pending, when the kernel sends no keepalive packets.

        `TCP_USER_TIMEOUT` would also expire while a paused peer's receive window is full.
        """
        *unanswered_counts, silent_milliseconds = self._read_tcp_info()
        seconds = close_reasons.UNREACHABLE_SECONDS
        # Window probes are up to 120 s apart, and the answer to the last may be in transit.
        if max(unanswered_counts) > 1 and silent_milliseconds > 1000 * seconds:
            self.connection_lost(TimeoutError(errno.ETIMEDOUT, "no packet was acknowledged"))
        else:
            loop = asyncio.get_running_loop()
            self._check_timer = loop.call_later(seconds / _CHECK_COUNT, self._check_reachability)


def _describe_loss(error: Exception | None) -> str:
    if isinstance(error, ConnectionResetError | ConnectionAbortedError):
        return close_reasons.RESET_REASON
    if error is None or isinstance(error, ConnectionError):
        return close_reasons.HANGUP_REASON
    is_unreachable = getattr(error, "errno", None) in _UNREACHABLE_ERROR_NUMBERS
    return close_reasons.UNREACHABLE_REASON if is_unreachable else str(error)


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
            self._handle_close(self, close_reasons.HANGUP_REASON)
