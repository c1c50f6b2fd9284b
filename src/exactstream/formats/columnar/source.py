"""Bounded reads of the file that is being indexed, and the classification of its errors."""

import io
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import cramjam
import msgspec
import pyarrow as pa

from exactstream.errors import DataError
from exactstream.formats.base import DamagedFileError

MAX_READ_BYTES = (1 << 31) - 1
"""The largest Parquet page or Arrow record batch. Indexing holds one at a time in memory."""

_READ_AHEAD_BYTES = 1 << 20


class SourceFile(io.RawIOBase):
    """The scanned file, as ranged reads and as a file object for pyarrow.

    Attributes:
        last_read: The offset and the result of the latest `read`.
    """

    def __init__(self, size: int, read_range: Callable[[int, int], bytes]) -> None:
        self._read_file_range = read_range
        self.size = size
        self.last_read = (0, b"")
        self._position = 0
        self._buffer_offset, self._buffer = 0, b""
        self._read_error: Exception | None = None

    def read_range(self, offset: int, length: int) -> bytes:
        if not 0 <= offset <= offset + length <= self.size:
            raise ValueError(f"it has {self.size} bytes, but needs {length} at offset {offset}")
        start = offset - self._buffer_offset
        if start < 0 or start + length > len(self._buffer):
            self._buffer = b""
            buffer_size = min(max(length, _READ_AHEAD_BYTES), self.size - offset)
            self._buffer, self._buffer_offset = self._fetch_range(offset, buffer_size), offset
            start = 0
        return self._buffer[start : start + length]

    def _fetch_range(self, offset: int, length: int) -> bytes:
        try:
            if length > MAX_READ_BYTES:
                raise DataError(
                    f"the page or record batch at byte {offset} has {length} bytes, and the limit "
                    f"is {MAX_READ_BYTES}; write the file in smaller batches"
                )
            return self._read_file_range(offset, offset + length)
        except Exception as error:
            self._read_error = error
            raise

    def read(self, size: int = -1) -> bytes:
        remaining_size = max(0, self.size - self._position)
        length = remaining_size if size < 0 else min(size, remaining_size)
        self.last_read = (self._position, self.read_range(self._position, length))
        self._position += length
        return self.last_read[1]

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self.size)[whence]
        return self._position

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    @contextmanager
    def report_damage(self, format_name: str) -> Iterator[None]:
        """Turn a parser's exception into `DamagedFileError`, unless storage or memory failed."""
        try:
            yield
        except (
            pa.ArrowException,
            cramjam.DecompressionError,
            msgspec.ValidationError,
            EOFError,
            OSError,
            ValueError,
        ) as error:
            # pyarrow raises OSError for malformed data too, and rewraps some storage errors.
            if self._read_error:
                raise self._read_error from None
            reason = " ".join(str(error).split())
            if isinstance(error, MemoryError | NotImplementedError):
                raise DataError(f"cannot decode the {format_name} file: {reason}") from error
            raise DamagedFileError(f"not a valid {format_name} file: {reason}") from error
