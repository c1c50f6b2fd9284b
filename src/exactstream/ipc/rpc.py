"""Messages and calls, in both directions, between two processes of one machine."""

import itertools
import json
import logging
import os
import pickle
import reprlib
import socket
import struct
import threading
import traceback
from array import array
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from types import SimpleNamespace
from typing import Any

from exactstream.errors import ExactStreamError, describe_error
from exactstream.ipc.broken_pipes import NO_SIGNAL_FLAG
from exactstream.ipc.descriptors import HasDescriptor, close_in_forks

_HEADER = struct.Struct("Q")
_MAX_FILE_COUNT = 4
_LOG_MESSAGE, _REPLY_MESSAGE = "<log>", "<reply>"


class LinkClosedError(EOFError):
    """One of the two processes has closed the link or exited."""


def copy_error(error: BaseException) -> BaseException:
    """Return a picklable equivalent of `error`. An unexpected one has its traceback as a note."""
    try:
        copy: BaseException = pickle.loads(pickle.dumps(error))
    except Exception:
        copy = RuntimeError(describe_error(error))
    if error.__cause__ or not isinstance(error, ExactStreamError):
        copy.add_note(f"In process {os.getpid()}:\n{''.join(traceback.format_exception(error))}")
    return copy


class _Frame:
    """The unsent part of a message. It owns duplicates of the descriptors of `files`."""

    def __init__(self, message: object, files: Sequence[HasDescriptor]) -> None:
        self._body = memoryview(pickle.dumps(message, protocol=5))
        self._header = _HEADER.pack(len(self._body))
        self._descriptors = array("i", [os.dup(file.fileno()) for file in files])

    def send_to(self, peer: socket.socket, flags: int) -> None:
        """After a `BlockingIOError`, the next call continues the message."""
        while self._body:
            rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, self._descriptors)]
            count = peer.sendmsg(
                [self._header, self._body], rights if self._descriptors else [], flags
            )
            self._body = self._body[max(0, count - len(self._header)) :]
            self._header = self._header[count:]
            self.close_descriptors()

    def close_descriptors(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.pop())


class Link:
    """One end of a Unix socket. Each message names a method of the receiver's `target`.

    Any thread may send, and a peer that is stopped blocks none. One thread at a time receives.
    """

    def __init__(self, peer: socket.socket) -> None:
        self.socket = peer
        self._lock = threading.Lock()
        self._unsent_frames: deque[_Frame] = deque()
        self._call_ids = itertools.count()
        self._pending_calls: dict[int, Future[Any]] = {}
        peer.setblocking(True)
        close_in_forks(peer)

    def send_message(
        self, method_name: str, *arguments: object, files: Sequence[HasDescriptor] = ()
    ) -> None:
        """The method receives `arguments`, followed by a new descriptor for each of `files`."""
        self._send_frame(_Frame((method_name, arguments, None), files))

    def start_call(self, method_name: str, *arguments: object) -> Future[Any]:
        """Return a future of the method's result, which stays pending if the link closes.

        A method that returns a `Future` is answered with the outcome of that future.
        """
        call_id, future = next(self._call_ids), Future[Any]()
        future.set_running_or_notify_cancel()
        self._pending_calls[call_id] = future
        self._send_frame(_Frame((method_name, arguments, call_id), ()))
        return future

    def handle_message(self, target: object) -> None:
        """Wait for one message and process it.

        Raises:
            LinkClosedError: No message will arrive.
            Exception: That of a method that the peer invoked with `send_message`.
        """
        (method_name, arguments, call_id), descriptors = self._receive_frame()
        if method_name == _LOG_MESSAGE:
            _handle_log_record(*arguments)
        elif method_name == _REPLY_MESSAGE:
            self._finish_call(*arguments)
        elif call_id is None:
            getattr(target, method_name)(*arguments, *descriptors)
        else:
            self._answer_call(call_id, partial(getattr(target, method_name), *arguments))

    def handle_messages(self, target: object) -> None:
        """Call `handle_message` until it raises."""
        while True:
            self.handle_message(target)

    def start_receiving(self, target: object, handle_error: Callable[[Exception], None]) -> None:
        """Call `handle_messages` in a new thread, and pass its exception to `handle_error`."""

        def receive_messages() -> None:
            try:
                self.handle_messages(target)
            except Exception as error:
                handle_error(error)

        threading.Thread(target=receive_messages, name="exactstream-receive", daemon=True).start()

    def send_log_record(self, record: logging.LogRecord) -> None:
        """Pass `record` to the peer's handlers. An `extra` value arrives as JSON would hold it."""
        fields = {name: _simplify_value(value) for name, value in vars(record).items()}
        self.send_message(_LOG_MESSAGE, fields)

    def close(self) -> None:
        """Discard the unsent messages. `handle_message` then raises in both processes."""
        with self.socket, suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def _answer_call(self, call_id: int, get_result: Callable[[], object]) -> None:
        try:
            if isinstance(result := get_result(), Future):
                result.add_done_callback(lambda future: self._answer_call(call_id, future.result))
            else:
                self.send_message(_REPLY_MESSAGE, call_id, result, None)
        except Exception as error:
            self.send_message(_REPLY_MESSAGE, call_id, None, copy_error(error))

    def _finish_call(self, call_id: int, result: object, error: Exception | None) -> None:
        if error is None:
            self._pending_calls.pop(call_id).set_result(result)
        else:
            self._pending_calls.pop(call_id).set_exception(error)

    def _send_frame(self, frame: _Frame) -> None:
        """Send from this thread. Only a full socket buffer starts another."""
        with self._lock:
            self._unsent_frames.append(frame)
            if len(self._unsent_frames) > 1:  # The thread that sends the first will send this too.
                return
        try:
            self._flush_frames(socket.MSG_DONTWAIT)
        except BlockingIOError:
            thread = threading.Thread(
                target=self._flush_frames, name="exactstream-send", daemon=True
            )
            try:
                thread.start()
            except RuntimeError:  # Python 3.12 starts no thread in an `atexit` handler.
                self._flush_frames()

    def _flush_frames(self, flags: int = 0) -> None:
        while True:
            try:
                self._unsent_frames[0].send_to(self.socket, flags | NO_SIGNAL_FLAG)
            except BlockingIOError:
                raise
            except OSError:  # The receiving thread reports it.
                self._unsent_frames[0].close_descriptors()
                with suppress(OSError):
                    self.socket.shutdown(socket.SHUT_RDWR)
            with self._lock:
                self._unsent_frames.popleft()
                if not self._unsent_frames:
                    return

    def _receive_frame(self) -> tuple[Any, list[int]]:
        try:
            header, descriptors, _, _ = socket.recv_fds(self.socket, _HEADER.size, _MAX_FILE_COUNT)
            header += self._receive_bytes(_HEADER.size - len(header))
            body = self._receive_bytes(*_HEADER.unpack(header))
        except OSError as error:
            raise LinkClosedError(f"the link failed: {error}") from None
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
        return pickle.loads(body), descriptors

    def _receive_bytes(self, byte_count: int) -> bytes:
        parts = []
        while byte_count:
            if not (part := self.socket.recv(byte_count, socket.MSG_WAITALL)):
                raise LinkClosedError("the link is closed")
            parts.append(part)
            byte_count -= len(part)
        return b"".join(parts)


def forward_log_records(send_record: Callable[[logging.LogRecord], None]) -> None:
    """Pass all log records of a child process, from level INFO on, to `send_record`."""
    from logging.handlers import QueueHandler

    logging.getLogger().addHandler(QueueHandler(SimpleNamespace(put_nowait=send_record)))
    logging.getLogger().setLevel(logging.INFO)


def _simplify_value(value: object) -> object:
    """Return `value` in built-in types, which every process can unpickle."""
    try:
        return json.loads(json.dumps(value, default=str))
    except Exception:  # For example, a cycle, or a key that is no string.
        return reprlib.repr(value)


def _handle_log_record(fields: dict[str, object]) -> None:
    record = logging.makeLogRecord(fields)
    if (logger := logging.getLogger(record.name)).isEnabledFor(record.levelno):
        logger.handle(record)
