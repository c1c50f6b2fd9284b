"""Cuts a compressed JSON Lines file into blocks.

A block runs from the first row after one seek point to the first row after another. It is read in
place if it is small enough, costs few extra bytes and decompresses to exactly the sequential
output. Otherwise its rows are copied to the sidecar as independent zstd frames.
"""

from __future__ import annotations

from bisect import bisect_right
from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple

import msgspec
import zstandard

from exactstream.formats.base import BlockRecord, DamagedFileError, Extent, FileScan, create_extent
from exactstream.formats.compressed import Chunk, CompressionCodec, CorruptStreamError, SeekPoint
from exactstream.formats.json_rows import AT_HEADER
from exactstream.formats.json_scan import (
    MAX_ROW_BYTES,
    TRUNCATED_ROW_MESSAGE,
    ScannedBlock,
    check_json_lines,
    find_block_stop,
    inspect_lines,
    is_truncated_row,
)

# Windows and the bytes that two blocks share add at most this much to the reads of an epoch.
_MAX_OVERHEAD_FRACTION = 0.08
_EMPTY_EXTENT = Extent(0, 0, 0, is_in_sidecar=True)


def scan_compressed_file(scan: FileScan, codec: CompressionCodec) -> Iterator[BlockRecord]:
    """Yield the file's blocks, except those that overlap a corrupt member or frame."""
    cutter = _BlockCutter(scan, codec)
    records: list[BlockRecord] = []
    try:
        records.extend(check_json_lines(cutter.cut_blocks()))
    except DamagedFileError as error:
        if isinstance(error, CorruptStreamError):
            del records[bisect_right(cutter.block_stops, cutter.verified_text_offset) :]
        yield from records
        raise
    yield from records


class _Start(NamedTuple):
    point: SeekPoint
    data_offset: int


class _BlockCutter:
    def __init__(self, scan: FileScan, codec: CompressionCodec) -> None:
        self._scan = scan
        self._codec = codec
        self._text = bytearray()  # The rows that are in no block yet.
        self._text_offset = 0
        self._data = bytearray()  # The compressed bytes before _data_stop that a block may need.
        self._data_stop = 0
        self._start = _Start(SeekPoint(0), 0) if scan.copy_mode != "always" else None
        self._next_start: _Start | None = None
        self._overhead_byte_count = 0
        self.verified_text_offset = 0
        self.block_stops: list[int] = []  # Text offsets, for the blocks that have rows.

    def cut_blocks(self) -> Iterator[ScannedBlock]:
        try:
            for item in self._codec.read_chunks(self._scan):
                if isinstance(item, SeekPoint):
                    yield from self._add_seek_point(item)
                else:
                    yield from self._add_chunk(item)
            if is_truncated_row(bytes(self._text[self._text.rfind(b"\n") + 1 :])):
                raise DamagedFileError(TRUNCATED_ROW_MESSAGE)
        except DamagedFileError as error:
            if isinstance(error, CorruptStreamError):
                del self._text[max(self.verified_text_offset - self._text_offset, 0) :]
            yield from self._copy_rows(self._text.rfind(b"\n") + 1)
            raise
        yield from self._finish_block(len(self._text), overlap_byte_count=0)

    def _add_seek_point(self, point: SeekPoint) -> Iterator[ScannedBlock]:
        scan = self._scan
        min_size = scan.block_bytes
        if point.parameter == AT_HEADER:
            self.verified_text_offset = point.text_offset
            if not self._text.endswith(b"\n"):  # Each cut inside a row costs an overlap.
                min_size = min(self._codec.spacing_bytes, scan.max_block_bytes // 2) // 2
        size = point.text_offset - self._text_offset
        if scan.copy_mode != "always" and size >= (min_size if self._start else 0):
            self._next_start = _Start(point, self._data_stop)
            yield from self._cut_at_next_start(self._next_start)

    def _add_chunk(self, chunk: Chunk) -> Iterator[ScannedBlock]:
        self._text += chunk.text
        self._data_stop += len(chunk.data)
        if self._start or self._next_start:
            self._data += chunk.data
        has_row_end = b"\n" in chunk.text
        if self._next_start and has_row_end:
            yield from self._cut_at_next_start(self._next_start)
        if max(len(self._text), len(self._data) // 2) > self._scan.max_block_bytes:
            self._start = self._next_start = None
            self._data.clear()
        is_copying = not self._start and not self._next_start
        if is_copying and (has_row_end or len(self._text) > MAX_ROW_BYTES):
            while stop := find_block_stop(self._text, self._scan.block_bytes):
                yield from self._copy_rows(stop)

    def _cut_at_next_start(self, start: _Start) -> Iterator[ScannedBlock]:
        """Finish the block at the first row boundary from `start` on, once that has arrived."""
        if size := start.point.text_offset - self._text_offset:
            if not (size := self._text.find(b"\n", size - 1) + 1):
                return
            yield from self._finish_block(size, self._data_stop - start.data_offset)
        del self._data[: len(self._data) - (self._data_stop - start.data_offset)]
        self._start, self._next_start = start, None

    def _finish_block(self, size: int, overlap_byte_count: int) -> Iterator[ScannedBlock]:
        block = None
        if self._start and 0 < size <= self._scan.max_block_bytes:
            block = self._reference_rows(self._start, size, overlap_byte_count)
        yield from [block] if block else self._copy_rows(size)

    def _reference_rows(
        self, start: _Start, size: int, overlap_byte_count: int
    ) -> ScannedBlock | None:
        """Return the first `size` bytes as a block to read in place, if that is possible."""
        point, data, text = start.point, bytes(self._data), bytes(self._text[:size])
        skipped_byte_count = self._text_offset - point.text_offset
        window = point.window
        try:
            if window:
                window = self._codec.trim_window(data, point.parameter, window)
            actual_text = self._codec.decompress_range(
                data, point.parameter, window, skipped_byte_count + size
            )
        except self._codec.error_type:
            return None
        stored_window = window and self._compressor.compress(window)
        overhead_byte_count = self._overhead_byte_count + overlap_byte_count + len(stored_window)
        is_within_budget = overhead_byte_count <= _MAX_OVERHEAD_FRACTION * self._data_stop
        if not is_within_budget or not actual_text.startswith(text, skipped_byte_count):
            return None
        self._overhead_byte_count = overhead_byte_count
        extents = [create_extent(start.data_offset, data)]
        if stored_window:
            extents.append(self._scan.sidecar.append_extent(stored_window))
        row_count, layout = inspect_lines(text, self._scan)
        layout = msgspec.structs.replace(
            layout, skipped_byte_count=skipped_byte_count, seek_parameter=point.parameter
        )
        self._consume_text(size, row_count)
        return BlockRecord(row_count, size, tuple(extents), layout.encode_context()), text

    def _copy_rows(self, size: int) -> Iterator[ScannedBlock]:
        while size:
            block_size = min(find_block_stop(self._text, self._scan.block_bytes) or size, size)
            text = bytes(memoryview(self._text)[:block_size])
            extent = _EMPTY_EXTENT
            if self._scan.sidecar_level:
                extent = self._scan.sidecar.append_extent(self._compressor.compress(text))
            row_count, layout = inspect_lines(text, self._scan)
            self._consume_text(block_size, row_count)
            size -= block_size
            yield BlockRecord(row_count, block_size, (extent,), layout.encode_context()), text

    def _consume_text(self, size: int, row_count: int) -> None:
        del self._text[:size]
        self._text_offset += size
        if row_count:
            self.block_stops.append(self._text_offset)

    @cached_property
    def _compressor(self) -> zstandard.ZstdCompressor:
        return zstandard.ZstdCompressor(self._scan.sidecar_level)
