"""The block table of a segment, decoded on demand."""

from __future__ import annotations

from array import array
from bisect import bisect_right
from itertools import accumulate

import msgspec

from exactstream.formats.base import Block, BlockRecord
from exactstream.index.layout import Page

_decode_record = msgspec.msgpack.Decoder(BlockRecord).decode


class LoadedPage:
    """A page with the offsets that give access to any of its blocks."""

    __slots__ = ("_first_row_ids", "_page", "_record_offsets", "row_counts")

    def __init__(self, page: Page, first_row_id: int) -> None:
        self._page = page
        self._first_row_ids = array("q", accumulate(page.row_counts, initial=first_row_id))
        self._record_offsets = array("q", accumulate(page.record_sizes, initial=0))
        self.row_counts = page.row_counts

    @property
    def byte_count(self) -> int:
        """The approximate memory of the page."""
        return len(self._page.records) + 32 * len(self.row_counts)

    def get_block(self, index: int) -> Block:
        page, offsets, first_row_id = self._page, self._record_offsets, self._first_row_ids[index]
        record = _decode_record(page.records[offsets[index] : offsets[index + 1]])
        file_index = bisect_right(page.file_first_blocks, index) - 1
        return Block(
            page.files[file_index],
            first_row_id,
            first_row_id - page.file_first_row_ids[file_index],
            record.row_count,
            record.decoded_byte_count,
            record.extents,
            record.context,
        )


class Segment(msgspec.Struct, gc=False):
    """Consecutive blocks, each with at least one row."""

    block_row_counts: list[int]
    page: LoadedPage
    first_block: int

    def get_block(self, block_index: int) -> Block:
        """Return the block that has `block_row_counts[block_index]` rows."""
        return self.page.get_block(self.first_block + block_index)
