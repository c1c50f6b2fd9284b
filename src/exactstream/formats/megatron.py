"""Megatron's indexed datasets: tokens in a `.bin` file, described by an `.idx` file.

A row is a document: the concatenation of its sequences. Each sequence after the last document is a
row too: Pythia's Pile has no documents. Only indexing reads the `.idx` file.
"""

from __future__ import annotations

import struct
from collections.abc import Iterator

import numpy as np

from exactstream.errors import DataError
from exactstream.formats.base import (
    BlockRecord,
    CompanionFile,
    DamagedFileError,
    FileScan,
    IntArray,
    create_extent,
)
from exactstream.formats.registry import MEGATRON_MAGIC
from exactstream.formats.sized_rows import check_row_size, encode_sizes, group_rows
from exactstream.formats.token_blocks import TokenDecoder, set_token_layout

create_decoder = TokenDecoder

# Magic, version, dtype code, sequence count, and the number of document boundaries.
_HEADER = struct.Struct("<9sQBQQ")
DTYPES_BY_CODE = {1: "u1", 2: "i1", 3: "<i2", 4: "<i4", 5: "<i8", 6: "<f8", 7: "<f4", 8: "<u2"}
_CHUNK_ENTRY_COUNT = 1 << 18


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    assert scan.companion
    table = _SequenceTable(scan.companion)
    set_token_layout(scan, table.dtype)
    stop = 0
    for offsets in table.iterate_document_offsets():
        stop = offsets.item(-1)
        for block_offsets in group_rows(offsets[offsets <= scan.size], scan.block_bytes):
            check_row_size(block_offsets[-1] - block_offsets[-2])
            start = block_offsets.item(0)
            data = scan.stream.read(block_offsets.item(-1) - start)
            sizes = encode_sizes(block_offsets // table.dtype.itemsize)
            extents = (create_extent(start, data),)
            yield BlockRecord(len(block_offsets) - 1, len(data), extents, sizes)
    if stop != scan.size:
        raise DamagedFileError(
            f"{'truncated: ' * (scan.size < stop)}it has {scan.size} bytes, but the documents in "
            f"{scan.companion.path} have {stop} with dtype {table.dtype}"
        )


class _SequenceTable:
    """Reads an `.idx` file in chunks: lengths, then byte offsets, then document boundaries."""

    def __init__(self, file: CompanionFile) -> None:
        self._file = file
        header = file.read_range(0, _HEADER.size) if file.size >= _HEADER.size else b""
        if not header.startswith(MEGATRON_MAGIC):
            raise self._create_error(f"it does not start with a header and {MEGATRON_MAGIC!r}")
        _, version, code, self._sequence_count, self._boundary_count = _HEADER.unpack(header)
        if version != 1 or code not in DTYPES_BY_CODE:
            raise DataError(
                f"{file.path} has version {version} and dtype code {code}, expected version 1 and "
                f"a code from 1 to {len(DTYPES_BY_CODE)}"
            )
        self.dtype = np.dtype(DTYPES_BY_CODE[code])
        self._pointers_offset = _HEADER.size + 4 * self._sequence_count
        self._boundaries_offset = self._pointers_offset + 8 * self._sequence_count
        if file.size < (size := self._boundaries_offset + 8 * self._boundary_count):
            raise self._create_error(f"it is truncated to {file.size} of {size} bytes")

    def iterate_document_offsets(self) -> Iterator[IntArray]:
        """Yield byte offsets of documents. Each array starts where the previous one ended."""
        sequence_index = byte_offset = 0
        for boundaries in self._iterate_boundaries():
            is_sorted = boundaries[0] == sequence_index and (np.diff(boundaries) >= 0).all()
            if not is_sorted or boundaries.max() > self._sequence_count:
                raise self._create_error("its document indices are out of order")
            offsets = np.full(len(boundaries), byte_offset)
            while sequence_index < boundaries[-1]:
                stop = min(sequence_index + _CHUNK_ENTRY_COUNT, boundaries.item(-1))
                stops = self._read_sequence_stops(sequence_index, stop, byte_offset)
                is_in_chunk = (boundaries > sequence_index) & (boundaries <= stop)
                offsets[is_in_chunk] = stops[boundaries[is_in_chunk] - sequence_index - 1]
                sequence_index, byte_offset = stop, stops.item(-1)
            yield offsets

    def _iterate_boundaries(self) -> Iterator[IntArray]:
        """Yield the sequence indices at which rows start and end, in chunks that overlap by one."""
        last_boundary = 0
        for start in range(0, self._boundary_count - 1, _CHUNK_ENTRY_COUNT):
            stop = min(start + _CHUNK_ENTRY_COUNT + 1, self._boundary_count)
            boundaries = self._read_integers(self._boundaries_offset, 8, start, stop)
            last_boundary = boundaries.item(-1)
            yield boundaries
        for start in range(last_boundary, self._sequence_count, _CHUNK_ENTRY_COUNT):
            yield np.arange(start, min(start + _CHUNK_ENTRY_COUNT, self._sequence_count) + 1)

    def _read_sequence_stops(self, start: int, stop: int, byte_offset: int) -> IntArray:
        sizes = self._read_integers(_HEADER.size, 4, start, stop) * self.dtype.itemsize
        stops: IntArray = byte_offset + sizes.cumsum()
        pointers = self._read_integers(self._pointers_offset, 8, start, stop)
        if len(invalid := ((sizes < 0) | (pointers != stops - sizes)).nonzero()[0]):
            raise self._create_error(
                f"the offset of sequence {start + invalid[0]} does not follow from the lengths "
                f"and dtype {self.dtype}"
            )
        return stops

    def _read_integers(self, offset: int, item_size: int, start: int, stop: int) -> IntArray:
        data = self._file.read_range(offset + start * item_size, offset + stop * item_size)
        return np.frombuffer(data, f"<i{item_size}").astype(np.int64)

    def _create_error(self, reason: str) -> DamagedFileError:
        return DamagedFileError(f"{self._file.path} is not a valid Megatron index: {reason}")
