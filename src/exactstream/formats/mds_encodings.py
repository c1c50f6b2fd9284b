"""Decodes the values of MDS columns into the types that MosaicML Streaming returns.

The exception is `pkl`, whose values stay bytes: unpickling would run code from the data.
"""

import struct
from collections.abc import Callable
from decimal import Decimal
from functools import cache, partial
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from exactstream.formats.images import import_pillow, open_image
from exactstream.formats.json_rows import decode_line

DecodeValue = Callable[[bytes], Any]

# A dtype's code is its width in bits, plus 1 if it is signed or 2 if it is a float.
_DTYPES = {
    bit_count + kind_index: np.dtype(f"{kind}{bit_count}")
    for kind_index, kind in enumerate(("uint", "int", "float"))
    for bit_count in (8, 16, 32, 64)
    if (kind, bit_count) != ("float", 8)
}
_DTYPES_BY_NAME = {dtype.name: dtype for dtype in _DTYPES.values()}


@cache
def find_value_decoder(encoding: str) -> DecodeValue | None:
    """Return the function that decodes a value, or None if `encoding` is unknown."""
    name, _, parameters = encoding.partition(":")
    if name != "ndarray":
        return _DECODERS.get(encoding)
    dtype_name, _, shape_text = parameters.partition(":")
    try:
        shape = tuple(map(int, shape_text.split(","))) if shape_text else None
        return partial(_decode_array, _DTYPES_BY_NAME[dtype_name] if dtype_name else None, shape)
    except (KeyError, ValueError):
        return None


def _decode_array(dtype: Any, shape: tuple[int, ...] | None, data: bytes) -> Any:
    """The value starts with whichever of `dtype` and `shape` the column does not specify."""
    offset = 0
    if dtype is None:
        dtype, offset = _DTYPES[data[0]], 1
    if shape is None:
        dimension_count, size_code = divmod(data[offset], 4)
        shape = struct.unpack_from(f"<{dimension_count}{'BHIQ'[size_code]}", data, offset + 1)
        offset += 1 + (dimension_count << size_code)
    return np.frombuffer(data, dtype, -1, offset).reshape(shape)


def _decode_scalar(dtype: Any, data: bytes) -> Any:
    return np.frombuffer(data, dtype)[0]


def _decode_json(data: bytes) -> Any:
    """Apply the nesting and size limits of JSON Lines, so that a row always fails alike."""
    (value,) = decode_line(b'{"":%b}' % data).values()
    return value


def _decode_raw_image(data: bytes) -> Any:
    width, height, mode_size = struct.unpack_from("<3I", data)
    mode, pixels = data[12 : 12 + mode_size].decode(), data[12 + mode_size :]
    if width * height > 8 * len(pixels):
        raise ValueError(f"{len(pixels)} bytes cannot hold an image of {width} x {height} pixels")
    return import_pillow().frombytes(mode, (width, height), pixels)


def _decode_list(decode_item: DecodeValue, count_offset: int, data: bytes) -> list[Any]:
    (count,) = struct.unpack_from("<I", data, count_offset)
    sizes = struct.unpack_from(f"<{count}I", data, count_offset + 4)
    offsets = accumulate(sizes, initial=count_offset + 4 + 4 * count)
    return [decode_item(data[start:stop]) for start, stop in pairwise(offsets)]


_DECODERS: dict[str, DecodeValue] = {
    "bytes": bytes,
    "pkl": bytes,
    "str": bytes.decode,
    "int": lambda data: int.from_bytes(data, "little", signed=True),
    "str_int": int,
    "str_float": float,
    "str_decimal": lambda data: Decimal(data.decode()),
    "json": _decode_json,
    "pil": _decode_raw_image,
    "jpeg": open_image,
    "png": open_image,
    "list[pil]": partial(_decode_list, _decode_raw_image, 4),
    "list[jpeg]": partial(_decode_list, open_image, 4),
    "list[png]": partial(_decode_list, open_image, 4),
    "jpeg_array": partial(_decode_list, open_image, 0),
    "jpegarray": partial(_decode_list, open_image, 0),
    **{name: partial(_decode_scalar, dtype) for name, dtype in _DTYPES_BY_NAME.items()},
}
