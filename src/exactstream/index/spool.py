"""The *spool*: encoded rows in temporary files, between their scan and their shuffle.

A rank opens the files, and its processes append to them and read them. They have no directory
entry, so a killed build leaves no row behind. See journal/build-speed.md.
"""

import os
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest

from exactstream.errors import StorageError
from exactstream.formats.base import IntArray
from exactstream.formats.compressed import thread_state
from exactstream.order.ragged import expand_ranges
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import compute_offsets, group_indices
from exactstream.storage.temporary_file import create_write_error, open_temporary_file

# The space that a data file needs in the spool, relative to its size.
COMPRESSED_SIZE_RATIO, UNCOMPRESSED_SIZE_RATIO = 2, 8
_MAX_FILE_COUNT = 32  # The writes to one file are serial.
_WRITE_BYTES = 512 << 10
_READ_BYTES = 1 << 20
# The columns of a file's table, which has a row for each *piece*: the rows of one scanned block.
_ROW_COUNT, _START, _SIZE, _CHECKSUM, _IS_COMPRESSED = range(_COLUMN_COUNT := 5)

_encode_piece = msgspec.msgpack.Encoder().encode
_decode_piece = msgspec.msgpack.Decoder(list[bytes]).decode


class SpooledFile(NamedTuple):
    """The location of the table of a data file's pieces."""

    spool_path: str
    start: int
    size: int


def measure_available_bytes() -> int:
    """Return the default of `max_temporary_bytes`. Other temporary files need the other half."""
    return shutil.disk_usage(tempfile.gettempdir()).free // 2


def can_share_spool() -> bool:
    """A process that has changed its user cannot let its children open its descriptors."""
    return Path("/proc/self/fd").stat().st_uid == os.geteuid()


class Spool(ExitStack):
    """The open files, and by its path each data file that they hold."""

    def __init__(self) -> None:
        super().__init__()
        self.files: dict[str, SpooledFile] = {}
        self._paths: dict[int, str] = {}

    def get_path(self, task_number: int) -> str:
        """Return a path at which any process of this user can open a file for one task."""
        if (number := task_number % _MAX_FILE_COUNT) not in self._paths:
            descriptor = self.enter_context(open_temporary_file()).fileno()
            self._paths[number] = f"{Path('/proc/self').resolve()}/fd/{descriptor}"
        return self._paths[number]


class SpoolWriter:
    """Appends one data file's rows. It compresses those after the first `uncompressed_bytes`."""

    def __init__(self, spool_path: str, uncompressed_bytes: int) -> None:
        self._path, self._uncompressed_bytes = spool_path, uncompressed_bytes
        self.discard_rows()

    def discard_rows(self) -> None:
        self._table: list[IntArray] = []
        self._pieces: list[bytes] = []
        self._entries: list[tuple[int, ...]] = []
        self._buffered_byte_count = 0

    def add_rows(self, rows: list[bytes]) -> None:
        if not rows:
            return
        self._uncompressed_bytes -= len(piece := _encode_piece(rows))
        if is_compressed := self._uncompressed_bytes < 0:
            piece = self._compressor.compress(piece)
        checksum = _compute_checksum(piece)
        self._entries.append(
            (len(rows), self._buffered_byte_count, len(piece), checksum, is_compressed)
        )
        self._pieces.append(piece)
        self._buffered_byte_count += len(piece)
        if self._buffered_byte_count >= _WRITE_BYTES:
            self._write_pieces()

    def finish_file(self) -> SpooledFile:
        self._write_pieces()
        data = np.concatenate(self._table).tobytes()
        return SpooledFile(self._path, self._append_bytes(data), len(data))

    def _write_pieces(self) -> None:
        entries = np.array(self._entries, np.int64).reshape(-1, _COLUMN_COUNT)
        entries[:, _START] += self._append_bytes(b"".join(self._pieces))
        self._table.append(entries)
        self._pieces, self._entries, self._buffered_byte_count = [], [], 0

    def _append_bytes(self, data: bytes) -> int:
        """Return the offset of `data`. Other processes append too, so it needs a single write."""
        try:
            with Path(self._path).open("ab", buffering=0) as file:
                while file.write(data) < len(data):  # The repetition raises the cause.
                    pass
                return file.tell() - len(data)
        except OSError as error:
            raise create_write_error(error) from None

    @cached_property
    def _compressor(self) -> zstandard.ZstdCompressor:
        return zstandard.ZstdCompressor(1)


def _compute_checksum(piece: bytes | memoryview) -> int:
    return xxh3_64_intdigest(piece) >> 1


class SpoolReader:
    """Reads the rows `row_ids` of consecutive data files, or parts of them."""

    def __init__(
        self, files: Sequence[SpooledFile], row_ids: RowRanges, resources: ExitStack
    ) -> None:
        descriptors = {
            path: resources.enter_context(Path(path).open("rb", buffering=0)).fileno()  # noqa: SIM115
            for path in {file.spool_path for file in files}
        }
        parts, first_row_id = [], 0
        for path, start, size in files:
            data = os.pread(descriptors[path], size, start)
            table = np.frombuffer(data, np.int64).reshape(-1, _COLUMN_COUNT)
            offsets = first_row_id + compute_offsets(table[:, _ROW_COUNT])
            columns = [table, offsets[:-1], np.full(len(table), descriptors[path])]
            parts.append(np.column_stack(columns)[np.diff(row_ids.count_rows_before(offsets)) > 0])
            first_row_id = offsets.item(-1)
        self._pieces: IntArray = np.concatenate(parts)

    def iterate_rows(self, row_ids: RowRanges) -> Iterator[tuple[list[bytes], IntArray]]:
        """Yield the rows of the pieces that hold any of `row_ids`, with ascending IDs."""
        starts, counts = self._pieces[:, _COLUMN_COUNT], self._pieces[:, _ROW_COUNT]
        is_needed = row_ids.count_rows_before(starts) < row_ids.count_rows_before(starts + counts)
        pieces = self._pieces[is_needed]
        sizes = pieces[:, _SIZE] << 2 * pieces[:, _IS_COMPRESSED]
        for indices in group_indices(sizes.cumsum() // _READ_BYTES):
            rows: list[bytes] = []
            for _, start, size, checksum, is_compressed, _, descriptor in pieces[indices].tolist():
                if _compute_checksum(piece := os.pread(descriptor, size, start)) != checksum:
                    raise StorageError(
                        f"a temporary file in {tempfile.gettempdir()} fails its checksum; run this "
                        "build again"
                    )
                if is_compressed:
                    piece = thread_state.zstd_decompressor.decompress(piece)
                rows += _decode_piece(piece)
            yield rows, expand_ranges(pieces[indices, _COLUMN_COUNT], pieces[indices, _ROW_COUNT])
