"""Copies a transform's result, because its next call can overwrite the same buffer."""

import copy
import io
import sys
import threading
from contextlib import suppress
from types import MemberDescriptorType
from typing import Any

import numpy as np

from exactstream.formats.images import is_image_file
from exactstream.memory_errors import find_memory_phrase

_IMMUTABLE_TYPES = frozenset(
    {type(None), object, bool, int, float, complex, str, bytes, *np.sctypeDict.values()} - {np.void}
)
_LOCK_TYPES = {
    type(threading.Lock()),
    type(threading.RLock()),
    threading.Condition,
    threading.Event,
}


def copy_result(result: Any) -> Any:
    """Return an equal value that shares no mutable data with `result`, and decode its images.

    Unlike `copy.deepcopy`, this takes no Python call per token ID, and shares the parts that
    are not data: callables, open files, objects with a lock, and whatever cannot be copied.
    """
    if type(result) in _IMMUTABLE_TYPES:
        return result
    if type(result) in (list, dict) and _is_flat(result):
        return result.copy()
    copier = _ResultCopier()
    result = copier.copy_value(result)
    while copier.unfilled_copies:
        copier.fill_copy(*copier.unfilled_copies.pop())
    return result


def _is_flat(container: Any) -> bool:
    values = dict.values(container) if isinstance(container, dict) else container
    return _IMMUTABLE_TYPES.issuperset(map(type, values))


def _is_resource(value: Any) -> bool:
    """Return whether a copy would not work, as for an open file or a future, or is no data."""
    has_finalizer = hasattr(type(value), "__del__") and type(value) is not io.BytesIO
    attribute_types = map(type, getattr(value, "__dict__", {}).values())
    return callable(value) or has_finalizer or not _LOCK_TYPES.isdisjoint(attribute_types)


def _list_slots(value: object) -> list[Any]:
    classes = [base for base in type(value).__mro__ if "__slots__" in vars(base)]
    return [m for base in classes for m in vars(base).values() if type(m) is MemberDescriptorType]


class _ResultCopier:
    def __init__(self) -> None:
        self.unfilled_copies: list[tuple[Any, Any]] = []
        self._copies: dict[int, tuple[Any, Any]] = {}  # With the original, to keep its ID in use.

    def copy_value(self, value: Any) -> Any:
        """Return a copy that is shallow until `fill_copy`."""
        if type(value) in _IMMUTABLE_TYPES:
            return value
        if (pair := self._copies.get(id(value))) is None:
            pair = self._copies[id(value)] = (self._create_copy(value), value)
            if pair[0] is not value:
                self.unfilled_copies.append(pair)
        return pair[0]

    def fill_copy(self, result: Any, value: Any) -> None:
        if isinstance(result, dict) and not _is_flat(result):
            dict.update(result, {key: self.copy_value(item) for key, item in dict.items(result)})
        elif isinstance(result, list) and not _is_flat(result):
            list.__setitem__(result, slice(None), list(map(self.copy_value, result)))
        elif isinstance(result, np.ndarray) and result.dtype == object:
            for index, item in np.ndenumerate(value):
                result[index] = self.copy_value(item)
        if getattr(result, "__dict__", None):
            attributes, originals = vars(result), getattr(value, "__dict__", {})
            if attributes is originals:  # Its `__setstate__` has adopted the original's dict.
                object.__setattr__(result, "__dict__", attributes := attributes.copy())
            for name, item in (originals | attributes).items():
                attributes[name] = self.copy_value(item)
        for slot in _list_slots(result):
            with suppress(AttributeError):  # The slot is unassigned.
                slot.__set__(result, self.copy_value(slot.__get__(result)))

    def _create_copy(self, value: Any) -> Any:
        if is_image_file(value):
            value.load()  # Invalid pixels fail the row here, and not the training loop.
            return value
        value_type = type(value)
        try:
            if value_type is tuple or (isinstance(value, tuple) and hasattr(value, "_fields")):
                items = value if _is_flat(value) else map(self.copy_value, value)
                return tuple.__new__(value_type, items)
            if value_type is memoryview:
                return np.array(value).data
            if issubclass(value_type, getattr(sys.modules.get("torch"), "Tensor", ())):
                return value.clone()
            if _is_resource(value):
                return value
            has_attributes = getattr(value, "__dict__", None) or _list_slots(value)
            if has_attributes or isinstance(value, dict | list | np.ndarray):
                return copy.copy(value)
            return copy.deepcopy(value)
        except Exception as error:
            if isinstance(error, MemoryError) or find_memory_phrase(str(error)):
                raise
            return value
