"""Temporary files without a directory entry, so that a killed process leaves none behind."""

import io
import os
import tempfile
from collections.abc import Sequence
from typing import IO, Any

import numpy as np

from exactstream.order.ragged import EMPTY_INTEGERS
from exactstream.order.shuffle import IntArray

_OFFSET_BYTES = 8


class _RawTemporaryFile(io.FileIO):
    def write(self, data: Any, /) -> int:
        try:
            return super().write(data)
        except OSError as error:
            reason = f"{error.strerror} (TMPDIR selects the directory of temporary files)"
            raise OSError(error.errno, reason, tempfile.gettempdir()) from None


def open_temporary_file() -> IO[bytes]:
    """Return a new file. While it is open, its `name` is a path for `Store.upload_file`."""
    with tempfile.TemporaryFile() as file:
        raw_file = _RawTemporaryFile(os.dup(file.fileno()), "r+")
    raw_file.name = f"/proc/self/fd/{raw_file.fileno()}"
    return io.BufferedRandom(raw_file)


class SpilledRows:
    """A list of rows in two empty files. Its memory does not grow with the row count."""

    def __init__(self, data_file: IO[bytes], offset_file: IO[bytes]) -> None:
        self._data_file = data_file
        self._offset_file = offset_file
        offset_file.write(bytes(_OFFSET_BYTES))

    def append_rows(self, rows: Sequence[bytes]) -> None:
        sizes = np.fromiter(map(len, rows), np.int64, len(rows))
        self._offset_file.write((self._data_file.tell() + sizes.cumsum()).tobytes())
        self._data_file.write(b"".join(rows))

    def read_ranges(self, bounds: IntArray) -> tuple[bytes, IntArray]:
        """Return the concatenated rows of ranges, and each row's size. No append may follow.

        `bounds` alternates the start and the stop of each range.
        """
        data, sizes = io.BytesIO(), [EMPTY_INTEGERS]
        for start, stop in bounds.reshape(-1, 2).tolist():
            self._offset_file.seek(start * _OFFSET_BYTES)
            encoded_offsets = self._offset_file.read((stop + 1 - start) * _OFFSET_BYTES)
            offsets = np.frombuffer(encoded_offsets, np.int64)
            self._data_file.seek(offsets.item(0))
            data.write(self._data_file.read(offsets.item(-1) - offsets.item(0)))
            sizes.append(offsets[1:] - offsets[:-1])
        return data.getvalue(), np.concatenate(sizes)
