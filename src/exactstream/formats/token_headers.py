"""The headers that writers put before a flat token array.

A few tokens can equal any short magic number, so each header is recognized by more than that.
"""

from __future__ import annotations

import re
import struct
from collections.abc import Callable
from posixpath import dirname, join
from tokenize import TokenError
from typing import Any, TypeAlias

import numpy as np
from numpy.lib import format as npy_format

from exactstream.errors import DataError
from exactstream.formats.base import DamagedFileError, FileScan
from exactstream.formats.megatron import DTYPES_BY_CODE

ArrayHeader: TypeAlias = "tuple[np.dtype[Any], tuple[int, ...]]"
"""An array's dtype and shape."""

HEAD_BYTES = 64 << 10

_NUMPY_MARKERS = (npy_format.MAGIC_PREFIX, b"'descr'", b"'fortran_order'")
# 256 int32 values: a date as the magic number, a version, the token count, and zeros.
_LLM_C_HEADER = struct.Struct("<3I1012x")
_LLM_C_DTYPES = {(20240520, 1): "<u2", (20240801, 7): "<u4"}
# Magic, version, Megatron's dtype code, and the token count.
_LIT_GPT_HEADER = struct.Struct("<7sQBQ")
LIT_GPT_MAGIC = b"LITPKDS"
_LITDATA_CHUNK_NAME = re.compile(r"(?:^|/)chunk-\d+-\d+(?P<compression>\.zstd[:\d]*)?\.bin\Z")
_UNSUPPORTED_CONTAINERS = {
    "a LitData chunk": rb"LDFZ01\0\0",
    "Fernet ciphertext, such as an encrypted LitData chunk": rb"gAAAAA[-\w]{90}",
    "an archive of torch.save or numpy.savez": rb"PK\x03\x04.{26}[^\0]*(data\.pkl|\.npy)",
    "a safetensors file": rb'.{4}\0{4}\{".*"data_offsets"',
    "an HDF5 file": rb"\x89HDF\r\n\x1a\n",
}
# A name such as `MY-TOKENS`, and soon after it the zeros of padding or of a small integer.
_TEXT_MAGIC = re.compile(rb"([A-Z][A-Z\d_-]{5,7}|[A-Za-z][\w.-]{7,31})[^\0]{0,2}\0\0")
_MAX_HEADER_BYTES = 1024
_MIN_STATED_COUNT = 1 << 16  # A smaller one could be a token before padding.


def read_array_header(scan: FileScan, head: bytes) -> ArrayHeader | None:
    """Parse the header of a file that starts with `head`, and leave the stream at the first token.

    Returns None if the file has no header. Raises `DataError` if it is not a flat token array.
    """
    if head.startswith((b"version https://git-lfs", b"<?xml ", b"<!DOCTYPE ", b"<html")):
        raise DamagedFileError(f"it is text that starts with {head[:24]!r}; download it again")
    container = find_container(scan.path, scan.size, head, scan.read_range)
    if not container and _has_litdata_index(scan):
        container = "a LitData chunk"
    if container:
        raise DataError(
            f"it is {container}, not a flat token array. Load the tokens with that library and "
            "write them with numpy.save, or leave the file out with exclude (--exclude)"
        )
    readers = {
        "NumPy": _read_numpy_header,
        "lit-gpt": _read_lit_gpt_header,
        "llm.c": _read_llm_c_header,
    }
    if header_type := find_header_type(head):
        return readers[header_type](scan)
    dtype = scan.token_files and scan.token_files.dtype
    if dtype and (
        description := describe_unknown_header(head, scan.size, np.dtype(dtype).itemsize)
    ):
        raise DataError(
            f"it {description}, so it seems to have an unknown header. Convert it with "
            f"numpy.save(NEW_PATH, numpy.fromfile(PATH, {dtype!r}, offset=HEADER_BYTES)), "
            "with an offset of 0 if these bytes are tokens"
        )
    return None


def find_header_type(head: bytes) -> str | None:
    """Return the writer of the flat array's header with which `head` starts."""
    if sum(marker in head[:128] for marker in _NUMPY_MARKERS) >= 2:  # One may be damaged.
        return "NumPy"
    if head.startswith(LIT_GPT_MAGIC):
        return "lit-gpt"
    if int.from_bytes(head[:4], "little") // 10_000 == 2024 and head[64:1024] == bytes(960):
        return "llm.c"
    return None


def describe_unknown_header(head: bytes, size: int, item_size: int) -> str | None:
    """Describe what makes `head` a header, if tokens are very unlikely to have its form."""
    if item_size == 1:  # Byte tokens are text.
        return None
    if _TEXT_MAGIC.match(head):
        return f"starts with {head[:16]!r}"
    min_count = _MIN_STATED_COUNT if item_size < 8 else 1 << 21  # Above any token ID.
    for offset in range(0, min(64, len(head) - 7), 4):
        count = int.from_bytes(head[offset : offset + 8], "little")
        header_size = size - count * item_size
        if count >= min_count and offset + 8 <= header_size <= _MAX_HEADER_BYTES:
            return f"states at byte {offset} the number of tokens after byte {header_size}"
    return None


def find_container(
    path: str, size: int, head: bytes, read_range: Callable[[int, int], bytes]
) -> str | None:
    """Describe the file, if its content shows that it is not a flat array."""
    for container, pattern in _UNSUPPORTED_CONTAINERS.items():
        if re.match(pattern, head, re.DOTALL):
            return container
    return "a LitData chunk" if _is_litdata_chunk(path, size, head, read_range) else None


def _is_litdata_chunk(
    path: str, size: int, head: bytes, read_range: Callable[[int, int], bytes]
) -> bool:
    """A chunk starts with uint32 values: its item count, each item's offset, and the end offset."""
    name_match = _LITDATA_CHUNK_NAME.search(path)
    item_count, table_stop = struct.unpack_from("<2I", head.ljust(8, b"\0"))
    if table_stop != 4 * item_count + 8 or table_stop > size:
        return bool(name_match and name_match["compression"])
    end_offset = int.from_bytes(read_range(table_stop - 4, table_stop), "little")
    return end_offset == size or bool(name_match)  # An Arrow footer can follow the items.


def _has_litdata_index(scan: FileScan) -> bool:
    """Only its `index.json` identifies a chunk whose encryption has no signature."""
    if not _LITDATA_CHUNK_NAME.search(scan.path):
        return False
    head = scan.read_other_head(join(dirname(scan.path), "index.json"), 128)
    return b'"chunks"' in head and b'"chunk_bytes"' in head


def _read_numpy_header(scan: FileScan) -> ArrayHeader:
    try:
        is_version_1 = npy_format.read_magic(scan.stream) == (1, 0)
        shape, is_fortran_order, dtype = (
            npy_format.read_array_header_1_0 if is_version_1 else npy_format.read_array_header_2_0
        )(scan.stream)
    except (ValueError, TypeError, SyntaxError, TokenError) as error:
        raise DamagedFileError(f"not a valid .npy header: {error}") from error
    if len(shape) not in (1, 2) or (is_fortran_order and len(shape) == 2):
        raise DataError(
            f"expected a C-ordered array with one or two dimensions, got shape {shape} and "
            f"fortran_order={is_fortran_order}"
        )
    return dtype, shape


def _read_lit_gpt_header(scan: FileScan) -> ArrayHeader:
    if scan.size < _LIT_GPT_HEADER.size:
        raise DamagedFileError("truncated: it ends inside its lit-gpt header")
    _, version, code, token_count = _LIT_GPT_HEADER.unpack(scan.stream.read(_LIT_GPT_HEADER.size))
    if version != 1 or code not in DTYPES_BY_CODE:
        raise DataError(
            f"its lit-gpt header has version {version} and dtype code {code}, expected version 1 "
            f"and a code from 1 to {len(DTYPES_BY_CODE)}"
        )
    return np.dtype(DTYPES_BY_CODE[code]), (token_count,)


def _read_llm_c_header(scan: FileScan) -> ArrayHeader:
    magic, version, token_count = _LLM_C_HEADER.unpack(scan.stream.read(_LLM_C_HEADER.size))
    if (magic, version) not in _LLM_C_DTYPES:
        raise DataError(
            f"its llm.c header has the magic number and version {(magic, version)}, but a token "
            f"file has one of {list(_LLM_C_DTYPES)}. Leave it out with exclude (--exclude)"
        )
    return np.dtype(_LLM_C_DTYPES[magic, version]), (token_count,)
