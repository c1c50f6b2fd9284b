"""Encodes decoded values as MessagePack, with their exact types and without pickle.

Shuffled copies store this encoding, so an extension code must never change its meaning.
"""

from collections.abc import Callable
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from functools import cache, partial
from importlib import import_module
from typing import Any, NoReturn

import msgspec
import numpy as np

from exactstream.formats.base import Buffer

_SCALAR_TYPES = frozenset((str, int, float, bool, bytes, type(None)))
_ARRAY_CODE, _ERROR_CODE = 0, 1
_ARRAY_TRAILER_BYTES = 5
_ERROR_TYPES = {error.__name__: error for error in (OverflowError, UnicodeDecodeError)}


def encode_value(value: Any) -> bytes:
    """Return MessagePack that decodes to `value`. An exception in `value` is raised by decoding.

    Raises:
        TypeError: Decoding would not restore `value` exactly.
    """
    try:
        return msgspec.msgpack.encode(_replace_extended_types(value))
    except (OverflowError, UnicodeError, RecursionError) as error:
        raise TypeError(f"the value has no encoding: {error}") from None


def create_value_decoder(
    value_type: Any = Any, arrays_as_lists: bool = False
) -> Callable[[Buffer], Any]:
    """Return the inverse of `encode_value`. Its results hold no reference to its input."""
    decode_extension = partial(_decode_extension, arrays_as_lists)
    return msgspec.msgpack.Decoder(value_type, ext_hook=decode_extension).decode


def _encode_array(array: Any) -> bytes:
    """Return the elements, their stored dtype, the array's dtype, and its `writeable` flag."""
    if array.ndim != 1 or array.dtype.kind not in "biuf" or not array.dtype.isnative:
        raise TypeError(f"an array of dtype {array.dtype} and shape {array.shape} has no encoding")
    stored = array
    if array.dtype.kind in "iu" and (all_bits := np.bitwise_or.reduce(array)) >= 0:
        stored = array.astype(np.min_scalar_type(all_bits))  # Most token IDs fit 16 bits.
    trailer = f"{stored.dtype.str[1:]}{array.dtype.str[1:]}{array.flags.writeable:d}"
    return b"".join((stored.tobytes(), trailer.encode()))


@cache
def _parse_array_trailer(trailer: bytes) -> tuple[np.dtype[Any], np.dtype[Any], bool]:
    text = trailer.decode()
    return np.dtype(f"<{text[:2]}"), np.dtype(text[2:4]), text[4] == "1"


def _describe_error(error: Exception) -> list[Any]:
    if isinstance(error, UnicodeDecodeError):  # `args` lacks a later change of `reason`.
        fields = [error.encoding, error.object, error.start, error.end, error.reason]
        return [type(error).__name__, *fields]
    return [type(error).__name__, str(error)]


def _raise_error(type_name: str, *arguments: Any) -> NoReturn:
    if type_name == "ArrowInvalid":
        raise import_module("pyarrow").ArrowInvalid(*arguments)
    raise _ERROR_TYPES.get(type_name, ValueError)(*arguments)


def _describe_time(value: datetime | time) -> list[Any]:
    """Any UTC object decodes as `datetime.UTC`. pyarrow 24 returns pytz's if that is installed."""
    if value.fold or (value.tzinfo and value.tzinfo.utcoffset(None) != timedelta(0)):
        raise TypeError(f"{value!r} has no encoding")
    return [value.isoformat()]


# By extension code: the type's full name, a function that lists a value's fields, and its inverse.
_EXTENSIONS: dict[int, tuple[str, Callable[[Any], list[Any]], Callable[..., Any]]] = {
    _ERROR_CODE: ("builtins.Exception", _describe_error, _raise_error),
    2: ("builtins.tuple", list, lambda *items: items),
    3: ("decimal.Decimal", lambda value: [str(value)], Decimal),
    4: ("datetime.date", lambda value: [value.toordinal()], date.fromordinal),
    5: ("datetime.timedelta", lambda span: [span.days, span.seconds, span.microseconds], timedelta),
    6: ("datetime.datetime", _describe_time, datetime.fromisoformat),
    7: ("datetime.time", _describe_time, time.fromisoformat),
    8: ("pyarrow.MonthDayNano", list, lambda *items: import_module("pyarrow").MonthDayNano(items)),
}


@cache
def _get_extension_code(value_type: type) -> int:
    if issubclass(value_type, Exception):
        return _ERROR_CODE
    for code, (full_name, _, _) in _EXTENSIONS.items():
        module_name, name = full_name.split(".")
        if name == value_type.__name__ and getattr(import_module(module_name), name) is value_type:
            return code
    raise TypeError(f"a value of type {value_type.__name__} has no encoding")


def _replace_extended_types(value: Any) -> Any:
    """msgspec would encode these types, and subclasses, as values of other types."""
    value_type: type = type(value)
    if value_type in _SCALAR_TYPES:
        return value
    if value_type is list:
        is_flat = _SCALAR_TYPES.issuperset(map(type, value))
        return value if is_flat else list(map(_replace_extended_types, value))
    if value_type is dict and _SCALAR_TYPES.issuperset(map(type, value)):
        return {key: _replace_extended_types(item) for key, item in value.items()}
    if value_type is np.ndarray:
        return msgspec.msgpack.Ext(_ARRAY_CODE, _encode_array(value))
    code = _get_extension_code(value_type)
    return msgspec.msgpack.Ext(code, encode_value(_EXTENSIONS[code][1](value)))


def _decode_extension(arrays_as_lists: bool, code: int, data: memoryview) -> Any:
    if code != _ARRAY_CODE:
        return _EXTENSIONS[code][2](*decode_value(data))
    stored_dtype, dtype, is_writeable = _parse_array_trailer(data[-_ARRAY_TRAILER_BYTES:].tobytes())
    array = np.frombuffer(data[:-_ARRAY_TRAILER_BYTES], stored_dtype)
    if arrays_as_lists:
        return array.tolist()
    array = array.astype(dtype)
    if not is_writeable:
        array.flags.writeable = False
    return array


decode_value = create_value_decoder()
