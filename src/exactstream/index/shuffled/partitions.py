"""Distributes rows among partitions that together exceed the memory of a process."""

from array import array
from itertools import pairwise
from typing import IO, Any

import msgspec
import numpy as np

from exactstream.order.shuffle import IntArray

ROW_OVERHEAD_BYTES = 200  # The memory of a `bytes` object and of a row's entries in the arrays.
_MAX_BUFFERED_BYTES = 32 << 20


class RowPartitions:
    """Lists of rows that spill to the empty `file`. Each one must fit in memory."""

    def __init__(self, partition_count: int, file: IO[bytes]) -> None:
        self._file = file
        self._buffers = [list[bytes]() for _ in range(partition_count)]
        self._buffered_byte_count = 0
        self._extents = [array("q") for _ in self._buffers]  # Offsets alternate with sizes.

    def append_rows(self, rows: list[bytes], partitions: IntArray) -> None:
        """Add each row to its partition, or drop it if that is out of range."""
        starts = np.append(0, np.diff(partitions).nonzero()[0] + 1)
        runs = pairwise([*starts.tolist(), len(rows)])
        for partition, (start, stop) in zip(partitions[starts].tolist(), runs, strict=True):
            if 0 <= partition < len(self._buffers):
                self._buffers[partition] += rows[start:stop]
        if len(self._buffers) > 1:
            self._buffered_byte_count += sum(map(len, rows)) + ROW_OVERHEAD_BYTES * len(rows)
            if self._buffered_byte_count > _MAX_BUFFERED_BYTES:
                self._spill_buffers()

    def pop_rows(self) -> tuple[np.ndarray[Any, Any], IntArray]:
        """Remove the first partition. Return its rows in their order, and their sizes."""
        rows, extents = list[bytes](), self._extents.pop(0)
        for offset, size in zip(extents[::2], extents[1::2], strict=True):
            self._file.seek(offset)
            rows += msgspec.msgpack.decode(self._file.read(size))
        rows += self._buffers.pop(0)
        return np.fromiter(rows, object), np.fromiter(map(len, rows), np.int64)

    def _spill_buffers(self) -> None:
        for rows, extents in zip(self._buffers, self._extents, strict=True):
            extents.append(self._file.tell())
            extents.append(self._file.write(msgspec.msgpack.encode(rows)))
            rows.clear()
        self._buffered_byte_count = 0
