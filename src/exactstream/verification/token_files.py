"""Plain readers of token files, MDS and WebDataset. They share no framing code with the index."""

import io
import json
import re
import struct
import tarfile
from collections.abc import Callable, Iterator, Sequence
from itertools import groupby, pairwise
from typing import IO, Any

import numpy as np

from exactstream.formats.mds import DECOMPRESSORS
from exactstream.formats.mds_encodings import find_value_decoder
from exactstream.formats.token_options import TokenFileOptions

Rows = Iterator[dict[str, Any] | None]

_MEGATRON_DTYPES = {1: "uint8", 2: "int8", 3: "int16", 4: "int32", 5: "int64", 8: "uint16"}
_LLM_C_DTYPES = {struct.pack("<I", 20240520): "uint16", struct.pack("<I", 20240801): "uint32"}
_MEMBER_NAME = re.compile(r"(?!__[^/]*__(?:/|\Z))((?:.*/)?[^.]+)\.([^/]*)", re.DOTALL)
_CHUNK_BYTES = 1 << 20


def _create_token_row(tokens: Any, options: TokenFileOptions) -> dict[str, Any] | None:
    low, high = (0, options.vocabulary_size) if options.vocabulary_size else (-(2**31), 2**31)
    is_valid = not len(tokens) or low <= int(tokens.min()) <= int(tokens.max()) < high
    return {"token_ids": tokens.astype(tokens.dtype.name)} if is_valid else None


def iterate_megatron_rows(stream: IO[bytes], table: bytes, options: TokenFileOptions) -> Rows:
    """Yield the documents of a `.bin` file. `table` is the content of its `.idx` file."""
    code, sequence_count, boundary_count = struct.unpack_from("<BQQ", table, 17)
    dtype = np.dtype(_MEGATRON_DTYPES[code])
    lengths = np.frombuffer(table, "<i4", sequence_count, 34)
    boundaries = np.frombuffer(table, "<i8", boundary_count, 34 + 12 * sequence_count)
    last_boundary = boundaries[-1] if boundary_count > 1 else 0
    for start, stop in pairwise([*boundaries[:-1], *range(last_boundary, sequence_count + 1)]):
        data = stream.read(int(lengths[start:stop].sum()) * dtype.itemsize)
        yield _create_token_row(np.frombuffer(data, dtype), options)


def iterate_array_rows(
    stream: IO[bytes], options: TokenFileOptions, is_last_file: Callable[[], bool]
) -> Rows:
    """Yield the rows of a flat token array. `is_last_file` tells whether it ends its series."""
    dtype, row_length, head = options.dtype, options.row_length, stream.read(4096)
    stream.seek(0)
    if head.startswith(b"\x93NUMPY") and b"'descr'" in head:
        version = min(np.lib.format.read_magic(stream)[0], 2)
        shape, _, dtype = getattr(np.lib.format, f"read_array_header_{version}_0")(stream)
        row_length = row_length or shape[-1]
    elif head.startswith(b"LITPKDS"):
        dtype = _MEGATRON_DTYPES[stream.read(24)[15]]
        values = np.frombuffer(data := stream.read(), dtype, len(data) // np.dtype(dtype).itemsize)
        run = values[len(np.trim_zeros(values != values[-1:], "b")) :]
        if (any if is_last_file() else all)([len(run) >= 256, options.eos_token_id in run]):
            data = values[: len(values) - len(run) + 1].tobytes()
        stream = io.BytesIO(data)
    elif head[:4] in _LLM_C_DTYPES and not any(head[64:1024]):
        dtype = _LLM_C_DTYPES[stream.read(1024)[:4]]
    tokens = np.empty(0, dtype)
    while data := stream.read(_CHUNK_BYTES):
        count = len(data) // tokens.itemsize
        tokens = np.concatenate([tokens, np.frombuffer(data, dtype, count)])
        if row_length and options.eos_token_id is None:
            stops = np.arange(row_length, len(tokens) + 1, row_length)
        else:
            stops = np.flatnonzero(tokens == options.eos_token_id) + 1
        *rows, tokens = np.split(tokens, stops)
        yield from (_create_token_row(row, options) for row in rows)
    if len(tokens):
        yield _create_token_row(tokens, options)


def iterate_mds_rows(stream: IO[bytes], path: str, columns: Sequence[str] | None) -> Rows:
    """Yield the samples of an MDS shard."""
    data = bytes(DECOMPRESSORS.get(path.rpartition(".")[2].lower(), bytes)(stream.read()))
    (sample_count,) = struct.unpack_from("<I", data)
    offsets = struct.unpack_from(f"<{sample_count + 1}I", data, 4)
    schema = json.loads(data[4 * sample_count + 8 : offsets[0]])
    names = schema["column_names"]
    decoders: Any = dict(
        zip(names, map(find_value_decoder, schema["column_encodings"]), strict=True)
    )
    for start, stop in pairwise(offsets):
        sample = io.BytesIO(data[start:stop])
        try:
            sizes = [n or struct.unpack("<I", sample.read(4))[0] for n in schema["column_sizes"]]
            is_valid = sample.tell() + sum(sizes) == stop - start
            values = dict(zip(names, map(sample.read, sizes), strict=True))
            row = {name: decoders[name](values[name]) for name in columns or names}
        except (ValueError, LookupError, ArithmeticError, struct.error):
            is_valid = False
        yield row if is_valid else None


def iterate_webdataset_rows(stream: IO[bytes], path: str, columns: Sequence[str] | None) -> Rows:
    """Yield the samples of a WebDataset shard."""
    for key, members in groupby(_iterate_members(stream), lambda member: member[0]):
        items = [("__key__", key), ("__url__", path), *(member[1:] for member in members)]
        row = dict(items)
        is_valid = len(row) == len(items) and row.keys() >= set(columns or ())
        yield {name: row[name] for name in columns or row} if is_valid else None


def _iterate_members(stream: IO[bytes]) -> Iterator[tuple[str, str, Any]]:
    with tarfile.open(fileobj=stream, mode="r|*", encoding="utf-8") as archive:
        for member in archive:
            match = _MEMBER_NAME.fullmatch(member.name)
            if match and member.isreg() and (file := archive.extractfile(member)):
                try:
                    data = file.read()
                except tarfile.ReadError:
                    yield match[1], "__key__", b""  # Its key shows that earlier samples are whole.
                    raise
                yield match[1], match[2].lower(), data
