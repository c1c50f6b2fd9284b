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

import msgspec
from msgspec.structs import replace

from exactstream.ipc.rpc import Link
from exactstream.order.splits import Ranges
from exactstream.order.state import JobState
from exactstream.storage import StorageOptions, Store, open_store
from exactstream.threads import DaemonThreadPool

_STORE_REFERENCE = "store"


class _Reference:
    """Stands for the store or a function in a pickle."""


def _load_state(state: JobState, tables: bytes) -> JobState:
    return replace(state, split_tables=msgspec.msgpack.decode(tables, type=list[list[Ranges]]))


def _pickle(value: object, create_reference: Callable[[object], object]) -> bytes:
    """Replace each part for which `create_reference` does not return None."""

    class Pickler(pickle.Pickler):
        # Unlike `persistent_id`, it is not called for each of a state's millions of integers.
        def reducer_override(self, part: object) -> Any:
            if part is _load_state:
                return NotImplemented
            if type(part) is JobState and part.split_tables:  # Pickle is 17 times slower.
                tables = msgspec.msgpack.encode(part.split_tables)
                return _load_state, (replace(part, split_tables=[]), tables)
            reference = create_reference(part)
            return NotImplemented if reference is None else (_Reference, (reference,))

    Pickler(stream := io.BytesIO()).dump(value)
    return stream.getvalue()


def _unpickle(data: bytes, resolve_reference: Callable[[object], object]) -> Any:
    class Unpickler(pickle.Unpickler):
        def find_class(self, module_name: str, name: str) -> Any:
            value = super().find_class(module_name, name)
            return resolve_reference if value is _Reference else value

    return Unpickler(io.BytesIO(data)).load()


class LogSender:
    """The base of the worker's service for the child. Blocking calls run in `thread_pool`."""

    def __init__(self, store: Store | None) -> None:
        self.thread_pool = DaemonThreadPool(None, "coordinator")
        self._store = store
        self._functions: dict[int, Callable[..., object]] = {}

    def pickle_value(self, value: object) -> bytes:
        return _pickle(value, self._create_reference)

    def call_function(self, reference: int, pickled_arguments: bytes) -> Future[bytes]:
        function, arguments = (
            self._functions[reference],
            _unpickle(pickled_arguments, lambda _: self._store),
        )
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
        def resolve_reference(reference: object) -> object:
            is_store = reference == _STORE_REFERENCE
            return self.store if is_store else partial(self._call_parent, reference)

        return _unpickle(data, resolve_reference)

    def _call_parent(self, reference: object, *arguments: object) -> Any:
        data = _pickle(arguments, lambda part: _STORE_REFERENCE if part is self.store else None)
        call = self._link.start_call("call_function", reference, data)
        return self.unpickle_value(call.result())
