"""Finds the parts of a transform's result that no later call can reach.

As in the garbage collector, an object is referenced from outside a graph if its reference count
differs from its number of incoming edges. A missed edge only makes an object count as shared.
"""

import gc
import io
import sys
import threading
from collections import Counter
from collections.abc import Iterable
from functools import cached_property
from itertools import chain
from types import FunctionType, GeneratorType, ModuleType
from typing import Any

import numpy as np

from exactstream.formats.images import has_decoded_images

IMMUTABLE_TYPES = frozenset(
    {type(None), object, bool, int, float, complex, str, bytes, *np.sctypeDict.values()} - {np.void}
)
_CONTAINER_TYPES = {dict, list, tuple, set, frozenset}
_IDENTITY_HASH: object = object.__hash__
_LOCK_TYPES = {
    type(threading.Lock()),
    type(threading.RLock()),
    threading.Condition,
    threading.Event,
}


def is_flat(container: Any) -> bool:
    values = dict.values(container) if isinstance(container, dict) else container
    return IMMUTABLE_TYPES.issuperset(map(type, values))


def get_attributes(value: object) -> dict[str, Any] | None:
    """Return the `__dict__` of an instance, without calling its `__getattr__`."""
    if type(value) in _CONTAINER_TYPES:
        return None
    try:
        attributes = object.__getattribute__(value, "__dict__")
    except AttributeError:
        return None
    return attributes if isinstance(attributes, dict) else None


def is_resource(value: Any) -> bool:
    """Return whether a copy would not work, as for an open file or a future, or is no data."""
    is_code = callable(value) or issubclass(type(value), ModuleType)
    return is_code or _has_finalizer(value) or _has_lock(value)


def has_only_finalizer(value: Any) -> bool:
    """Return whether `value` is a resource only because of its `__del__`."""
    return _has_finalizer(value) and not callable(value) and not _has_lock(value)


def _has_finalizer(value: Any) -> bool:
    return hasattr(type(value), "__del__") and type(value) not in (io.BytesIO, io.StringIO)


def _has_lock(value: Any) -> bool:
    return not _LOCK_TYPES.isdisjoint(map(type, (get_attributes(value) or {}).values()))


def _may_share_memory(value: Any) -> bool:
    """Return whether `value` can be a view of native memory, which no reference count shows."""
    if hasattr(type(value), "__array__") or hasattr(type(value), "__array_interface__"):
        return True
    try:
        memoryview(value)
    except (TypeError, ValueError, BufferError):
        return all(referent is type(value) for referent in gc.get_referents(value))
    return True


def _list_mutable_values(values: Iterable[Any]) -> list[Any]:
    if is_flat(values):
        return []
    return [v for v in values if type(v) not in IMMUTABLE_TYPES and not issubclass(type(v), type)]


def _list_direct_referents(value: object) -> list[Any]:
    """Return what a callable refers to: a bound method or a graph's view refers to its owner."""
    attributes, referents = get_attributes(value), gc.get_referents(value)
    return referents + gc.get_referents(*(part for part in referents if part is attributes))


class ResultReferences:
    """The object graph of one result.

    Args:
        holder: A list with the caller's only reference to the result.
        row: The transform's argument. It is passed to no other call, so it is private.

    Attributes:
        key_ids: The IDs of the dict keys and set members that are hashed by identity.
    """

    def __init__(self, holder: list[Any], row: object) -> None:
        self.key_ids: set[int] = set()
        self._values: dict[int, Any] = {0: object()}  # The first has no reference but this one.
        self._edges: dict[int, list[int]] = {}
        self._opaque_ids: set[int] = set()  # Of resources, and of possible views of native memory.
        self._add_values(holder)
        if has_decoded_images():  # The row's images stay private, which spares their copies.
            self._add_values(row)
        base_count, *reference_counts = map(sys.getrefcount, self._values.values())
        del self._values[0]
        edge_counts = Counter(chain.from_iterable(self._edges.values()))
        shared_ids = [
            value_id
            for value_id, count in zip(self._values, reference_counts, strict=True)
            if count != base_count + edge_counts[value_id] and value_id not in (id(holder), id(row))
        ]
        self._shared_edges: dict[int, list[int]] = {}
        while shared_ids:  # This leaves the edges of the values that are not shared.
            if (value_id := shared_ids.pop()) in self._edges:
                self._shared_edges[value_id] = self._edges.pop(value_id)
                shared_ids += self._shared_edges[value_id]

    def is_shared(self, value: object) -> bool:
        """Return whether an object outside the result may refer to `value`."""
        return id(value) not in self._edges

    def is_private(self, value: object) -> bool:
        """Return whether only the result refers to `value` and to the memory that it holds."""
        if self.is_shared(value) or id(value) in self._opaque_ids:
            return False
        if type(value) is np.ndarray:
            return value.flags.owndata or self.is_private(value.base)
        return (attributes := get_attributes(value)) is None or not self.is_shared(attributes)

    def is_only_entry(self, value: object) -> bool:
        """Return whether `value` is shared, and the result reaches its parts only through it."""
        return id(value) in self._only_entry_ids

    @cached_property
    def _only_entry_ids(self) -> set[int]:
        entry_ids = self._shared_edges.keys() & chain.from_iterable(self._edges.values())
        owners = {entry_id: entry_id for entry_id in entry_ids}
        overlapping_ids: set[int] = set()
        for entry_id in entry_ids:
            pending = [entry_id]
            while pending:
                for part_id in self._shared_edges.get(pending.pop(), ()):
                    if part_id not in owners:
                        owners[part_id] = entry_id
                        pending.append(part_id)
                    elif owners[part_id] != entry_id:
                        overlapping_ids.update((entry_id, owners[part_id]))
        return entry_ids - overlapping_ids

    def _add_values(self, root: object) -> None:
        pending = [root]
        while pending:
            value: Any = pending.pop()
            if id(value) in self._values:
                continue
            if type(value) in _CONTAINER_TYPES or not (
                is_resource(value) or _may_share_memory(value)
            ):
                pending += (referents := _list_mutable_values(gc.get_referents(value)))
                self._add_keys(value)
            elif type(value) is GeneratorType:
                pending += (referents := _list_mutable_values(gc.get_referents(value)))
                functions = (part for part in referents if type(part) is FunctionType)
                pending += (function.__closure__ for function in functions if function.__closure__)
            elif type(value) is np.ndarray and not value.dtype.hasobject:
                pending += (referents := [value.base] if type(value.base) is np.ndarray else [])
                if not referents and not value.flags.owndata:
                    self._opaque_ids.add(id(value))
            else:
                self._opaque_ids.add(id(value))
                referents = _list_direct_referents(value) if callable(value) else []
                pending += filter(callable, _list_mutable_values(referents))
            self._values[id(value)], self._edges[id(value)] = value, list(map(id, referents))

    def _add_keys(self, value: Any) -> None:
        if issubclass(type(value), dict | set | frozenset):
            keys = _list_mutable_values(dict.keys(value) if isinstance(value, dict) else value)
            self.key_ids.update(id(key) for key in keys if type(key).__hash__ is _IDENTITY_HASH)
