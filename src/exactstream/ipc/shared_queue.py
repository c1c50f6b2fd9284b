"""A queue of records in shared memory, with one writer and a reader for each replica.

The memory starts with counters. The records follow as a linked list: each starts with the offset,
size and checksum of the next. Reading takes no system call, so it never hands over the GIL.
"""

import os
import struct
from bisect import bisect_left
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import xxhash

from exactstream.ipc.child_process import SharedMemory

MAX_READER_COUNT = 128
_POINTER = struct.Struct("3Q")
_STATUS_OFFSET = 64
_TAKEN_COUNTS_OFFSET = 1024
_HEADER_BYTES = 4096
_MIN_FILE_BYTES = 256 << 20  # Sparse. After each resize, all processes fault in every page again.
_HAS_ORDERED_STORES = os.uname().machine == "x86_64"  # Python has no memory barriers.


class PipelineStatus(NamedTuple):
    """The counters of a pipeline process. It updates them at least 10 times a second.

    Attributes:
        step_count: The steps written so far.
        item_count: The items evaluated so far, including those of consumed steps.
        waiting_event_count: While it waits for other ranks, 1 plus the planner's events so far.
        is_waiting_for_replica: Whether the slowest replica keeps it from reading on.
    """

    step_count: int = 0
    item_count: int = 0
    byte_count: int = 0
    waiting_event_count: int = 0
    is_waiting_for_replica: int = 0
    cpu_nanoseconds: int = 0
    reread_byte_count: int = 0
    bytes_read: int = 0
    request_count: int = 0
    retry_count: int = 0
    hedge_count: int = 0


_STATUS = struct.Struct(f"{len(PipelineStatus._fields)}q")


def _compute_checksum(record: memoryview, offset: int, record_number: int) -> int:
    """Detect a partly written pointer, and on ARM one that became visible before its record."""
    seed = xxhash.xxh3_64_intdigest(_POINTER.pack(offset, len(record), record_number))
    return seed if _HAS_ORDERED_STORES else xxhash.xxh3_64_intdigest(record, seed)


class StepBuffer:
    """The counters, and one reader's position. Pass `memory` to open another process's buffer.

    Attributes:
        taken_counts: By reader, the steps that its trainer has consumed.
    """

    def __init__(self, memory: SharedMemory | None = None) -> None:
        self.memory = memory or SharedMemory.create(_HEADER_BYTES)
        self.read_count = 0
        counts = self.memory.get_view(_TAKEN_COUNTS_OFFSET, 8 * MAX_READER_COUNT)
        self.taken_counts = counts.cast("q")
        self._status = self.memory.get_view(_STATUS_OFFSET, _STATUS.size)
        self._pointer_offset = 0

    def read_status(self) -> PipelineStatus:
        return PipelineStatus(*_STATUS.unpack(self._status))

    def write_status(self, status: PipelineStatus) -> None:
        self._status[:] = _STATUS.pack(*status)  # `pack_into` would zero the counters first.

    def close(self) -> None:
        """Unmap the memory. The counters stay readable, with their last values."""
        self._status = memoryview(bytearray(self._status))
        self.taken_counts = memoryview(bytearray(self.taken_counts)).cast("q")
        self.memory.close()

    def read_record(self) -> memoryview | None:
        """Return the next record, if it is written. It is valid until its step is consumed."""
        pointer = self.memory.get_view(self._pointer_offset, _POINTER.size)
        offset, byte_count, checksum = _POINTER.unpack(pointer)
        if not offset:
            return None
        record = self.memory.get_view(offset + _POINTER.size, byte_count)
        if _compute_checksum(record, offset, self.read_count) != checksum:
            return None
        self._pointer_offset = offset
        self.read_count += 1
        return record


class _RecordRange(NamedTuple):
    start: int
    stop: int
    total_byte_count: int  # Of all earlier records.


class RecordWriter:
    """Appends records at the lowest free offset, so that few pages are ever touched."""

    def __init__(self, memory: SharedMemory) -> None:
        self.record_count = 0
        self._memory = memory
        self._record_ranges: deque[_RecordRange] = deque()
        self._free_ranges = [(_HEADER_BYTES, 1 << 62)]  # Ascending, and never adjacent.
        self._pointer_offset = self._total_byte_count = 0

    def write_record(self, parts: Sequence[bytes]) -> None:
        """Append the concatenation of `parts`."""
        record_bytes = sum(map(len, parts))
        byte_count = -(-(_POINTER.size + record_bytes) // 64) * 64
        offset = self._allocate_bytes(byte_count)
        view, start = self._memory.get_view(offset, _POINTER.size + record_bytes), 0
        for part in (bytes(_POINTER.size), *parts):
            view[start : start + len(part)] = part
            start += len(part)
        checksum = _compute_checksum(view[_POINTER.size :], offset, self.record_count)
        pointer = self._memory.get_view(self._pointer_offset, _POINTER.size)
        pointer[:] = _POINTER.pack(offset, record_bytes, checksum)
        self._record_ranges.append(
            _RecordRange(offset, offset + byte_count, self._total_byte_count)
        )
        self._pointer_offset = offset
        self._total_byte_count += byte_count
        self.record_count += 1

    def release_records(self, stop_number: int) -> None:
        """Reuse the memory of the records before `stop_number`, except the last one's pointer."""
        while self.record_count - len(self._record_ranges) < stop_number - 1:
            start, stop, _ = self._record_ranges.popleft()
            index = bisect_left(self._free_ranges, (start, stop))
            if self._free_ranges[index][0] == stop:
                stop = self._free_ranges.pop(index)[1]
            if index and self._free_ranges[index - 1][1] == start:
                start = self._free_ranges.pop(index := index - 1)[0]
            self._free_ranges.insert(index, (start, stop))

    def count_bytes_from(self, record_number: int) -> int:
        """Return the size of the records from `record_number` on, none of which is released."""
        if record_number >= self.record_count:
            return 0
        extent = self._record_ranges[record_number - self.record_count]
        return self._total_byte_count - extent.total_byte_count

    def _allocate_bytes(self, byte_count: int) -> int:
        ranges = self._free_ranges
        index = next(i for i, (start, stop) in enumerate(ranges) if stop - start > byte_count)
        start, stop = ranges[index]
        if start + byte_count > self._memory.byte_count:
            file_bytes = max(_MIN_FILE_BYTES, 2 * (start + byte_count))
            try:
                self._memory.resize(file_bytes)
            except OSError as error:
                raise MemoryError(
                    f"the pipeline process cannot enlarge its shared memory to {file_bytes} bytes "
                    f"({error.strerror}). Raise `ulimit -v` and `ulimit -f`, or set "
                    "TransformOptions(process_count=0)"
                ) from None
        ranges[index] = (start + byte_count, stop)
        return start
