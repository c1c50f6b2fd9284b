"""The *spool*: encoded rows in temporary files, between their scan and their shuffle.

A rank opens the files, and its processes append to them and read them. They have no directory
entry, so a killed build leaves no row behind. See journal/build-speed.md.
"""

import os
import shutil
import tempfile
from array import array
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest

from exactstream.errors import StorageError
from exactstream.formats.base import Buffer, IntArray
from exactstream.formats.compressed import thread_state
from exactstream.index.shuffled.partitions import PackedRows
from exactstream.order.ragged import expand_ranges
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import compute_offsets, group_indices
from exactstream.storage.temporary_file import create_write_error, open_temporary_file

# The space that a data file needs in the spool, relative to its size.
COMPRESSED_SIZE_RATIO, UNCOMPRESSED_SIZE_RATIO = 2, 8
_MAX_FILE_COUNT = 32  # The writes to one file are serial.
_WRITE_BYTES = 512 << 10
_READ_BYTES = 1 << 20
_MAX_WRITTEN_PIECE_COUNT = 512  # `writev` takes 1,024.
# The columns of a file's table, which has a row for each *piece*: the rows of one scanned block,
# after their 32-bit sizes. A piece without a compressed size is not compressed.
_ROW_COUNT, _START, _DATA_SIZE, _COMPRESSED_SIZE, _CHECKSUM = range(_COLUMN_COUNT := 5)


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
        piece = b"".join([head := array("I", map(len, rows)).tobytes(), *rows])
        data, compressed_size = memoryview(piece)[len(head) :], 0
        self._uncompressed_bytes -= len(piece)
        if self._uncompressed_bytes < 0:
            compressed_size = len(piece := self._compressor.compress(piece))
        entry = len(rows), self._buffered_byte_count, len(data), compressed_size
        self._entries.append((*entry, _compute_checksum(head, data)))
        self._pieces.append(piece)
        self._buffered_byte_count += len(piece)
        is_full = len(self._pieces) == _MAX_WRITTEN_PIECE_COUNT
        if is_full or self._buffered_byte_count >= _WRITE_BYTES:
            self._write_pieces()

    def finish_file(self) -> SpooledFile:
        self._write_pieces()
        data = np.concatenate(self._table).tobytes()
        return SpooledFile(self._path, self._append_bytes([data]), len(data))

    def _write_pieces(self) -> None:
        entries = np.array(self._entries, np.int64).reshape(-1, _COLUMN_COUNT)
        entries[:, _START] += self._append_bytes(self._pieces)
        self._table.append(entries)
        self._pieces, self._entries, self._buffered_byte_count = [], [], 0

    def _append_bytes(self, parts: list[bytes]) -> int:
        """Return the offset of `parts`. Other processes append too, so they need a single write."""
        size = sum(map(len, parts))
        try:
            with Path(self._path).open("ab", buffering=0) as file:
                while os.writev(file.fileno(), parts) < size:  # The repetition raises the cause.
                    pass
                return file.tell() - size
        except OSError as error:
            raise create_write_error(error) from None

    @cached_property
    def _compressor(self) -> zstandard.ZstdCompressor:
        return zstandard.ZstdCompressor(1)


def _compute_checksum(head: Buffer, data: Buffer) -> int:
    return xxh3_64_intdigest(data, xxh3_64_intdigest(head)) >> 1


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

    def count_bytes(self, row_ids: RowRanges) -> int:
        """Return the size of the result of `read_rows`."""
        return int(self._select_pieces(row_ids)[:, _DATA_SIZE].sum())

    def _select_pieces(self, row_ids: RowRanges) -> IntArray:
        starts, counts = self._pieces[:, _COLUMN_COUNT], self._pieces[:, _ROW_COUNT]
        is_needed = row_ids.count_rows_before(starts) < row_ids.count_rows_before(starts + counts)
        return self._pieces[is_needed]

    def read_rows(self, row_ids: RowRanges) -> tuple[PackedRows, RowRanges]:
        """Return the rows of the pieces that hold any of `row_ids`, and the IDs of all those."""
        starts = (pieces := self._select_pieces(row_ids))[:, _COLUMN_COUNT]
        return _read_pieces(pieces), RowRanges(starts, starts + pieces[:, _ROW_COUNT])

    def iterate_rows(self, row_ids: RowRanges) -> Iterator[tuple[PackedRows, IntArray]]:
        """Like `read_rows`, in parts."""
        pieces = self._select_pieces(row_ids)
        for indices in group_indices(pieces[:, _DATA_SIZE].cumsum() // _READ_BYTES):
            part = pieces[indices]
            yield _read_pieces(part), expand_ranges(part[:, _COLUMN_COUNT], part[:, _ROW_COUNT])


def _read_pieces(pieces: IntArray) -> PackedRows:
    sizes = np.empty(pieces[:, _ROW_COUNT].sum(), np.uint32)
    free_data = all_data = np.empty(pieces[:, _DATA_SIZE].sum(), np.uint8).data
    free_heads = sizes.view(np.uint8).data
    for row_count, start, size, compressed_size, checksum, _, descriptor in pieces.tolist():
        head, free_heads = free_heads[: 4 * row_count], free_heads[4 * row_count :]
        data, free_data = free_data[:size], free_data[size:]
        if compressed_size:
            with suppress(zstandard.ZstdError, ValueError):  # The checksum reports it.
                frame = os.pread(descriptor, compressed_size, start)
                piece = memoryview(thread_state.zstd_decompressor.decompress(frame))
                head[:], data[:] = piece[: len(head)], piece[len(head) :]
        else:
            os.preadv(descriptor, [head, data], start)
        if _compute_checksum(head, data) != checksum:
            raise StorageError(
                f"a temporary file in {tempfile.gettempdir()} fails its checksum; run this build "
                "again"
            )
    return PackedRows(all_data, sizes.astype(np.int64))
