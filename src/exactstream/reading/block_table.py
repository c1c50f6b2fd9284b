"""Maps positions to blocks and rows, with the pages of a source's index that are in memory."""

from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np

from exactstream.index.row_selection import RowSelection
from exactstream.order.layout import CorpusShape
from exactstream.order.layout_base import Layout
from exactstream.order.ragged import extend_array
from exactstream.order.shuffle import IntArray

_MIN_KEPT_BYTES = 1 << 20


class SourceShape(CorpusShape, Protocol):
    """What the scheduler needs of an `Index`. It reads nothing through it."""

    row_count: int
    stored_byte_count: int
    decoded_byte_count: int
    blocks_per_segment: int
    segments_per_page: int
    segment_row_offsets: IntArray
    selection: RowSelection

    @property
    def has_high_latency(self) -> bool: ...


class BlockPage(Protocol):
    """The block records of consecutive segments, which one read returns."""

    @property
    def row_counts(self) -> Sequence[int]: ...

    @property
    def byte_count(self) -> int: ...

    def get_block(self, index: int) -> Any: ...


class LocatedRows(NamedTuple):
    block_ids: IntArray  # Blocks that follow each other in the corpus have consecutive IDs.
    row_indices: IntArray  # In the block.
    stored_positions: IntArray


class BlockTable:
    """Holds pages of one source. Their blocks form one array, so that one search finds all rows."""

    def __init__(self, source: SourceShape) -> None:
        self.byte_count = 0
        self._source = source
        self._blocks_per_page = source.blocks_per_segment * source.segments_per_page
        self._pages: dict[int, BlockPage] = {}
        page_count = -(-len(source.segment_row_counts) // source.segments_per_page)
        self._first_blocks = np.full(page_count, -1, np.int32)  # Indices into `_row_offsets`.
        self._use_numbers = np.zeros(page_count, np.int32)  # 0 until a page is first used.
        self._use_number = 0
        self._row_offsets: IntArray = np.zeros(1, np.int64)
        self._block_count = 0

    def find_missing_pages(self, segment_ids: IntArray) -> tuple[IntArray, IntArray]:
        """Return the offsets in `segment_ids` whose pages are not held, and those pages."""
        page_ids = segment_ids // self._source.segments_per_page
        offsets = (self._first_blocks[page_ids] < 0).nonzero()[0]
        return offsets, page_ids[offsets]

    def add_page(self, page_id: int, page: BlockPage) -> None:
        start, stop = self._block_count, self._block_count + len(page.row_counts)
        if stop >= len(self._row_offsets):
            self._row_offsets = extend_array(self._row_offsets, 3 * stop // 2 + 1)
        offsets = self._row_offsets[start : stop + 1]
        offsets[1:] = page.row_counts
        offsets.cumsum(out=offsets)
        self._pages[page_id], self._first_blocks[page_id], self._block_count = page, start, stop
        self.byte_count += page.byte_count + offsets.nbytes

    def locate_rows(self, layout: Layout, segment_ids: IntArray, offsets: IntArray) -> LocatedRows:
        """Complete a non-empty result of `layout.locate_positions`, whose pages are held."""
        source, row_offsets = self._source, self._row_offsets[: self._block_count + 1]
        page_ids = segment_ids // source.segments_per_page
        self._use_number += 1
        self._use_numbers[page_ids] = self._use_number
        first_block_ids = segment_ids * source.blocks_per_segment
        first_blocks = first_block_ids - page_ids * self._blocks_per_page
        first_blocks += self._first_blocks[page_ids]
        block_positions = source.segment_row_offsets[segment_ids]
        if layout.permutes_blocks:
            offsets = layout.locate_rows(
                segment_ids, offsets, self._get_row_counts
            ).stored_positions
            offsets -= block_positions
        rows = row_offsets[first_blocks] + offsets
        blocks = first_blocks
        if source.blocks_per_segment > 1:
            blocks = row_offsets[1:].searchsorted(rows, "right")
        starts, block_indices = row_offsets[blocks], blocks - first_blocks
        row_indices = rows - starts
        block_positions += offsets - row_indices
        if not layout.permutes_blocks:
            row_counts = row_offsets[1:][blocks] - starts
            row_indices = layout.permute_rows(
                segment_ids, block_indices, row_counts, row_indices, block_positions
            )
        return LocatedRows(
            first_block_ids + block_indices, row_indices, block_positions + row_indices
        )

    def _get_row_counts(self, segment_id: int) -> Sequence[int]:
        page_id, start = divmod(segment_id * self._source.blocks_per_segment, self._blocks_per_page)
        return self._pages[page_id].row_counts[start : start + self._source.blocks_per_segment]

    def list_blocks(self, block_ids: IntArray) -> list[Any]:
        """Return the records of blocks whose pages are held."""
        page_ids, indices = np.divmod(block_ids, self._blocks_per_page)
        pairs = zip(page_ids.tolist(), indices.tolist(), strict=True)
        return [self._pages[page_id].get_block(index) for page_id, index in pairs]

    def evict_pages(self, lane_count: int) -> None:
        """Forget the used pages that none of the rank's `lane_count` lanes is likely to be in."""
        if len(self._pages) <= 3 * lane_count or self.byte_count <= _MIN_KEPT_BYTES:
            return
        page_ids = np.fromiter(self._pages, np.int64)
        used_ids = page_ids[self._use_numbers[page_ids] > 0]
        if len(used_ids) <= 3 * lane_count:
            return
        use_numbers = self._use_numbers[used_ids]
        evicted_ids = used_ids[use_numbers < np.sort(use_numbers)[-2 * lane_count - 1]]
        if 4 * len(evicted_ids) < len(page_ids):
            return
        self._first_blocks[evicted_ids], self._use_numbers[evicted_ids] = -1, 0
        pages, self._pages, self._block_count, self.byte_count = self._pages, {}, 0, 0
        for page_id in page_ids[self._first_blocks[page_ids] >= 0].tolist():
            self.add_page(page_id, pages[page_id])
