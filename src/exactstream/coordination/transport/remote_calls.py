"""Function calls in both directions between rank 0 and its coordinator process."""

import io
import itertools
import pickle
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from multiprocessing.connection import Connection
from typing import Any

from exactstream.coordination.messages import ErrorDescription
from exactstream.threads import DaemonThreadPool


class RemoteCalls:
    """One end of the link. Any thread may call the methods, and none blocks.

    Args:
        start_call: Receives the name and arguments of each call from the peer, in order. It must
            not block, and returns a future of the result.
        handle_close: Receives the error that ended the link, such as `EOFError`. Calls that are
            unanswered then never finish.
    """

    def __init__(
        self,
        connection: Connection,
        start_call: Callable[[str, tuple[Any, ...]], Future[Any]],
        handle_close: Callable[[BaseException], None],
    ) -> None:
        self._connection = connection
        self._start_call = start_call
        self._handle_close = handle_close
        self._call_ids = itertools.count()
        self._futures: dict[int, Future[Any]] = {}
        self._send_thread = DaemonThreadPool(1, "send")

    def start_receiving(self) -> None:
        threading.Thread(target=self._receive_all, name="exactstream-receive", daemon=True).start()

    def call_peer(self, name: str, *arguments: object) -> Future[Any]:
        call_id, future = next(self._call_ids), Future[Any]()
        future.set_running_or_notify_cancel()
        self._futures[call_id] = future
        self._send_thread.submit_task(partial(self._send_message, call_id, name, arguments))
        return future

    def _send_message(self, call_id: int, name: str | None, payload: object) -> None:
        try:
            self._connection.send((call_id, name, payload))
        except BaseException as error:
            self._handle_close(error)

    def _send_result(self, call_id: int, future: Future[Any]) -> None:
        if not future.cancelled():
            error = future.exception()
            result = ErrorDescription.from_error(error) if error else future.result()
            self._send_thread.submit_task(partial(self._send_message, call_id, None, result))

    def _receive_all(self) -> None:
        try:
            while True:
                self._handle_message(*self._connection.recv())
        except BaseException as error:
            self._handle_close(error)
        self._send_thread.submit_task(self._connection.close)
        self._send_thread.submit_task(self._send_thread.close)

    def _handle_message(self, call_id: int, name: str | None, payload: Any) -> None:
        if name is not None:
            self._start_call(name, payload).add_done_callback(partial(self._send_result, call_id))
        elif isinstance(payload, ErrorDescription):
            self._futures.pop(call_id).set_exception(payload.to_error())
        else:
            self._futures.pop(call_id).set_result(payload)


def pickle_with_references(value: object, get_reference: Callable[[object], object]) -> bytes:
    """Pickle `value`, replacing each part for which `get_reference` does not return None."""

    class Pickler(pickle.Pickler):
        def persistent_id(self, part: object) -> object:
            return get_reference(part)

    Pickler(stream := io.BytesIO()).dump(value)
    return stream.getvalue()


def unpickle_with_references(data: bytes, resolve_reference: Callable[[Any], object]) -> Any:
    class Unpickler(pickle.Unpickler):
        def persistent_load(self, reference: Any) -> object:
            return resolve_reference(reference)

    return Unpickler(io.BytesIO(data)).load()
