"""MDS, the shard format of MosaicML Streaming.

A shard holds its sample count, the samples' offsets, its columns as JSON, and the samples. A
sample holds the sizes of its variable-size values, and then all values. A compressed shard is one
stream without seek points, so the index gets a seekable copy.
"""

from __future__ import annotations

import hashlib
import io
import struct
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import BinaryIO

import cramjam
import msgspec
import numpy as np
import xxhash

from exactstream.errors import DataError
from exactstream.formats.base import (
    Block,
    BlockRecord,
    DamagedFileError,
    FileRecord,
    FileScan,
    IntArray,
    Payload,
)
from exactstream.formats.mds_encodings import find_value_decoder
from exactstream.formats.row_table import ByteRowCodec, get_byte_row_codec
from exactstream.formats.sized_rows import (
    SampleDecoder,
    check_columns,
    check_row_size,
    create_sample_block,
    group_rows,
)

DECOMPRESSORS = {
    "br": cramjam.brotli.decompress,
    "bz2": cramjam.bzip2.decompress,
    "gz": cramjam.gzip.decompress,
    "snappy": cramjam.snappy.decompress_raw,
    "zstd": cramjam.zstd.decompress,
}
"""By the last extension of a shard."""

_HASHLIB_ALGORITHMS = hashlib.algorithms_guaranteed - {"shake_128", "shake_256"}
_HASHED_CHUNK_BYTES = 4 << 20


class _Columns(msgspec.Struct):
    column_names: list[str]
    column_encodings: list[str]
    column_sizes: list[int | None]


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    stream, size = scan.stream, scan.size
    extension = scan.path.rpartition(".")[2].lower()
    if decompress := DECOMPRESSORS.get(extension):
        compressed_data = stream.read()
        try:
            data = bytes(decompress(compressed_data))
        except cramjam.DecompressionError as error:
            raise DamagedFileError(f"truncated or invalid {extension} data: {error}") from error
        stream, size = io.BytesIO(data), len(data)
    offsets, columns = _read_header(stream, size)
    _check_listing(scan, len(offsets) - 1, offsets.item(-1))
    if scan.shard_listing and size >= offsets.item(-1):  # A truncated shard is reported below.
        _check_hash(stream, offsets.item(-1), dict(scan.shard_listing.hashes))
    for name, encoding in zip(columns.column_names, columns.column_encodings, strict=True):
        if not find_value_decoder(encoding):
            raise DataError(f"the column {name!r} has the unknown MDS encoding {encoding!r}")
    scan.file_context = msgspec.msgpack.encode(columns)
    for block_offsets in group_rows(offsets[offsets <= size], scan.block_bytes):
        check_row_size(block_offsets[-1] - block_offsets[-2])
        data = stream.read(block_offsets[-1] - block_offsets[0])
        yield create_sample_block(scan, data, block_offsets, is_copied=bool(decompress))
    if size != (stop := offsets.item(-1)):
        raise DamagedFileError(
            f"{'truncated: ' * (size < stop)}it has {size} bytes, but its samples end at {stop}"
        )


def _check_listing(scan: FileScan, sample_count: int, size: int) -> None:
    """Raise unless this is the shard that `index.json` lists. `size` is that before truncation."""
    if (listing := scan.shard_listing) and (
        listing.sample_count not in (None, sample_count) or listing.size not in (None, size)
    ):
        raise DamagedFileError(
            f"it has {sample_count} samples in {size} bytes, but index.json lists "
            f"{listing.sample_count} in {listing.size}, so it was overwritten. Restore it, or "
            "ignore index.json by listing the shards with paths (--paths-from)"
        )


def _check_hash(stream: BinaryIO, size: int, digests: dict[str, str]) -> None:
    """Compare the first `size` bytes with one of `digests`, and keep the offset of `stream`."""
    if name := min(digests.keys() & xxhash.algorithms_available, default=""):
        hasher = getattr(xxhash, name)()
    elif name := min(digests.keys() & _HASHLIB_ALGORITHMS, default=""):
        hasher = hashlib.new(name, usedforsecurity=False)
    else:
        return
    offset = stream.tell()
    stream.seek(0)
    for start in range(0, size, _HASHED_CHUNK_BYTES):
        hasher.update(stream.read(min(_HASHED_CHUNK_BYTES, size - start)))
    stream.seek(offset)
    if hasher.hexdigest() != digests[name]:
        raise DamagedFileError(
            f"its {name} hash is {hasher.hexdigest()}, but index.json lists {digests[name]}. "
            "Restore it, or ignore index.json by listing the shards with paths (--paths-from)"
        )


def _read_header(stream: BinaryIO, size: int) -> tuple[IntArray, _Columns]:
    sample_count = int.from_bytes(stream.read(4), "little")
    try:
        if (table_stop := 4 * sample_count + 8) > size:
            raise ValueError(f"{size} bytes cannot hold {sample_count} samples")
        offsets = np.frombuffer(stream.read(table_stop - 4), "<u4").astype(np.int64)
        if not table_stop <= offsets[0] <= size or (np.diff(offsets) < 0).any():
            raise ValueError("its sample offsets are out of order, or it is truncated")
        columns = msgspec.json.decode(stream.read(offsets[0] - table_stop), type=_Columns)
        if len(set(map(len, msgspec.structs.astuple(columns)))) > 1:
            raise ValueError("its column names, encodings and sizes differ in number")
    except (ValueError, msgspec.DecodeError) as error:
        raise DamagedFileError(f"not a valid MDS shard: {error}") from error
    return offsets, columns


class _SampleLayout:
    """The samples of all shards with one context. `selection` is None for all columns."""

    def __init__(self, context: bytes, selection: Sequence[str] | None) -> None:
        names, encodings, sizes = msgspec.structs.astuple(
            msgspec.msgpack.decode(context, type=_Columns)
        )
        self.names, self._selection = names, selection
        self._header = struct.Struct(f"<{sum(not size for size in sizes)}I")
        self._fields = [
            (name, size, find_value_decoder(encoding) if name in (selection or names) else None)
            for name, encoding, size in zip(names, encodings, sizes, strict=True)
        ]

    def decode_sample(self, data: bytes) -> dict[str, object]:
        row, offset, stop = {}, self._header.size, len(data)
        if offset > stop:
            raise ValueError(f"the sample has {stop} bytes, fewer than its header")
        variable_sizes = iter(self._header.unpack_from(data))
        try:
            for name, size, decode_value in self._fields:
                value_start = offset
                offset += size or next(variable_sizes)
                if decode_value and offset <= stop:
                    row[name] = decode_value(data[value_start:offset])
        except (struct.error, LookupError, ArithmeticError) as error:
            raise ValueError(f"the sample is malformed: {error!r}") from None
        if offset != stop:
            raise ValueError(f"the sample has {stop} bytes, expected {offset}")
        return {name: row[name] for name in self._selection} if self._selection else row

    def clear_unselected_values(self, sample: bytes) -> bytes:
        """Replace them with zeros, which compress well and keep a malformed sample malformed."""
        if not self._selection or len(sample) < (offset := self._header.size):
            return sample
        variable_sizes, parts = iter(self._header.unpack_from(sample)), [sample[:offset]]
        for _, size, decode_value in self._fields:
            value = sample[offset : (offset := offset + (size or next(variable_sizes)))]
            parts.append(value if decode_value else bytes(len(value)))
        return b"".join(parts)


_load_layout = lru_cache(maxsize=256)(_SampleLayout)


class _MdsDecoder(SampleDecoder):
    def encode_rows(self, block: Block, payload: Payload) -> list[bytes]:
        clear_values = self._get_layout(block.file).clear_unselected_values
        return list(map(clear_values, self.split_block(block, payload)))

    def get_codec(self, file: FileRecord) -> ByteRowCodec:
        return get_byte_row_codec(self._get_layout(file).decode_sample)

    def _get_layout(self, file: FileRecord) -> _SampleLayout:
        layout = _load_layout(file.context, self._columns and tuple(self._columns))
        check_columns(self._columns, layout.names, file.path)
        return layout


create_decoder = _MdsDecoder
