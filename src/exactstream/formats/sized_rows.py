"""Blocks of consecutive rows whose sizes the index stores: Megatron, MDS and WebDataset."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Collection, Iterator, Sequence
from itertools import pairwise

import numpy as np
import zstandard

from exactstream.errors import ConfigurationError
from exactstream.formats.base import (
    Block,
    BlockRecord,
    DamagedFileError,
    Extent,
    FetchedBlocks,
    FileRecord,
    FileScan,
    IntArray,
    Payload,
    ReadOptions,
    create_extent,
)
from exactstream.formats.compressed import thread_state
from exactstream.formats.json_scan import MAX_ROW_BYTES
from exactstream.formats.row_table import ByteRowCodec, OpenBlocks, collect_byte_rows


def encode_sizes(offsets: IntArray) -> bytes:
    """Return the differences of `offsets` in the smallest unsigned type."""
    sizes = np.diff(offsets)
    return sizes.astype(f"<u{np.min_scalar_type(sizes.max()).itemsize}").tobytes()


def decode_offsets(data: bytes, row_count: int) -> IntArray:
    """Invert `encode_sizes`, for offsets that start at 0."""
    item_size = len(data) // row_count
    return np.frombuffer(bytes(item_size) + data, f"<u{item_size}").astype(np.int64).cumsum()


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


class SampleDecoder(ABC):
    """The base of a `BlockDecoder` for blocks that are the bytes of consecutive rows."""

    def __init__(self, options: ReadOptions) -> None:
        self._columns = options.columns

    @abstractmethod
    def get_codec(self, file: FileRecord) -> ByteRowCodec:
        """Return the codec for the results of `split_block`."""

    def select_extents(self, block: Block) -> Sequence[Extent]:
        return block.extents

    def open_blocks(self, blocks: FetchedBlocks) -> Iterator[OpenBlocks]:
        yield collect_byte_rows(
            (self.get_codec(block.file), *self._locate_rows(block, payload))
            for block, payload in blocks
        )

    def encode_rows(self, block: Block, payload: Payload) -> list[bytes]:
        return self.split_block(block, payload)

    def get_copy_codec(self, file: FileRecord) -> ByteRowCodec:
        return self.get_codec(file)

    def split_block(self, block: Block, payload: Payload) -> list[bytes]:
        data, offsets = self._locate_rows(block, payload)
        return [data[start:stop] for start, stop in pairwise(offsets.tolist())]

    def _locate_rows(self, block: Block, payload: Payload) -> tuple[bytes, IntArray]:
        """Return the rows of a result of `create_sample_block`, and their boundaries."""
        data = payload[0]
        if block.extents[0].is_in_sidecar:
            data = thread_state.zstd_decompressor.decompress(data)
        return bytes(data), decode_offsets(block.context, block.row_count)
