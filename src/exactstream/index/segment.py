"""The block table of a segment, decoded on demand."""

from __future__ import annotations

from array import array
from bisect import bisect_right
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from exactstream.formats.base import Block, BlockRecord, Extent
from exactstream.index.layout import IndexPage
from exactstream.index.pages import unpack_columns

_decode_record = msgspec.msgpack.Decoder(BlockRecord).decode


class LoadedPage:
    """A page with the offsets that give access to any of its blocks.

    Attributes:
        byte_count: The approximate memory of the page.
    """

    __slots__ = ("_page", "_stored_position", "_table", "byte_count", "row_counts")

    def __init__(self, page: IndexPage, stored_position: int) -> None:
        row_counts, *columns = unpack_columns(page)
        self._page = replace(page, row_counts=[], record_sizes=[], columns=[])
        self._stored_position = stored_position
        table = np.stack([row_counts.cumsum(), columns[0].cumsum(), *columns], axis=1)
        self._table = table.astype(np.min_scalar_type(table.max()))
        self.row_counts = array("q", row_counts.tobytes())
        self.byte_count = len(page.records) + self._table.nbytes + row_counts.nbytes

    def get_block(self, index: int) -> Block:
        page, row_count, values = self._page, self.row_counts[index], self._table[index].tolist()
        row_stop, record_stop, record_size, decoded_size, start, size, checksum, is_copy = values
        if record_size:
            record = _decode_record(page.records[record_stop - record_size : record_stop])
            decoded_size, extents = record.decoded_byte_count, record.extents
            context = record.context
        else:
            extents, context = (Extent(start, start + size, checksum, is_copy > 0),), b""
        stored_position = self._stored_position + row_stop - row_count
        file_index = bisect_right(page.file_first_blocks, index) - 1
        return Block(
            page.files[file_index],
            stored_position,
            stored_position - page.file_first_row_ids[file_index],
            row_count,
            decoded_size,
            extents,
            context,
        )


class Segment(msgspec.Struct, gc=False):
    """Consecutive blocks, each with at least one row."""

    block_row_counts: Sequence[int]
    page: LoadedPage
    first_block: int

    def get_block(self, block_index: int) -> Block:
        """Return the block that has `block_row_counts[block_index]` rows."""
        return self.page.get_block(self.first_block + block_index)
