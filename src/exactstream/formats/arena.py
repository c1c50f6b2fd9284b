"""Reused memory for the contents of open blocks. See journal/array-data-path.md.

A shuffle reads each row from another of thousands of blocks. If they share a few mappings, a row
costs no CPU cache miss for its block's object header, and no `memoryview`.
"""

import mmap
from bisect import bisect_left, insort
from typing import Any

_CHUNK_BYTES = 32 << 20
_CHUNK_STRIDE = 2 * _CHUNK_BYTES  # The gap keeps the free ranges of two chunks from merging.
_MAX_BUFFER_BYTES = 2 << 20
_ALIGNMENT_BYTES = 64


class Arena:
    """A best-fit allocator over anonymous mappings. It is not thread-safe.

    An *address* is a chunk's number times `_CHUNK_STRIDE`, plus an offset in that chunk.
    """

    def __init__(self) -> None:
        self._chunks: dict[int, mmap.mmap] = {}
        self._free_ranges: list[tuple[int, int]] = []  # Sizes and addresses, in ascending order.
        self._free_stops: dict[int, int] = {}  # By start address.
        self._free_starts: dict[int, int] = {}  # By stop address.
        self._owned_ranges: dict[int, tuple[tuple[int, int], ...]] = {}

    @property
    def mapped_byte_count(self) -> int:
        return len(self._chunks) * _CHUNK_BYTES

    def store_buffer(self, owner_id: int, data: bytes | memoryview) -> tuple[Any, int]:
        """Return an object whose slices are `bytes`, and the offset of a copy of `data` in it.

        The copy is valid until `release_buffers(owner_id)`.
        """
        if not 0 < (length := len(data)) <= _MAX_BUFFER_BYTES:
            return bytes(data), 0
        size = length + -length % _ALIGNMENT_BYTES
        if (index := bisect_left(self._free_ranges, (size, 0))) == len(self._free_ranges):
            self._add_chunk()
        free_size, start = self._free_ranges.pop(index)
        del self._free_starts[self._free_stops.pop(start)]
        if size < free_size:
            self._add_free_range(start + size, start + free_size)
        owned_ranges = self._owned_ranges.get(owner_id, ())
        self._owned_ranges[owner_id] = (*owned_ranges, (start, start + size))
        chunk, offset = self._chunks[start // _CHUNK_STRIDE], start % _CHUNK_STRIDE
        chunk[offset : offset + length] = data
        return chunk, offset

    def release_buffers(self, owner_id: int) -> None:
        """Reuse the memory of an owner's buffers. An empty chunk is unmapped, except the last."""
        for start, stop in self._owned_ranges.pop(owner_id, ()):
            free_start = self._free_starts.get(start, start)
            free_stop = self._free_stops.get(stop, stop)
            if free_start < start:
                self._remove_free_range(free_start, start)
            if stop < free_stop:
                self._remove_free_range(stop, free_stop)
            if free_stop - free_start == _CHUNK_BYTES and len(self._chunks) > 1:
                del self._chunks[start // _CHUNK_STRIDE]
            else:
                self._add_free_range(free_start, free_stop)

    def _add_chunk(self) -> None:
        number = max(self._chunks, default=-1) + 1
        try:
            chunk = mmap.mmap(-1, _CHUNK_BYTES, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
        except OSError as error:
            raise MemoryError(f"cannot map {_CHUNK_BYTES} bytes for open blocks") from error
        self._chunks[number] = chunk
        self._add_free_range(number * _CHUNK_STRIDE, number * _CHUNK_STRIDE + _CHUNK_BYTES)

    def _add_free_range(self, start: int, stop: int) -> None:
        insort(self._free_ranges, (stop - start, start))
        self._free_stops[start], self._free_starts[stop] = stop, start

    def _remove_free_range(self, start: int, stop: int) -> None:
        del self._free_ranges[bisect_left(self._free_ranges, (stop - start, start))]
        del self._free_stops[start], self._free_starts[stop]
