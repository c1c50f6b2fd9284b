"""Distributes rows among partitions that together exceed the memory of a process."""

from array import array
from collections.abc import Sequence
from itertools import pairwise
from typing import IO, NamedTuple

import numpy as np

from exactstream.formats.base import Buffer
from exactstream.order.shuffle import IntArray, compute_offsets

ROW_OVERHEAD_BYTES = 200  # The memory of a row's entries in the arrays. Group keys depend on it.
_MAX_BUFFERED_BYTES = 32 << 20
_PART_OVERHEAD_BYTES = 400
# Arrow copies a short row in half the time of a slice, but takes 0.2 s to import.
_MIN_ARROW_ROW_COUNT = 1 << 15


class PackedRows(NamedTuple):
    """The concatenated bytes of some rows, and each one's size."""

    data: Buffer
    sizes: IntArray

    @classmethod
    def from_rows(cls, rows: Sequence[bytes]) -> "PackedRows":
        return cls(b"".join(rows), np.fromiter(map(len, rows), np.int64, len(rows)))


class RowGatherer:
    """Concatenates any selection of `rows`."""

    def __init__(self, rows: PackedRows) -> None:
        self._data, self._offsets = memoryview(rows.data), compute_offsets(rows.sizes)
        self._array = None
        if len(rows.sizes) >= _MIN_ARROW_ROW_COUNT:
            import pyarrow as pa

            buffers = [None, pa.py_buffer(self._offsets), pa.py_buffer(rows.data)]
            self._array = pa.Array.from_buffers(pa.large_binary(), len(rows.sizes), buffers)

    def gather_rows(self, indices: IntArray) -> Buffer:
        if self._array is None:
            starts, stops = self._offsets[indices].tolist(), self._offsets[indices + 1].tolist()
            return b"".join([self._data[a:b] for a, b in zip(starts, stops, strict=True)])
        import pyarrow as pa

        # `pyarrow.array` would import pandas.
        selection = pa.Array.from_buffers(pa.int64(), len(indices), [None, pa.py_buffer(indices)])
        _, offsets, data = self._array.take(selection).buffers()
        return memoryview(data)[: np.frombuffer(offsets, np.int64).item(len(indices))]


class RowPartitions:
    """Sequences of rows that spill to the empty `file`. Each one must fit in memory."""

    def __init__(self, partition_count: int, file: IO[bytes]) -> None:
        self._file = file
        self._buffers = [list[PackedRows]() for _ in range(partition_count)]
        self._buffered_byte_count = 0
        self._extents = [array("q") for _ in self._buffers]  # Offsets, row counts and byte counts.

    def append_rows(self, rows: PackedRows, partitions: IntArray) -> None:
        """Add each row to its partition, or drop it if that is out of range."""
        starts = np.append(0, np.diff(partitions).nonzero()[0] + 1)
        bounds, data = np.append(starts, len(partitions)), memoryview(rows.data)
        runs, extents = pairwise(bounds.tolist()), pairwise(compute_offsets(rows.sizes)[bounds])
        for partition, run, extent in zip(partitions[starts].tolist(), runs, extents, strict=True):
            if 0 <= partition < len(self._buffers):
                part = PackedRows(data[slice(*extent)], rows.sizes[slice(*run)])
                self._buffers[partition].append(part)
        if len(self._buffers) > 1:
            byte_count = len(data) + rows.sizes.nbytes + _PART_OVERHEAD_BYTES * len(starts)
            self._buffered_byte_count += byte_count
            if self._buffered_byte_count > _MAX_BUFFERED_BYTES:
                self._spill_buffers()

    def pop_rows(self) -> PackedRows:
        """Remove the first partition, and return its rows in their order."""
        parts, extents = [], self._extents.pop(0)
        for offset, row_count, size in np.reshape(extents, (-1, 3)).tolist():
            self._file.seek(offset)
            sizes = np.frombuffer(self._file.read(8 * row_count), np.int64)
            parts.append(PackedRows(self._file.read(size), sizes))
        return _concatenate_rows(parts + self._buffers.pop(0))

    def _spill_buffers(self) -> None:
        for parts, extents in zip(self._buffers, self._extents, strict=True):
            data, sizes = _concatenate_rows(parts)
            extents.extend([self._file.tell(), len(sizes), len(data)])
            self._file.writelines([sizes.tobytes(), data])
            parts.clear()
        self._buffered_byte_count = 0


def _concatenate_rows(parts: Sequence[PackedRows]) -> PackedRows:
    sizes = np.concatenate([np.empty(0, np.int64), *(part.sizes for part in parts)])
    return PackedRows(b"".join(part.data for part in parts), sizes)
