"""Encodes an item for another worker. Decoding imports no module and calls no code of the user.

A value keeps its exact types, and its shared objects stay shared, as with pickle. The result is
MessagePack in which an array that stands for an object starts with a tag.
"""

import dataclasses
import datetime
import decimal
import sys
import uuid
from collections import OrderedDict
from collections.abc import Callable
from itertools import chain
from typing import Any

import msgspec
import numpy as np

from exactstream.order.packing.sequences import PackedFragment, PackedSequence

_SCALAR_TYPES = frozenset({type(None), bool, int, float, str, bytes})
_COLLECTION_TYPES: dict[str, Any] = {t.__name__: t for t in (list, tuple, set, frozenset)}
_MAPPING_TYPES: dict[str, Any] = {t.__name__: t for t in (dict, OrderedDict)}
_TIME_TYPES: dict[str, Any] = {
    t.__name__: t for t in (datetime.datetime, datetime.date, datetime.time)
}
_SEQUENCE_FIELDS = PackedSequence.__match_args__
_NUMPY_KINDS = "biufcmMSU"


class UnencodableError(Exception):
    """The item has a value that only pickle could send."""


def encode_item(item: Any) -> bytes:
    """Raises `UnencodableError`."""
    try:
        return msgspec.msgpack.encode(_Converter().convert_value(item))
    except (OverflowError, UnicodeError, RecursionError, msgspec.EncodeError) as error:
        raise UnencodableError(repr(error)) from error


def decode_item(data: bytes | memoryview) -> Any:
    """Raises `UnencodableError` if this process lacks a class of the item."""
    objects: list[Any] = []

    def restore_value(value: Any) -> Any:
        if type(value) is not list:
            return value
        tag, *arguments = value
        if tag == "reference":
            return objects[arguments[0]]
        if tag in _CONTAINER_RESTORERS:
            arguments[-1] = list(map(restore_value, arguments[-1]))
        objects.append((_CONTAINER_RESTORERS.get(tag) or _LEAF_RESTORERS[tag])(*arguments))
        return objects[-1]

    return restore_value(msgspec.msgpack.decode(data))


class _Converter:
    """Numbers the objects in the order of their completion, so that shared ones stay shared."""

    def __init__(self) -> None:
        self._objects: dict[int, tuple[int, Any]] = {}  # By `id`, which the reference keeps unique.

    def convert_value(self, value: Any) -> Any:
        if type(value) in _SCALAR_TYPES:
            return value
        if known := self._objects.get(id(value)):
            return ("reference", known[0])
        if not (result := _describe_leaf(value)):
            *header, parts = _describe_container(value)
            result = (*header, list(map(self.convert_value, parts)))
        self._objects[id(value)] = (len(self._objects), value)
        return result


def _describe_leaf(value: Any) -> tuple[Any, ...] | None:
    """Return the tag and the data of a value that holds no other object."""
    value_type, torch = type(value), sys.modules.get("torch")
    name = value_type.__name__
    if value_type is np.ndarray and value.dtype.kind in _NUMPY_KINDS and value.dtype.itemsize:
        order = "F" if np.isfortran(value) else "C"
        return ("array", value.dtype.str, value.shape, order, value.tobytes(order))
    if _COLLECTION_TYPES.get(name) is value_type and _SCALAR_TYPES.issuperset(map(type, value)):
        return ("scalars", name, list(value))
    if isinstance(value, np.generic) and value.dtype.kind in "biufcmM":
        return ("array scalar", value.dtype.str, value.tobytes())
    if torch and value_type is torch.Tensor and _is_plain_tensor(value, torch):
        copy = torch.empty(value.numel(), dtype=value.dtype).copy_(value.reshape(-1))
        data = copy.view(torch.uint8).numpy().tobytes() if value.numel() else b""
        return ("tensor", str(value.dtype).removeprefix("torch."), tuple(value.shape), data)
    if value_type is bytearray:
        return ("bytearray", bytes(value))
    if value_type in (decimal.Decimal, uuid.UUID):
        return (name, str(value))
    if value_type is datetime.timedelta:
        return ("timedelta", value.days, value.seconds, value.microseconds)
    if _TIME_TYPES.get(name) is value_type and not getattr(value, "fold", 0):
        time_zone = getattr(value, "tzinfo", None)
        if time_zone is None or time_zone is datetime.UTC:
            return ("time", name, value.isoformat())
    return None


def _describe_container(value: Any) -> tuple[Any, ...]:
    """Return the tag, its arguments, and last the objects inside `value`."""
    value_type = type(value)
    name = value_type.__name__
    if _COLLECTION_TYPES.get(name) is value_type:
        return ("collection", name, value)
    if _MAPPING_TYPES.get(name) is value_type and not getattr(value, "__dict__", None):
        return ("mapping", name, chain.from_iterable(value.items()))
    if value_type.__module__ == PackedSequence.__module__ and isinstance(value, PackedSequence):
        fields = (getattr(value, field) for field in _SEQUENCE_FIELDS)
        return ("sequence", value_type is PackedFragment, fields)
    class_name = (value_type.__module__, value_type.__qualname__)
    if _find_record_class(*class_name) is value_type:
        if isinstance(value, tuple):
            return ("named tuple", *class_name, value)
        return ("dataclass", *class_name, [object.__getstate__(value)])
    raise UnencodableError(f"a value has the type {'.'.join(class_name)}")


def _is_plain_tensor(tensor: Any, torch: Any) -> bool:
    is_special = tensor.requires_grad or tensor.is_quantized or tensor.is_nested or vars(tensor)
    return bool(tensor.is_cpu and tensor.layout is torch.strided and not is_special)


def _find_record_class(module_name: str, qualified_name: str) -> Any:
    """Return a named tuple or a dataclass of an imported module, if fields are all its state."""
    value: Any = sys.modules.get(module_name)
    for name in qualified_name.split("."):
        value = getattr(value, "__dict__", {}).get(name)
    if not isinstance(value, type) or hasattr(value, "__del__"):
        return None
    if issubclass(value, tuple):
        return value if hasattr(value, "_fields") and not value.__dictoffset__ else None
    is_plain = value.__new__ is object.__new__ and value.__reduce__ is object.__reduce__
    return value if is_plain and dataclasses.is_dataclass(value) else None


def _restore_array(dtype_name: str, shape: list[int], order: Any, data: bytes) -> Any:
    array = np.frombuffer(bytearray(data), dtype_name)  # It refuses object arrays.
    return array.reshape(shape, order=order)


def _restore_tensor(dtype_name: str, shape: list[int], data: bytes) -> Any:
    if not (torch := sys.modules.get("torch")):
        raise UnencodableError("a value is a tensor, and this worker has not imported torch")
    dtype = getattr(torch, dtype_name)
    if not data:
        return torch.empty(shape, dtype=dtype)
    return torch.frombuffer(bytearray(data), dtype=dtype).reshape(shape).clone()


def _get_record_class(module_name: str, qualified_name: str) -> Any:
    if not (record_class := _find_record_class(module_name, qualified_name)):
        raise UnencodableError(f"this worker has not imported {module_name}.{qualified_name}")
    return record_class


def _restore_dataclass(module_name: str, qualified_name: str, states: list[Any]) -> Any:
    instance = object.__new__(_get_record_class(module_name, qualified_name))
    attributes, slot_values = states[0] if isinstance(states[0], tuple) else (states[0], {})
    if attributes:
        vars(instance).update(attributes)
    for name, value in slot_values.items():
        object.__setattr__(instance, name, value)
    return instance


_LEAF_RESTORERS: dict[str, Callable[..., Any]] = {
    "array": _restore_array,
    "scalars": lambda name, values: _COLLECTION_TYPES[name](values),
    "array scalar": lambda dtype_name, data: np.frombuffer(data, dtype_name)[0],
    "tensor": _restore_tensor,
    "bytearray": bytearray,
    "Decimal": decimal.Decimal,
    "UUID": uuid.UUID,
    "timedelta": datetime.timedelta,
    "time": lambda name, text: _TIME_TYPES[name].fromisoformat(text),
}
_CONTAINER_RESTORERS: dict[str, Callable[..., Any]] = {
    "collection": lambda name, values: _COLLECTION_TYPES[name](values),
    "mapping": lambda name, values: _MAPPING_TYPES[name](
        zip(values[::2], values[1::2], strict=True)
    ),
    "sequence": lambda is_fragment, fields: (PackedFragment if is_fragment else PackedSequence)(
        *fields
    ),
    "named tuple": lambda module_name, name, values: tuple.__new__(
        _get_record_class(module_name, name), values
    ),
    "dataclass": _restore_dataclass,
}
