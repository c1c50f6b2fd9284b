"""Encodes a decoded row for another worker or run, with its exact types and without pickle."""

from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from zoneinfo import ZoneInfo

import msgspec
import numpy as np

_SCALAR_TYPES = frozenset((str, int, float, bool, bytes, type(None)))


def encode_value(value: Any) -> bytes | None:
    """Return MessagePack for `decode_value`, or None if that would not restore `value` exactly."""
    try:
        return msgspec.msgpack.encode(_replace_extended_types(value))
    except (TypeError, OverflowError, UnicodeError, RecursionError):
        return None


def decode_value(data: bytes) -> Any:
    return _DECODER.decode(data)


def _describe_array(array: Any) -> list[Any]:
    if array.ndim == 1 and (names := array.dtype.names):  # Tokens with further fields.
        return [array.flags.writeable, {name: array[name] for name in names}]
    if array.ndim != 1 or array.dtype.kind not in "biuf":
        raise TypeError(f"an array of dtype {array.dtype} and shape {array.shape} has no encoding")
    stored = array
    if array.dtype.kind == "i" and array.itemsize > 2 and not (array >> 16).any():
        stored = array.astype("<u2")  # Most token IDs.
    return [array.flags.writeable, stored.tobytes(), stored.dtype.str, array.dtype.str]


def _create_array(is_writeable: bool, data: Any, stored_dtype: str = "", dtype: str = "") -> Any:
    if isinstance(data, dict):
        fields = [(name, values.dtype) for name, values in data.items()]
        array = np.rec.fromarrays(list(data.values()), fields).view(fields, np.ndarray)
    else:
        array = np.frombuffer(data, stored_dtype).astype(dtype)
    array.flags.writeable = is_writeable
    return array


def _describe_time(value: datetime | time) -> list[Any]:
    zone = value.tzinfo
    if not (zone is None or zone is UTC or (type(zone) is ZoneInfo and zone.key)):
        raise TypeError(f"the time zone {zone!r} has no encoding")
    return [value.replace(tzinfo=None).isoformat(), value.fold, zone and getattr(zone, "key", "")]


def _create_time(text: str, fold: int, zone_key: str | None) -> datetime | time:
    zone = None if zone_key is None else ZoneInfo(zone_key) if zone_key else UTC
    value = datetime.fromisoformat(text) if "T" in text else time.fromisoformat(text)
    return value.replace(tzinfo=zone, fold=fold)


# By extension code: the type, a function that lists a value's fields, and its inverse.
_EXTENSIONS: list[tuple[type, Callable[[Any], list[Any]], Callable[..., Any]]] = [
    (np.ndarray, _describe_array, _create_array),
    (tuple, list, lambda *items: items),
    (Decimal, lambda value: [str(value)], Decimal),
    (date, lambda value: [value.toordinal()], date.fromordinal),
    (timedelta, lambda value: [value.days, value.seconds, value.microseconds], timedelta),
    (datetime, _describe_time, _create_time),
    (time, _describe_time, _create_time),
]
_EXTENSION_CODES = {extension[0]: code for code, extension in enumerate(_EXTENSIONS)}


def _replace_extended_types(value: Any) -> Any:
    """msgspec would encode these types, and subclasses, as values of other types."""
    value_type = type(value)
    if value_type in _SCALAR_TYPES:
        return value
    if value_type is list:
        is_flat = _SCALAR_TYPES.issuperset(map(type, value))
        return value if is_flat else list(map(_replace_extended_types, value))
    if value_type is dict and _SCALAR_TYPES.issuperset(map(type, value)):
        return {key: _replace_extended_types(item) for key, item in value.items()}
    if (code := _EXTENSION_CODES.get(value_type)) is None:
        raise TypeError(f"a value of type {value_type.__name__} has no encoding")
    fields = _replace_extended_types(_EXTENSIONS[code][1](value))
    return msgspec.msgpack.Ext(code, msgspec.msgpack.encode(fields))


def _decode_extension(code: int, data: memoryview) -> Any:
    return _EXTENSIONS[code][2](*decode_value(bytes(data)))


_DECODER = msgspec.msgpack.Decoder(ext_hook=_decode_extension)
