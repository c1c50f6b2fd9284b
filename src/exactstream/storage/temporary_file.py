"""Temporary files without a directory entry, so that a killed process leaves none behind."""

import io
import os
import tempfile
from typing import IO, Any

from exactstream.errors import StorageError


class _RawTemporaryFile(io.FileIO):
    def write(self, data: Any, /) -> int:
        try:
            return super().write(data)
        except OSError as error:
            raise create_write_error(error) from None


def create_write_error(error: OSError) -> StorageError:
    reason = f"{error.strerror} (TMPDIR selects the directory of temporary files)"
    return StorageError(error.errno, reason, tempfile.gettempdir())


def open_temporary_file() -> IO[bytes]:
    """Return a new file. While it is open, its `name` is a path for `Store.upload_file`."""
    with tempfile.TemporaryFile() as file:
        raw_file = _RawTemporaryFile(os.dup(file.fileno()), "r+")
    raw_file.name = f"/proc/self/fd/{raw_file.fileno()}"
    return io.BufferedRandom(raw_file)
