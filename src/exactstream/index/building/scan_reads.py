"""The reads of the data file that is being scanned."""

import io
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import cast

from exactstream.formats.base import Extent
from exactstream.index.building.listing import DataFile, create_deleted_file_error
from exactstream.storage import ObjectChangedError, ObjectVersion, Store, open_object

_MAX_PRELOADED_FILE_BYTES = 1 << 20
_PROGRESS_STEP_BYTES = 16 << 20
_MAX_RECENT_READ_BYTES = 32 << 20
_MAX_RECENT_READ_COUNT = 32
_EXTENT_READ_AHEAD_BYTES = 1 << 20

ReportBytes = Callable[[int], object]
"""Receives the number of bytes that were scanned since the last call."""


class DataReader:
    """Reads data files in their listed versions."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self.is_remote = store.is_remote

    def read_range(self, file: ObjectVersion, start: int, stop: int) -> bytes:
        """Read only `file.version`, since later builds reuse the scan by that version."""
        read = partial(self._store.read_range, file.name, start, stop, object_size=file.size)
        if file.version and self.is_remote:
            read = partial(read, object_version=file.version)
        try:
            return read()
        except FileNotFoundError as error:
            raise create_deleted_file_error(error) from None

    def read_head(self, path: str, size: int) -> bytes:
        """Implements `FileScan.read_other_head`."""
        try:
            with suppress(ObjectChangedError):
                return self._store.read_range(path, 0, size, object_size=None)
            return self._store.read_range(path, 0, min(size, self._store.get_object_size(path)))
        except (FileNotFoundError, ObjectChangedError):
            return b""


class _RecentReads:
    """Reads one file and keeps the latest ranges, so that hashing a block rarely needs a read."""

    def __init__(self, reader: DataReader, file: DataFile) -> None:
        self._reader = reader
        self._file = file
        self._ranges: deque[tuple[int, bytes]] = deque()
        self._byte_count = 0
        self.is_remote = reader.is_remote

    def read_range(self, name: str, start: int, stop: int, *, object_size: int) -> bytes:
        self._byte_count += stop - start
        while self._ranges and (
            self._byte_count > _MAX_RECENT_READ_BYTES or len(self._ranges) == _MAX_RECENT_READ_COUNT
        ):
            self._byte_count -= len(self._ranges.pop()[1])
        data = self._reader.read_range(
            ObjectVersion(name, object_size, self._file.version), start, stop
        )
        self._ranges.appendleft((start, data))
        return data

    def read_extent(self, extent: Extent) -> bytes:
        path, size, start, stop = self._file.path, self._file.size, extent.start, extent.stop
        for offset, data in self._ranges:
            if offset <= start and stop <= offset + len(data):
                return data[start - offset : stop - offset]
        read_stop = min(size, stop + _EXTENT_READ_AHEAD_BYTES * self.is_remote)
        return self.read_range(path, start, read_stop, object_size=size)[: stop - start]


class ProgressReader(io.BufferedReader):
    """Reports the bytes that are read, in large steps that add up to the file's size."""

    def __init__(self, reader: DataReader, file: DataFile, report_bytes: ReportBytes) -> None:
        self.recent_reads = _RecentReads(reader, file)
        self._file = file
        self._report_bytes = report_bytes
        self._read_byte_count = 0
        self.unreported_byte_count = file.size
        if file.size <= _MAX_PRELOADED_FILE_BYTES:
            super().__init__(io.BytesIO(self.read_range(0, file.size)))
        else:
            super().__init__(open_object(cast(Store, self.recent_reads), file.path, file.size))

    def read(self, size: int | None = -1, /) -> bytes:
        return self._count_bytes(super().read(size))

    def read_range(self, start: int, stop: int) -> bytes:
        path, size = self._file.path, self._file.size
        return self._count_bytes(self.recent_reads.read_range(path, start, stop, object_size=size))

    def _count_bytes(self, data: bytes) -> bytes:
        self._read_byte_count += len(data)
        if _PROGRESS_STEP_BYTES <= self._read_byte_count < self.unreported_byte_count:
            self._report_bytes(self._read_byte_count)
            self.unreported_byte_count -= self._read_byte_count
            self._read_byte_count = 0
        return data
