"""Moves a commit log's writer from a worker to its coordinator process.

The child gets its own store. Functions in the log, which need the worker's indexes, stay in the
worker, and the child calls them there.
"""

import io
import pickle
from collections.abc import Callable
from concurrent.futures import Future
from functools import cached_property, partial
from types import FunctionType, MethodType
from typing import Any

from exactstream.ipc.rpc import Link
from exactstream.storage import StorageOptions, Store, open_store
from exactstream.threads import DaemonThreadPool

_STORE_REFERENCE = "store"


class LogSender:
    """The base of the worker's service for the child. Blocking calls run in `thread_pool`."""

    def __init__(self, store: Store | None) -> None:
        self.thread_pool = DaemonThreadPool(None, "coordinator")
        self._store = store
        self._functions: dict[int, Callable[..., object]] = {}

    def pickle_value(self, value: object) -> bytes:
        create_reference = self._create_reference

        class Pickler(pickle.Pickler):
            def persistent_id(self, part: object) -> object:
                return create_reference(part)

        Pickler(stream := io.BytesIO()).dump(value)
        return stream.getvalue()

    def call_function(self, reference: int, *arguments: object) -> Future[bytes]:
        function = self._functions[reference]
        return self.thread_pool.submit_task(lambda: self.pickle_value(function(*arguments)))

    def _create_reference(self, part: object) -> object:
        if isinstance(part, partial | MethodType) or (
            isinstance(part, FunctionType) and part.__module__.startswith("exactstream.")
        ):
            self._functions[id(part)] = part
            return id(part)
        return _STORE_REFERENCE if part is self._store else None


class LogReceiver:
    """The base of the child's proxy for the log."""

    def __init__(self, link: Link, location: str, options: StorageOptions | None) -> None:
        self._link = link
        self._open_store = partial(open_store, location, options)

    @cached_property
    def store(self) -> Store:
        return self._open_store()

    def unpickle_value(self, data: bytes) -> Any:
        store, call_parent = self.store, self._call_parent

        class Unpickler(pickle.Unpickler):
            def persistent_load(self, reference: object) -> object:
                return store if reference == _STORE_REFERENCE else partial(call_parent, reference)

        return Unpickler(io.BytesIO(data)).load()

    def _call_parent(self, reference: object, *arguments: object) -> Any:
        call = self._link.start_call("call_function", reference, *arguments)
        return self.unpickle_value(call.result())
