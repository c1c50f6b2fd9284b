"""Blocks of consecutive rows whose sizes the index stores: Megatron, MDS and WebDataset."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import accumulate
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import zstandard
from numpy.typing import NDArray

from exactstream.errors import ConfigurationError
from exactstream.formats.base import (
    Block,
    BlockRecord,
    DamagedFileError,
    Extent,
    FileRecord,
    FileScan,
    IntArray,
    Payload,
    ReadOptions,
    create_extent,
)
from exactstream.formats.compressed import thread_state
from exactstream.formats.json_scan import MAX_ROW_BYTES

DecodeRow: TypeAlias = Callable[[Any, int, int], Any]
"""Takes a block's data and the start and stop of a row. Raises `ValueError` for a bad row."""


def encode_sizes(offsets: IntArray) -> bytes:
    """Return the differences of `offsets` in the smallest unsigned type."""
    sizes = np.diff(offsets)
    return sizes.astype(f"<u{np.min_scalar_type(sizes.max()).itemsize}").tobytes()


def decode_sizes(data: bytes, row_count: int) -> NDArray[Any]:
    """Invert `encode_sizes`."""
    return np.frombuffer(data, f"<u{len(data) // row_count}")


def check_row_size(byte_count: int) -> None:
    if byte_count > MAX_ROW_BYTES:
        raise DamagedFileError(
            f"a row has {byte_count} bytes or more, and the limit is {MAX_ROW_BYTES}"
        )


def check_columns(columns: Sequence[str] | None, names: Collection[str], path: str) -> None:
    """Raise `ConfigurationError` unless the file's column `names` include all of `columns`."""
    for column in columns or ():
        if column not in names:
            raise ConfigurationError(
                f"columns includes {column!r}, but {path!r} has only the columns {list(names)}"
            )


def group_rows(offsets: IntArray, block_size: int) -> Iterator[IntArray]:
    """Cut the ascending boundaries of rows into those of blocks of at least `block_size`."""
    start = 0
    while start < len(offsets) - 1:
        stop = int(offsets.searchsorted(offsets[start] + block_size))
        yield offsets[start : stop + 1]
        start = stop


def create_sample_block(
    scan: FileScan, data: bytes, offsets: IntArray, is_copied: bool
) -> BlockRecord:
    """Return the record of `data`, which holds the rows between `offsets`.

    A block of a compressed file `is_copied` to the sidecar as one zstd frame.
    """
    if is_copied:
        extent = scan.sidecar.append_extent(zstandard.compress(data))
    else:
        extent = create_extent(offsets.item(0), data)
    return BlockRecord(len(offsets) - 1, len(data), (extent,), encode_sizes(offsets))


class OpenBlock(NamedTuple):
    """Row `i` is `decode_row(data, offsets[i], offsets[i + 1])`."""

    data: Any
    offsets: Sequence[int]
    decode_row: DecodeRow


class SizedRows(NamedTuple):
    """Implements `BlockRows`."""

    block: OpenBlock
    row_order: IntArray

    def decode_rows(self, start: int, stop: int) -> tuple[list[Any], dict[int, Exception]]:
        data, offsets, decode_row = self.block
        rows: list[Any] = []
        errors: dict[int, Exception] = {}
        for index in self.row_order[start:stop].tolist():
            try:
                rows.append(decode_row(data, offsets[index], offsets[index + 1]))
            except ValueError as error:
                errors[len(rows)] = error.with_traceback(None)
                rows.append(None)
        return rows, errors


class SampleDecoder(ABC):
    """The base of a `BlockDecoder` for the records of `create_sample_block`."""

    def __init__(self, options: ReadOptions) -> None:
        self._columns = options.columns

    @abstractmethod
    def _create_sample_decoder(self, file: FileRecord) -> DecodeRow: ...

    def select_extents(self, block: Block) -> Sequence[Extent]:
        return block.extents

    def open_block(self, block: Block, payload: Payload, row_order: IntArray) -> SizedRows:
        return SizedRows(self._load_block(block, payload), row_order)

    def _load_block(self, block: Block, payload: Payload) -> OpenBlock:
        if not isinstance(data := payload[0], OpenBlock):
            if block.extents[0].is_in_sidecar:
                data = thread_state.zstd_decompressor.decompress(data)
            sizes = decode_sizes(block.context, block.row_count).tolist()
            offsets = list(accumulate(sizes, initial=0))
            decode_row = self._create_sample_decoder(block.file)
            data = payload[0] = OpenBlock(bytes(data), offsets, decode_row)
        return data
