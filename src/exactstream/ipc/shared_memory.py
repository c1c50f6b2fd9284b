"""Shared memory, and a queue of records in it with one writer and any number of readers.

A queue's memory starts with the writer's counters. The records follow as a linked list: each starts
with the offset, size and checksum of the next. Reading takes no system call, so it never hands over
the GIL.
"""

import mmap
import os
import struct
from bisect import bisect_left
from collections import deque
from collections.abc import Sequence
from io import FileIO
from typing import Any, NamedTuple, Self

import xxhash

_POINTER = struct.Struct("3Q")
_COUNTERS_OFFSET = 64
_HEADER_BYTES = 4096
_MIN_FILE_BYTES = 256 << 20  # Sparse. After each resize, all processes fault in every page again.
_HAS_ORDERED_STORES = os.uname().machine == "x86_64"  # Python has no memory barriers.


class SharedMemory:
    """A memory file that processes share through `descriptor`, which this object then owns.

    It has no name, so the kernel frees it with its last user, even after SIGKILL. It does not count
    towards the size limit of `/dev/shm`.
    """

    def __init__(self, descriptor: int) -> None:
        self._file = FileIO(descriptor, "r+")
        self._map_file()

    @classmethod
    def create(cls, byte_count: int) -> Self:
        if hasattr(os, "memfd_create"):
            descriptor = os.memfd_create("exactstream")
        else:
            import tempfile

            with tempfile.TemporaryFile() as file:
                descriptor = os.dup(file.fileno())
        os.ftruncate(descriptor, byte_count)
        return cls(descriptor)

    @property
    def byte_count(self) -> int:
        return len(self._view)

    def fileno(self) -> int:
        return self._file.fileno()

    def get_view(self, offset: int, byte_count: int) -> memoryview:
        """Return a writable view, which stays valid when any process enlarges the file."""
        if offset + byte_count > len(self._view):
            self._map_file()
        return self._view[offset : offset + byte_count]

    def resize(self, byte_count: int) -> None:
        self._file.truncate(byte_count)
        self._map_file()

    def close(self) -> None:
        """Release the file. It is unmapped once the views of `get_view` are gone."""
        self._file.close()
        self._view = memoryview(b"")

    def _map_file(self) -> None:
        self._view = memoryview(mmap.mmap(self.fileno(), 0))


class MessageBuffer:
    """Carries the byte strings of one message at a time, which saves three of a socket's copies."""

    def __init__(self, memory: SharedMemory) -> None:
        self._map = mmap.mmap(memory.fileno(), 0)

    def write_values(self, values: list[bytes]) -> list[bytes] | list[int]:
        """Return the argument of the peer's `read_values`: the lengths, if the values fit."""
        if sum(map(len, values)) > len(self._map):
            return values
        self._map.seek(0)
        return list(map(self._map.write, values))

    def read_values(self, lengths: list[Any]) -> list[bytes]:
        if not lengths or type(lengths[0]) is not int:
            return lengths
        self._map.seek(0)
        return list(map(self._map.read, lengths))


def _compute_checksum(record: memoryview, offset: int, record_number: int) -> int:
    """Detect a partly written pointer, and on ARM one that became visible before its record."""
    seed = xxhash.xxh3_64_intdigest(_POINTER.pack(offset, len(record), record_number))
    return seed if _HAS_ORDERED_STORES else xxhash.xxh3_64_intdigest(record, seed)


class RecordReader:
    """One reader's position in a queue. Pass `memory` to open another process's queue.

    Attributes:
        counters: The values of `RecordWriter.write_counters`. They remain readable after `close`.
    """

    def __init__(self, memory: SharedMemory | None = None) -> None:
        self.memory = memory or SharedMemory.create(_HEADER_BYTES)
        self.read_count = 0
        self.counters = self.memory.get_view(0, _HEADER_BYTES)[_COUNTERS_OFFSET:].cast("q")
        self._pointer_offset = 0

    def close(self) -> None:
        self.counters = memoryview(bytearray(self.counters)).cast("q")
        self.memory.close()

    def read_record(self) -> memoryview | None:
        """Return the next record, if it is written. It is valid until the writer releases it."""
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

    def write_counters(self, counters: Sequence[int]) -> None:
        data = struct.pack(f"{len(counters)}q", *counters)  # `pack_into` would zero them first.
        self._memory.get_view(_COUNTERS_OFFSET, len(data))[:] = data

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
