"""Copies the parts of a transform's result that its next call could overwrite."""

import builtins
import copy
import gc
import pickle
import sys
from collections import deque
from contextlib import nullcontext, suppress
from enum import Enum
from functools import partial
from operator import is_
from types import MappingProxyType, MemberDescriptorType, SimpleNamespace
from typing import Any

import numpy as np
import xxhash

from exactstream.formats.animations import keep_file_data, reduce_animation
from exactstream.formats.images import is_animation, is_image_file, is_open_image
from exactstream.memory_errors import find_memory_phrase
from exactstream.transform.result_iterators import VIEW_METHODS, copy_iterator, is_native_iterator
from exactstream.transform.result_references import (
    IMMUTABLE_TYPES,
    ResultReferences,
    get_attributes,
    has_only_finalizer,
    is_flat,
    is_resource,
)

_MIN_LARGE_VALUE_BYTES = 256 << 10
_MAX_LARGE_COPY_COUNT = 16
_FROZEN_DICT_TYPE = getattr(builtins, "frozendict", ())  # Added in Python 3.15.
_READ_ONLY_TYPES = (tuple, MappingProxyType, _FROZEN_DICT_TYPE, *VIEW_METHODS)

Copies = dict[int, Any]
"""By the ID of an original: its copy. A reference to the original would prevent its `resize`."""


def copy_result(
    holder: list[Any], row: object, large_copies: Copies, *, checks_images: bool = True
) -> Any:
    """Return a result that shares no mutable data with the transform, and decode its images.

    Objects that only the result refers to keep their identity. So do the parts that are not data:
    callables, open files, objects with a lock, and whatever cannot be copied.

    Args:
        holder: A list with the caller's only reference to the result.
        row: The transform's argument.
        large_copies: Those of earlier results. While a large value such as a cached attention mask
            is unchanged, all results share one copy of it.
        checks_images: Whether to raise for invalid pixels. Otherwise their image stays undecoded.
    """
    if type(holder[0]) in IMMUTABLE_TYPES:
        return holder[0]
    if type(holder[0]) in (list, dict) and is_flat(holder[0]):
        return holder[0].copy()
    copier = _ResultCopier(ResultReferences(holder, row), large_copies, checks_images)
    result = copier.copy_value(holder[0])
    while copier.unfilled_copies:
        copier.fill_copy(*copier.unfilled_copies.pop())
    # An exception would have left them unfilled. A container is evicted after its parts.
    large_copies.update(reversed(copier.new_large_copies.items()))
    while len(large_copies) > _MAX_LARGE_COPY_COUNT:
        del large_copies[next(iter(large_copies))]
    return result


def _is_tensor(value: object) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("torch"), "Tensor", ()))


def _copy_broadcast_array(value: Any) -> Any:
    """`copy.copy` would repeat the data, and in Fortran order."""
    if value.flags.writeable or value.flags.c_contiguous or value.dtype.hasobject:
        return value.copy()
    index = tuple(slice(None if stride else 1) for stride in value.strides)
    return np.broadcast_to(value[index].copy(), value.shape)


def _copy_tensor(value: Any) -> Any:
    """`clone` alone would make a leaf part of a graph, and a `Parameter` a plain tensor."""
    result = (value.detach() if value.is_leaf else value).clone()
    if type(result) is not type(value):
        result = result.as_subclass(type(value))
    return result.requires_grad_() if value.requires_grad else result


class _DigestPickler(pickle.Pickler):
    is_deep: bool  # Whether instances may hold other instances.

    def reducer_override(self, value: Any) -> Any:
        if value is list:
            return NotImplemented
        if _is_tensor(value) and not vars(value):
            state = [value.numpy()]
        elif type(value) in (np.ndarray, *IMMUTABLE_TYPES) and not value.dtype.hasobject:
            state = [str(value.dtype), value.shape, value.ravel().view(np.uint8).data]
            state[-1] = pickle.PickleBuffer(state[-1].toreadonly())
        elif callable(value) or isinstance(value, Enum):  # A copy refers to the same object.
            state = [id(value)]
        elif _is_plain_instance(value) and (self.is_deep or _has_flat_attributes(value)):
            state = list(vars(value).items())
        else:
            raise TypeError(f"the pickle of a {type(value).__name__} may omit some of its state")
        return list, (), None, iter([id(type(value)), *state])  # The items can form a cycle.


def _is_plain_instance(value: Any) -> bool:
    """Return whether all state of `value` is in its `__dict__`."""
    value_type: Any = type(value)
    is_plain = value_type is SimpleNamespace or value_type.__new__ is object.__new__
    return is_plain and not _list_slots(value) and bool(get_attributes(value))


def _has_flat_attributes(value: object) -> bool:
    return all(
        is_flat(item) if type(item) in (list, tuple, dict) else type(item) is np.ndarray
        for item in vars(value).values()
        if type(item) not in IMMUTABLE_TYPES
    )


def _needs_digest(value: Any, is_deep: bool) -> bool:
    if type(value) in (list, dict):
        return not is_flat(value)
    return is_deep and (type(value) is tuple or _is_plain_instance(value))


def _compute_digest(value: object, is_deep: bool) -> tuple[int, bytes]:
    """Return the size and hash of a nested value's pickle. The size is 0 if there is none."""
    parts: list[Any] = []
    pickler = _DigestPickler(SimpleNamespace(write=parts.append), protocol=5)
    pickler.is_deep = is_deep
    try:
        pickler.dump(value)
    except (AttributeError, TypeError, ValueError, RuntimeError, pickle.PicklingError):
        return 0, b""
    hasher = xxhash.xxh3_128()
    for part in parts:
        hasher.update(part)
    return sum(memoryview(part).nbytes for part in parts), hasher.digest()


def _is_large(value: Any, is_deep: bool = False) -> bool:
    """Return whether `value` is large and can be compared.

    `is_deep` also follows nested instances. That suits only a value that `is_only_entry`: with
    parent pointers, each node of a tree would pickle all of it, and would belong to another copy.
    """
    if _needs_digest(value, is_deep):
        size, _ = _compute_digest(value, is_deep)
        return size > 0 and size + sys.getsizeof(value) >= _MIN_LARGE_VALUE_BYTES
    if type(value) in (list, dict):
        return sys.getsizeof(value) >= _MIN_LARGE_VALUE_BYTES
    is_array = type(value) is np.ndarray and not value.dtype.hasobject
    is_dense = _is_tensor(value) and str(value.layout) == "torch.strided" and not value.is_nested
    return (is_array or (is_dense and not vars(value))) and value.nbytes >= _MIN_LARGE_VALUE_BYTES


def _is_unchanged(earlier: Any, value: Any, is_deep: bool) -> bool:
    """Compare a large value with its copy. `==` would confuse 0.0 with -0.0, and reject NaN."""
    if type(value) is not type(earlier):  # Another object has the original's ID.
        return False
    if _needs_digest(value, is_deep):
        return (0, b"") != _compute_digest(value, is_deep) == _compute_digest(earlier, is_deep)
    if type(value) is dict and not all(map(is_, value.values(), earlier.values())):
        return False
    if type(value) in (list, dict):
        return len(value) == len(earlier) and all(map(is_, value, earlier))
    if not _is_large(value) or (value.dtype, value.shape) != (earlier.dtype, earlier.shape):
        return False
    library = sys.modules["torch"] if _is_tensor(value) else np
    return bool((value.ravel().view(library.uint8) == earlier.ravel().view(library.uint8)).all())


def _list_slots(value: object) -> list[Any]:
    classes = [base for base in type(value).__mro__ if "__slots__" in vars(base)]
    return [m for base in classes for m in vars(base).values() if type(m) is MemberDescriptorType]


class _ResultCopier:
    def __init__(
        self, references: ResultReferences, large_copies: Copies, checks_images: bool
    ) -> None:
        self._checks_images = checks_images
        self.unfilled_copies: list[tuple[Any, Any]] = []
        self.new_large_copies: Copies = {}
        self._references = references
        self._large_copies = large_copies
        # By ID: the copy and the original, which keeps that ID in use.
        self._copies: dict[int, tuple[Any, Any]] = {}

    def copy_value(self, value: Any) -> Any:
        """Return `value` if it is private, or else a copy. `fill_copy` replaces their parts."""
        if type(value) in IMMUTABLE_TYPES:
            return value
        if (pair := self._copies.get(id(value))) is None:
            pair = self._copies[id(value)] = self._find_large_copy(value) or self._add_copy(value)
        return pair[0]

    def fill_copy(self, result: Any, value: Any) -> None:
        result_type = type(result)
        if issubclass(result_type, dict) and not is_flat(result):
            dict.update(result, {key: self.copy_value(item) for key, item in dict.items(result)})
        elif issubclass(result_type, list) and not is_flat(result):
            list.__setitem__(result, slice(None), list(map(self.copy_value, result)))
        elif issubclass(result_type, deque) and not is_flat(result):
            result.extend([self.copy_value(result.popleft()) for _ in range(len(result))])
        elif issubclass(result_type, np.ndarray) and result.dtype.hasobject:
            self._fill_array(result, value)
        elif issubclass(result_type, BaseException):
            descriptor = vars(BaseException)["args"]  # A subclass can forbid the assignment.
            descriptor.__set__(result, self.copy_value(descriptor.__get__(result)))
        elif issubclass(result_type, getattr(sys.modules.get("_elementtree"), "Element", ())):
            result[:] = list(map(self.copy_value, result))
            result.attrib = self.copy_value(result.attrib)
        if (attributes := get_attributes(result)) is not None:
            originals = get_attributes(value) or {}
            if attributes is originals and result is not value:  # `__setstate__` has adopted it.
                object.__setattr__(result, "__dict__", attributes := attributes.copy())
            if issubclass(result_type, str):  # BeautifulSoup's `__copy__` resets `parent`.
                attributes.update(originals)
            for name, item in {**originals, **attributes}.items():
                attributes[name] = self.copy_value(item)
        for slot in _list_slots(result):
            with suppress(AttributeError):  # The slot is unassigned.
                slot.__set__(result, self.copy_value(slot.__get__(result)))

    def _fill_array(self, result: Any, value: Any) -> None:
        for name in result.dtype.names or ():
            self._fill_array(result[name], value[name])
        if result.dtype == object:
            for index, item in np.ndenumerate(value):
                result[index] = self.copy_value(item)

    def _replace_arrays(self, value: object) -> None:
        """Copy the arrays of a new object with a finalizer, which a copy of it would run twice."""
        attributes = get_attributes(value) or {}
        for name, item in attributes.items():
            if type(item) in (np.ndarray, bytearray) or _is_tensor(item):
                attributes[name] = self.copy_value(item)

    def _find_large_copy(self, value: Any) -> tuple[Any, Any] | None:
        if not self._references.is_shared(value):
            return None
        if (earlier := self._large_copies.pop(id(value), None)) is not None:
            with suppress(RuntimeError):  # A tensor has no view of bytes, or the copy is modified.
                if _is_unchanged(earlier, value, self._references.is_only_entry(value)):
                    return self._large_copies.setdefault(id(value), earlier), value
        return None

    def _add_copy(self, value: Any) -> tuple[Any, Any]:
        if is_native_iterator(value):
            copy_item = partial(copy_result, row=None, large_copies=self._large_copies)
            return copy_iterator(value, self._references, copy_item), value
        is_private = self._references.is_private(value) and not isinstance(value, _READ_ONLY_TYPES)
        pair = (value if is_private else self._create_copy(value), value)
        is_copied = pair[0] is not value and self._references.is_shared(value)
        if is_copied and _is_large(value, self._references.is_only_entry(value)):
            self.new_large_copies[id(value)] = pair[0]
        if is_private or pair[0] is not value:
            # `__copy__` or `__setstate__` may have created parts that refer to the copy.
            self._copies[id(pair[0])] = (pair[0], pair[0])
            self.unfilled_copies.append(pair)
        return pair

    def _create_copy(self, value: Any) -> Any:
        if is_image_file(value):
            keep_file_data(value)
            if is_open_image(value):
                with nullcontext() if self._checks_images else suppress(Exception):
                    value.load()  # Invalid pixels fail the row here, and not the training loop.
            if not self._references.is_shared(value):
                return value
        value_type: Any = type(value)
        try:
            if value_type is tuple or (isinstance(value, tuple) and hasattr(value, "_fields")):
                items = value if is_flat(value) else map(self.copy_value, value)
                return tuple.__new__(value_type, items)
            if value_type is memoryview:
                return np.array(value).data
            if value_type is np.ndarray and 0 in value.strides:
                return _copy_broadcast_array(value)
            if _is_tensor(value):
                return _copy_tensor(value)
            if is_animation(value):
                create_copy, arguments = reduce_animation(value)
                return create_copy(*copy.deepcopy(arguments))
            if is_image_file(value):
                return copy.deepcopy(value)  # `copy.copy` would change its class.
            if value_type is MappingProxyType:
                return value_type(self.copy_value(*gc.get_referents(value)))
            if value_type in VIEW_METHODS:
                return VIEW_METHODS[value_type](self.copy_value(*gc.get_referents(value)))
            if value_type is _FROZEN_DICT_TYPE:
                return value | {key: self.copy_value(item) for key, item in value.items()}
            if has_only_finalizer(value) and not self._references.is_shared(value):
                self._replace_arrays(value)
            if issubclass(value_type, getattr(sys.modules.get("pyarrow"), "Tensor", ())):
                return value_type.from_numpy(value.to_numpy().copy(), value.dim_names or None)
            if is_resource(value) or id(value) in self._references.key_ids:
                return value
            if str(value_type.__module__).startswith("polars.") and hasattr(value, "__array__"):
                return pickle.loads(pickle.dumps(value))  # Its own copies share a wrapped array.
            has_attributes = get_attributes(value) or _list_slots(value)
            if has_attributes or isinstance(value, dict | list | deque | np.ndarray):
                return copy.copy(value)
            is_sentinel = value_type.__new__ is object.__new__  # It has no state at all.
            return value if is_sentinel else copy.deepcopy(value)
        except Exception as error:
            if isinstance(error, MemoryError) or find_memory_phrase(str(error)):
                raise
            return value
