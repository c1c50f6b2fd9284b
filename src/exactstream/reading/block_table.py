"""Maps positions to blocks and rows, with the pages of a source's index that are in memory."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np

from exactstream.formats.base import Block
from exactstream.index.row_selection import RowSelection
from exactstream.index.shuffled.reader import CopyReader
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

    @property
    def copy_reader(self) -> CopyReader | None: ...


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

    def __init__(self, source: SourceShape, resume_blocks: Mapping[int, Block]) -> None:
        """`resume_blocks` has the records that a checkpoint saved, by block ID."""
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
        self._resume_blocks = resume_blocks
        values = sorted((i, b.stored_position, b.row_count) for i, b in resume_blocks.items())
        # The first column is for the positions before all blocks.
        self._resume_table = np.array([(-1, -1, 0), *values], np.int64).T.copy()

    def find_missing_pages(
        self, segment_ids: IntArray, offsets: IntArray
    ) -> tuple[IntArray, IntArray]:
        """Return the indices of the located positions that lack a page, and those pages."""
        page_ids = segment_ids // self._source.segments_per_page
        indices = (self._first_blocks[page_ids] < 0).nonzero()[0]
        if len(indices) and self._resume_blocks:
            _, row_indices, row_counts = self._search_resume_blocks(
                segment_ids[indices], offsets[indices]
            )
            indices = indices[row_indices >= row_counts]
        return indices, page_ids[indices]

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
        """Complete a non-empty result of `layout.locate_positions` that lacks no page."""
        positions = self._source.segment_row_offsets[segment_ids]
        if layout.permutes_blocks:
            locations = layout.locate_rows(segment_ids, offsets, self._get_row_counts)
            offsets = locations.stored_positions - positions
        block_ids, row_indices, row_counts = self.find_blocks(segment_ids, offsets)
        positions += offsets - row_indices
        if not layout.permutes_blocks:
            block_indices = block_ids - segment_ids * self._source.blocks_per_segment
            row_indices = layout.permute_rows(
                segment_ids, block_indices, row_counts, row_indices, positions
            )
        return LocatedRows(block_ids, row_indices, positions + row_indices)

    def find_blocks(self, segment_ids: IntArray, offsets: IntArray) -> Sequence[IntArray]:
        """Return the block ID, the index in the block and its row count for segments' `offsets`."""
        page_ids = segment_ids // self._source.segments_per_page
        if (is_held := self._first_blocks[page_ids] >= 0).all():
            return self._search_pages(page_ids, segment_ids, offsets)
        values, held, other = np.empty((3, len(offsets)), np.int64), is_held, ~is_held
        values[:, held] = self._search_pages(page_ids[held], segment_ids[held], offsets[held])
        values[:, other] = self._search_resume_blocks(segment_ids[other], offsets[other])
        return list(values)

    def _search_pages(
        self, page_ids: IntArray, segment_ids: IntArray, offsets: IntArray
    ) -> Sequence[IntArray]:
        row_offsets = self._row_offsets[: self._block_count + 1]
        self._use_number += 1
        self._use_numbers[page_ids] = self._use_number
        first_block_ids = segment_ids * self._source.blocks_per_segment
        shifts = self._first_blocks[page_ids] - page_ids * self._blocks_per_page
        blocks = first_block_ids + shifts
        rows = row_offsets[blocks] + offsets
        if self._source.blocks_per_segment > 1:
            blocks = row_offsets[1:].searchsorted(rows, "right")
        starts = row_offsets[blocks]
        return blocks - shifts, rows - starts, row_offsets[1:][blocks] - starts

    def _search_resume_blocks(self, segment_ids: IntArray, offsets: IntArray) -> Sequence[IntArray]:
        positions = self._source.segment_row_offsets[segment_ids] + offsets
        columns = self._resume_table[1].searchsorted(positions, "right") - 1
        block_ids, starts, row_counts = self._resume_table[:, columns]
        return block_ids, positions - starts, row_counts

    def _get_row_counts(self, segment_id: int) -> Sequence[int]:
        page_id, start = divmod(segment_id * self._source.blocks_per_segment, self._blocks_per_page)
        return self._pages[page_id].row_counts[start : start + self._source.blocks_per_segment]

    def list_blocks(self, block_ids: IntArray) -> list[Any]:
        """Return the records of blocks that `find_blocks` returned."""
        return list(map(self._find_block, block_ids.tolist()))

    def find_adjacent_block(self, block_id: int, direction: int) -> Any:
        """Return the block that a lane reads after `block_id`, or None if it is not known."""
        source = self._source
        if not 0 <= block_id % source.blocks_per_segment + direction < source.blocks_per_segment:
            return None
        block = self._find_block(block_id + direction)
        if block and source.selection.subset:
            bounds = block.stored_position + np.array([0, block.row_count])
            start, stop = source.selection.stored_rows.count_rows_before(bounds)
            return block if start < stop else None
        return block

    def _find_block(self, block_id: int) -> Any:
        page_id, index = divmod(block_id, self._blocks_per_page)
        if (page := self._pages.get(page_id)) and index < len(page.row_counts):
            return page.get_block(index)
        return self._resume_blocks.get(block_id)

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
