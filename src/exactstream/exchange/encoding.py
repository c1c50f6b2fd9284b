"""Encodes an item for another worker. Decoding imports no module and calls no code of the user.

A value keeps its exact type. The result is MessagePack in which every array starts with a tag.
"""

import dataclasses
import datetime
import decimal
import sys
import uuid
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from exactstream.order.packing import PackedFragment, PackedSequence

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
        return msgspec.msgpack.encode(_convert_value(item))
    except (OverflowError, UnicodeError, RecursionError, msgspec.EncodeError) as error:
        raise UnencodableError(repr(error)) from error


def decode_item(data: bytes | memoryview) -> Any:
    """Raises `UnencodableError` if this process lacks a class of the item."""
    return _restore_value(msgspec.msgpack.decode(data))


def _convert_value(value: Any) -> Any:
    value_type = type(value)
    if value_type in _SCALAR_TYPES:
        return value
    name = value_type.__name__
    if _COLLECTION_TYPES.get(name) is value_type:
        if _SCALAR_TYPES.issuperset(map(type, value)):
            return ("scalars", name, list(value))
        return ("collection", name, list(map(_convert_value, value)))
    if _MAPPING_TYPES.get(name) is value_type:
        return ("mapping", name, *(list(map(_convert_value, v)) for v in (value, value.values())))
    if value_type is np.ndarray and value.dtype.kind in _NUMPY_KINDS and value.dtype.itemsize:
        return ("array", value.dtype.str, value.shape, value.tobytes())
    if isinstance(value, np.generic) and value.dtype.kind in "biufcmM":
        return ("array scalar", value.dtype.str, value.tobytes())
    if value_type.__module__ == PackedSequence.__module__ and isinstance(value, PackedSequence):
        fields = (_convert_value(getattr(value, field)) for field in _SEQUENCE_FIELDS)
        return ("sequence", value_type is PackedFragment, *fields)
    return _convert_other_value(value)


def _convert_other_value(value: Any) -> Any:
    value_type, torch = type(value), sys.modules.get("torch")
    if torch and value_type is torch.Tensor and _is_plain_tensor(value, torch):
        data = value.reshape(-1).contiguous().view(torch.uint8).numpy().tobytes()
        return ("tensor", str(value.dtype).removeprefix("torch."), tuple(value.shape), data)
    if value_type is bytearray:
        return ("bytearray", bytes(value))
    if value_type in (decimal.Decimal, uuid.UUID):
        return (value_type.__name__, str(value))
    if value_type is datetime.timedelta:
        return ("timedelta", value.days, value.seconds, value.microseconds)
    if _TIME_TYPES.get(value_type.__name__) is value_type and not getattr(value, "fold", 0):
        time_zone = getattr(value, "tzinfo", None)
        if time_zone is None or time_zone is datetime.UTC:
            return ("time", value_type.__name__, value.isoformat())
    class_name = (value_type.__module__, value_type.__qualname__)
    if _find_record_class(*class_name) is value_type:
        if isinstance(value, tuple):
            return ("named tuple", *class_name, list(map(_convert_value, value)))
        return ("dataclass", *class_name, _convert_value(object.__getstate__(value)))
    raise UnencodableError(f"a value has the type {'.'.join(class_name)}")


def _is_plain_tensor(tensor: Any, torch: Any) -> bool:
    is_special = tensor.requires_grad or tensor.is_quantized or tensor.is_nested or tensor.is_conj()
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


def _restore_value(value: Any) -> Any:
    return _RESTORERS[value[0]](*value[1:]) if type(value) is list else value


def _restore_array(dtype_name: str, shape: list[int], data: bytes) -> Any:
    return np.frombuffer(bytearray(data), dtype_name).reshape(shape)  # It refuses object arrays.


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


def _restore_dataclass(module_name: str, qualified_name: str, encoded_state: Any) -> Any:
    instance = object.__new__(_get_record_class(module_name, qualified_name))
    state = _restore_value(encoded_state)
    attributes, slot_values = state if isinstance(state, tuple) else (state, {})
    if attributes:
        vars(instance).update(attributes)
    for name, value in slot_values.items():
        object.__setattr__(instance, name, value)
    return instance


_RESTORERS: dict[str, Callable[..., Any]] = {
    "scalars": lambda name, values: _COLLECTION_TYPES[name](values),
    "collection": lambda name, values: _COLLECTION_TYPES[name](map(_restore_value, values)),
    "mapping": lambda name, keys, values: _MAPPING_TYPES[name](
        zip(map(_restore_value, keys), map(_restore_value, values), strict=True)
    ),
    "array": _restore_array,
    "array scalar": lambda dtype_name, data: np.frombuffer(data, dtype_name)[0],
    "sequence": lambda is_fragment, *fields: (PackedFragment if is_fragment else PackedSequence)(
        *map(_restore_value, fields)
    ),
    "tensor": _restore_tensor,
    "bytearray": bytearray,
    "Decimal": decimal.Decimal,
    "UUID": uuid.UUID,
    "timedelta": datetime.timedelta,
    "time": lambda name, text: _TIME_TYPES[name].fromisoformat(text),
    "named tuple": lambda module_name, name, values: tuple.__new__(
        _get_record_class(module_name, name), map(_restore_value, values)
    ),
    "dataclass": _restore_dataclass,
}
