"""Frames over a non-blocking socket.

After a change of the group, most requests open a connection. With asyncio's streams, that took
twice the CPU time, and left reference cycles for the trainer's garbage collector.
"""

import asyncio
import socket
from contextlib import suppress

from exactstream.exchange.frames import take_body
from exactstream.ipc.broken_pipes import NO_SIGNAL_FLAG
from exactstream.ipc.descriptors import close_in_forks

_MIN_READ_BYTES = 64 << 10
_MAX_READ_BYTES = 1 << 20


class FrameConnection:
    """One task at a time may use it. Errors are `OSError`s, and progress restarts a timeout."""

    def __init__(self, peer_socket: socket.socket) -> None:
        self.socket = peer_socket
        self._descriptor = peer_socket.fileno()
        self._loop = asyncio.get_running_loop()
        self._buffer = bytearray()
        self._read_error: OSError | None = None
        self._read_waiter: asyncio.Future[bool] | None = None
        self._is_reading = False
        peer_socket.setblocking(False)
        close_in_forks(peer_socket)
        with suppress(OSError):
            peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    async def send_data(self, data: bytes, timeout_seconds: float) -> None:
        unsent = memoryview(data)
        while True:
            with suppress(BlockingIOError):
                unsent = unsent[self.socket.send(unsent, NO_SIGNAL_FLAG) :]
            if not unsent:
                return
            waiter = self._loop.create_future()
            self._loop.add_writer(self._descriptor, _finish_wait, waiter, True)
            try:
                await self._wait_for(waiter, timeout_seconds)
            finally:
                self._loop.remove_writer(self._descriptor)

    async def receive_body(
        self, max_bytes: int, timeout_seconds: float | None, request: bytes = b""
    ) -> bytes:
        while (body := take_body(self._buffer, request, max_bytes)) is None:
            if error := self._read_error:
                raise type(error)(*error.args)  # A copy, whose traceback forms no cycle.
            if not self._is_reading:
                self._loop.add_reader(self._descriptor, self._read_data)
                self._is_reading = True
            self._read_waiter = self._loop.create_future()
            await self._wait_for(self._read_waiter, timeout_seconds)
        return body

    def close(self) -> None:
        self._stop_reading()
        self.socket.close()

    async def _wait_for(self, waiter: asyncio.Future[bool], timeout_seconds: float | None) -> None:
        if timeout_seconds is None:
            await waiter
            return
        timer = self._loop.call_later(timeout_seconds, _finish_wait, waiter, False)
        try:
            if not await waiter:
                raise TimeoutError(f"the connection made no progress for {timeout_seconds:g} s")
        finally:
            timer.cancel()

    def _read_data(self) -> None:
        """The reader stays registered between two requests, unless unrequested data arrives."""
        if not self._read_waiter or self._read_waiter.done():
            self._stop_reading()
            return
        try:
            data = self.socket.recv(min(_MIN_READ_BYTES + len(self._buffer), _MAX_READ_BYTES))
            if not data:
                raise ConnectionResetError("the peer closed the connection")
            self._buffer += data
        except BlockingIOError:
            return
        except OSError as error:
            self._read_error = error.with_traceback(None)
        self._read_waiter.set_result(True)

    def _stop_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            self._loop.remove_reader(self._descriptor)


def _finish_wait(waiter: asyncio.Future[bool], has_progress: bool) -> None:
    if not waiter.done():
        waiter.set_result(has_progress)
