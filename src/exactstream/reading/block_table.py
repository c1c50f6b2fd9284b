"""Maps positions to blocks and rows, with the block records of a source that are in memory."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np

from exactstream.formats.base import Block, Payload
from exactstream.formats.row_table import OpenBlocks, create_object_array
from exactstream.index.pages import LoadedPage
from exactstream.index.reading.row_selection import RowSelection
from exactstream.index.shuffled.reader import CopyReader
from exactstream.order.layout import CorpusShape
from exactstream.order.layout_base import Layout
from exactstream.order.ragged import extend_array
from exactstream.order.shuffle import IntArray, compute_offsets

MAX_SLICES_PER_LANE = 3
_OFFSET_BITS = 40  # A row's *address* is its segment's ID, followed by its offset there.
_MIN_SLICE_BLOCK_COUNT = 8
# The fields of a slice: its first and stop addresses; its first block's stored position, ID and
# index in `_row_offsets`; and the number of the last lookup that used it, or 0.
_START, _STOP, _POSITION, _BLOCK_ID, _OFFSET_INDEX, _USE_NUMBER = range(6)


class BlockSource(CorpusShape, Protocol):
    """What the scheduler needs of an `Index`."""

    row_count: int
    stored_byte_count: int
    decoded_byte_count: int
    root_byte_count: int
    blocks_per_segment: int
    segments_per_page: int
    selection: RowSelection

    @property
    def segment_row_offsets(self) -> IntArray: ...

    @property
    def has_high_latency(self) -> bool: ...

    @property
    def copy_reader(self) -> CopyReader | None: ...

    def merge_page_reads(self, max_byte_count: float) -> int: ...

    def read_page(self, page_number: int) -> LoadedPage: ...

    def fetch_blocks(self, blocks: Sequence[Block]) -> list[Payload]: ...

    def open_blocks(
        self, blocks: Sequence[Block], payloads: Sequence[Payload | None]
    ) -> Iterator[OpenBlocks]: ...


class LocatedRows(NamedTuple):
    block_ids: IntArray  # Blocks that follow each other in the corpus have consecutive IDs.
    row_indices: IntArray  # In the block.
    stored_positions: IntArray


class _SavedBlock(NamedTuple):
    """A slice of one block, from a checkpoint."""

    block: Block
    row_counts: Sequence[int]
    byte_count: int = 0

    def get_block(self, index: int) -> Block:
        return self.block


class BlockTable:
    """Holds *slices* of index pages: the records of all of a page's blocks, or of consecutive ones.

    They are sorted, and none contains another, so that one search finds the slices of all rows.
    """

    def __init__(self, source: BlockSource, resume_blocks: Mapping[int, Block]) -> None:
        """`resume_blocks` has the records that a checkpoint saved, by block ID."""
        self.source = source
        self.byte_count = 0
        self._blocks_per_page = source.blocks_per_segment * source.segments_per_page
        # The first slice is empty, and precedes all positions.
        self._fields: IntArray = np.array([[-1, -1, -1, -1, 0, 0]], np.int64).T
        self._slices: Any = np.empty(1, object)
        self._added: list[tuple[Any, list[int]]] = []  # With their fields, until the next search.
        self._use_number = self._block_count = 0
        self._row_offsets: IntArray = np.zeros(1, np.int64)  # Of all slices' blocks, end to end.
        for block_id, block in resume_blocks.items():
            segment_id = block_id // source.blocks_per_segment
            start = (segment_id << _OFFSET_BITS) - source.segment_row_offsets.item(segment_id)
            start += block.stored_position
            fields = (start, start + block.row_count, block.stored_position, block_id)
            self._add_slice(_SavedBlock(block, [block.row_count]), fields)

    def find_missing_pages(
        self, segment_ids: IntArray, offsets: IntArray
    ) -> tuple[IntArray, IntArray, IntArray]:
        """Return the indices of the positions without a slice, their pages and addresses."""
        addresses = (segment_ids << _OFFSET_BITS) + offsets
        slices = self._find_slices(_START, addresses)
        indices = (addresses >= self._fields[_STOP][slices]).nonzero()[0]
        return indices, segment_ids[indices] // self.source.segments_per_page, addresses[indices]

    def add_page(
        self, page_id: int, page: LoadedPage, addresses: IntArray, lane_count: int, max_bytes: float
    ) -> None:
        """Keep a page, or its parts around `addresses` if the lanes' pages exceed `max_bytes`."""
        length, slice_count = len(page.row_counts), MAX_SLICES_PER_LANE * lane_count
        block_bytes = page.byte_count / length + self._row_offsets.itemsize
        block_count = min(self.source.block_count, slice_count * self._blocks_per_page)
        offsets, indices = compute_offsets(np.array(page.row_counts)), np.arange(length)
        if block_count * block_bytes > max_bytes:
            length = max(_MIN_SLICE_BLOCK_COUNT, int(max_bytes / slice_count / block_bytes))
        block_id = page_id * self._blocks_per_page
        segment_ids, block_indices = np.divmod(block_id + indices, self.source.blocks_per_segment)
        shifts = (segment_ids << _OFFSET_BITS) - offsets[indices - block_indices]
        starts, stops = shifts + offsets[:-1], shifts + offsets[1:]
        first_indices = (starts.searchsorted(addresses, "right") - 1) // length * length
        for index in set(first_indices.tolist()):
            part = page.select_blocks(index, index + length) if length < len(indices) else page
            bounds = (starts.item(index), stops[: index + length].item(-1))
            self._add_slice(part, (*bounds, part.get_block(0).stored_position, block_id + index))

    def locate_rows(self, layout: Layout, segment_ids: IntArray, offsets: IntArray) -> LocatedRows:
        """Complete a non-empty result of `layout.locate_positions` that lacks no page."""
        if layout.permutes_blocks:
            located = layout.locate_rows(segment_ids, offsets, self._get_row_counts)
            offsets = located.stored_positions - self.find_blocks(segment_ids, 0 * offsets)[3]
        block_ids, row_indices, row_counts, positions = self.find_blocks(segment_ids, offsets)
        if not layout.permutes_blocks:
            block_indices = block_ids - segment_ids * self.source.blocks_per_segment
            row_indices = layout.permute_rows(
                segment_ids, block_indices, row_counts, row_indices, positions
            )
        return LocatedRows(block_ids, row_indices, positions + row_indices)

    def find_blocks(self, segment_ids: IntArray, offsets: IntArray) -> Sequence[IntArray]:
        """Return each row's block ID and index there, and that block's row count and position."""
        slices = self._find_slices(_START, addresses := (segment_ids << _OFFSET_BITS) + offsets)
        self._use_number += 1
        self._fields[_USE_NUMBER][slices] = self._use_number
        starts, _, positions, block_ids, firsts, _ = self._fields.take(slices, axis=1)
        row_offsets = self._row_offsets[: self._block_count + 1]
        indices = firsts + np.maximum(segment_ids * self.source.blocks_per_segment - block_ids, 0)
        # A slice can start inside the row's segment.
        rows = row_offsets[indices] + np.minimum(offsets, addresses - starts)
        if self.source.blocks_per_segment > 1:
            indices = row_offsets[1:].searchsorted(rows, "right")
        starts, stops = row_offsets[indices], row_offsets[1:][indices]
        positions += starts - row_offsets[firsts]
        return block_ids + indices - firsts, rows - starts, stops - starts, positions

    def list_blocks(self, block_ids: IntArray) -> list[Any]:
        """Return each block's record, or None if no slice has it."""
        slices = self._find_slices(_BLOCK_ID, block_ids)
        indices = (block_ids - self._fields[_BLOCK_ID][slices]).tolist()
        return [
            part.get_block(index) if part and index < len(part.row_counts) else None
            for part, index in zip(self._slices[slices].tolist(), indices, strict=True)
        ]

    def find_adjacent_block(self, block_id: int, direction: int, crosses_segments: bool) -> Any:
        """Return the block that a lane reads after `block_id`, or None if it is not known."""
        source = self.source
        count = source.block_count if crosses_segments else source.blocks_per_segment
        if not 0 <= block_id % count + direction < count:
            return None
        (block,) = self.list_blocks(np.array([block_id + direction]))
        if block and source.selection.subset:
            bounds = block.stored_position + np.array([0, block.row_count])
            start, stop = source.selection.stored_rows.count_rows_before(bounds)
            return block if start < stop else None
        return block

    def evict_slices(self, lane_count: int, max_bytes: float) -> None:
        """Drop the slices used least recently, except about two for each of `lane_count` lanes."""
        max_count, use_numbers = MAX_SLICES_PER_LANE * lane_count, self._fields[_USE_NUMBER]
        if self.byte_count <= max_bytes / 4 or np.count_nonzero(use_numbers) <= max_count:
            return
        is_kept = (use_numbers == 0) | (use_numbers >= np.sort(use_numbers)[-2 * lane_count - 1])
        if 4 * np.count_nonzero(is_kept) > 3 * len(is_kept):
            return
        slices, fields = self._slices[is_kept], self._fields[:, is_kept]
        self._slices, self._fields = slices[:1].copy(), fields[:, :1]
        self._block_count = self.byte_count = 0
        for part, values in zip(slices[1:], fields.T[1:].tolist(), strict=True):
            self._add_slice(part, values[:_OFFSET_INDEX], values[_USE_NUMBER])

    def _add_slice(self, part: Any, fields: Sequence[int], use_number: int = 0) -> None:
        index, stop_index = self._block_count, self._block_count + len(part.row_counts)
        if stop_index >= len(self._row_offsets):
            self._row_offsets = extend_array(self._row_offsets, 3 * stop_index // 2 + 1)
        offsets = self._row_offsets[index : stop_index + 1]
        offsets[1:] = part.row_counts
        offsets.cumsum(out=offsets)
        self._added.append((part, [*fields, index, use_number]))
        self._block_count = stop_index
        self.byte_count += part.byte_count + offsets.nbytes

    def _find_slices(self, field: int, values: IntArray) -> IntArray:
        """Return the index of the last slice whose `field` is at most each of `values`."""
        if self._added:
            (slices, added_fields), self._added = zip(*self._added, strict=True), []
            fields = np.concatenate([self._fields, np.array(added_fields).T], axis=1)
            order = fields[_START].argsort(kind="stable")
            order = order[np.diff(np.maximum.accumulate(fields[_STOP][order]), prepend=-2) > 0]
            self._fields = fields.take(order, axis=1)
            self._slices = np.concatenate([self._slices, create_object_array(slices)])[order]
        indices: IntArray = self._fields[field].searchsorted(values, "right") - 1
        return indices

    def _get_row_counts(self, segment_id: int) -> Sequence[int]:
        block_id = segment_id * (block_count := self.source.blocks_per_segment)
        index = self._find_slices(_BLOCK_ID, np.array(block_id))
        start = block_id - self._fields[_BLOCK_ID, index]
        row_counts: Sequence[int] = self._slices[index].row_counts[start : start + block_count]
        return row_counts
