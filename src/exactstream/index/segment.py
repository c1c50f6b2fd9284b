"""The block table of a segment, decoded on demand."""

from __future__ import annotations

from array import array
from bisect import bisect_right
from collections.abc import Sequence
from copy import copy

import msgspec
import numpy as np
from msgspec.structs import replace

from exactstream.formats.base import Block, BlockRecord, Extent
from exactstream.index.layout import IndexPage
from exactstream.index.pages import unpack_columns

_decode_record = msgspec.msgpack.Decoder(BlockRecord).decode
_PAGE_OVERHEAD_BYTES = 1000  # The Python objects of a page with one file.


class LoadedPage:
    """A page with the offsets that give access to any of its blocks."""

    __slots__ = ("_page", "_stored_position", "_table", "row_counts")

    def __init__(self, page: IndexPage, stored_position: int) -> None:
        row_counts, *columns = unpack_columns(page)
        self._page = replace(page, row_counts=[], record_sizes=[], columns=[])
        self._stored_position = stored_position
        table = np.stack([row_counts.cumsum(), columns[0].cumsum(), *columns], axis=1)
        self._table = table.astype(np.min_scalar_type(table.max()))
        self.row_counts = array("q", row_counts.tobytes())

    @property
    def byte_count(self) -> int:
        """The approximate memory of the page."""
        array_bytes = self._table.nbytes + self.row_counts.itemsize * len(self.row_counts)
        return len(self._page.records) + array_bytes + _PAGE_OVERHEAD_BYTES

    def select_blocks(self, start: int, stop: int) -> LoadedPage:
        """Return a page of only these blocks, which does not keep this one in memory."""
        part, page, table = copy(self), self._page, self._table[start:stop].copy()
        first_file = bisect_right(page.file_first_blocks, start) - 1
        files = slice(first_file, bisect_right(page.file_first_blocks, stop - 1))
        records = slice(table.item(0, 1) - table.item(0, 2), table.item(-1, 1))
        table[:, 1] -= records.start
        part._table, part.row_counts = table, self.row_counts[start:stop]
        part._page = replace(
            page,
            files=page.files[files],
            file_first_blocks=[index - start for index in page.file_first_blocks[files]],
            file_first_row_ids=page.file_first_row_ids[files],
            records=page.records[records],
        )
        return part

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
