"""Reads and decodes the rows at a split's next positions."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from concurrent.futures import Future
from functools import partial
from typing import Any

import numpy as np
from msgspec import Struct

from exactstream.formats.base import BlockRows
from exactstream.index import Block, Index, Segment
from exactstream.order.buffers import SplitBuffer
from exactstream.order.layout_base import Layout
from exactstream.order.shuffle import IntArray
from exactstream.order.splits import list_positions, slice_ranges

# Starts a read in another thread. Without one, reads run in the caller's thread.
SubmitRead = Callable[[Callable[[], Any]], Future[Any]]

_MAX_SCAN_ROWS = 256


class OpenBlock(Struct):
    """A block that a split is fetching or reading."""

    block: Block
    segment_id: int
    block_index: int
    unread_count: int
    request: Future[Any] | None = None
    payload: Any = None
    rows: BlockRows | None = None


class Scan(Struct):
    """The decoded rows of consecutive positions of one split."""

    buffer: SplitBuffer
    source: Index
    blocks: list[OpenBlock]  # One per row.
    rows: list[Any]
    row_ids: IntArray
    decode_errors: dict[int, Exception]

    def decode_again(self, offset: int) -> Any:
        """Return a new copy of a row, since a failed transform may have changed the first."""
        block, payload = self.blocks[offset].block, self.blocks[offset].payload
        row_order = self.row_ids[offset : offset + 1] - block.first_row_id
        return self.source.open_block(block, payload, row_order).decode_rows(0, 1)[0][0]

    def locate_row(self, offset: int) -> tuple[str, int, int]:
        """Return a row's path, its index in that file and its ID."""
        block, row_id = self.blocks[offset].block, int(self.row_ids[offset])
        return block.path, block.first_row_index + row_id - block.first_row_id, row_id


class SplitReader:
    """Keeps the segments and blocks of one split's lanes, and those that are being fetched."""

    def __init__(
        self, buffer: SplitBuffer, index: Index, layout: Layout, submit_read: SubmitRead | None
    ) -> None:
        self._buffer = buffer
        self._index = index
        self._layout = layout
        self._submit_read = submit_read
        self._segments: dict[int, Segment | Future[Segment]] = {}
        self._blocks: dict[tuple[int, int], OpenBlock] = {}  # The least recently needed first.
        self._max_block_count = 0
        self.byte_count = 0  # Of the rows in the buffer.
        self._released_index = buffer.cursor

    def read_rows(self, position_count: int, max_bytes: int) -> Iterator[Scan]:
        """Run the functions of `plan_scans`."""
        return (decode() for decode in self.plan_scans(position_count, max_bytes))

    def plan_scans(self, position_count: int, max_bytes: int) -> Iterator[Callable[[], Scan]]:
        """Yield functions that decode up to `position_count` positions. Call them all, in order.

        Requests the blocks that have not arrived, and skips the buffer's pending positions.
        Stops early once the positions amount to `max_bytes`.
        """
        buffer = self._buffer
        start_index = buffer.scan_index + buffer.pending_count
        ranges = slice_ranges(buffer.ranges, start_index, buffer.scan_index + position_count)
        segment_ids, offsets = self._layout.locate_positions(list_positions(ranges))
        distinct_ids = set(segment_ids.tolist())
        segments = {i: segment for i in distinct_ids if (segment := self._get_segment(i))}
        if not ranges or len(segments) < len(distinct_ids):
            return
        rows = self._layout.locate_rows(
            segment_ids, offsets, lambda i: segments[i].block_row_counts
        )
        keys = list(zip(segment_ids.tolist(), rows.block_indices.tolist(), strict=True))
        blocks, is_waiting = [], False
        for key in keys:
            block = self._blocks.pop(key, None) or self._request_block(segments[key[0]], *key)
            self._blocks[key] = block
            byte_count = block.block.decoded_byte_count // block.block.row_count
            is_waiting = is_waiting or bool(block.request and not block.request.done())
            if not is_waiting:
                blocks.append(block)
                self.byte_count += byte_count
                block.unread_count -= 1
            if (max_bytes := max_bytes - byte_count) <= 0:
                break
        self._evict_blocks(distinct_ids, len(set(keys[len(blocks) :])))
        for start in range(0, len(blocks), _MAX_SCAN_ROWS):
            part = slice(start, min(len(blocks), start + _MAX_SCAN_ROWS))
            yield partial(
                self._decode_rows, blocks[part], rows.block_offsets[part], rows.row_ids[part]
            )

    def release_bytes(self) -> int:
        """Return the estimated size of the rows that have left the buffer since the last call."""
        buffer = self._buffer
        if buffer.cursor == self._released_index:
            return 0
        byte_count = self.byte_count * (buffer.cursor - self._released_index)
        byte_count //= buffer.scan_index + buffer.pending_count - self._released_index
        self.byte_count -= byte_count
        self._released_index = buffer.cursor
        return byte_count

    def _request_block(self, segment: Segment, segment_id: int, block_index: int) -> OpenBlock:
        block, request = segment.get_block(block_index), None
        if self._submit_read:
            request = self._submit_read(partial(self._index.fetch_block, block))
        return OpenBlock(block, segment_id, block_index, block.row_count, request)

    def _get_segment(self, segment_id: int) -> Segment | None:
        if (segment := self._segments.get(segment_id)) is None:
            read_segment = partial(self._index.read_segment, segment_id)
            segment = self._submit_read(read_segment) if self._submit_read else read_segment()
            self._segments[segment_id] = segment
        if isinstance(segment, Future):
            return segment.result() if segment.done() else None
        return segment

    def _evict_blocks(self, segment_ids: set[int], awaited_count: int) -> None:
        """Forget the blocks that the split has finished or left."""
        lane_count = self._layout.lane_count
        self._max_block_count = max(self._max_block_count, 2 * lane_count + awaited_count)
        unfinished = [(key, block) for key, block in self._blocks.items() if block.unread_count > 0]
        self._blocks = dict(unfinished[-self._max_block_count :])
        needed_ids = segment_ids.union(segment_id for segment_id, _ in self._blocks)
        self._segments = {segment_id: self._segments[segment_id] for segment_id in needed_ids}

    def _open_block(self, block: OpenBlock) -> BlockRows:
        if block.rows is None:
            request, row_count = block.request, block.block.row_count
            block.payload = request.result() if request else self._index.fetch_block(block.block)
            fields = np.full((row_count, 3), (block.segment_id, block.block_index, row_count)).T
            row_order = self._layout.permute_rows(
                fields[0], fields[1], fields[2], np.arange(row_count)
            )
            block.rows = self._index.open_block(block.block, block.payload, row_order)
        return block.rows

    def _decode_rows(self, blocks: list[OpenBlock], offsets: IntArray, row_ids: IntArray) -> Scan:
        """Decode each block's consecutive offsets with one call."""
        rows: list[Any] = [None] * len(blocks)
        errors = {}
        keys = 2 * np.array([block.block.first_row_id for block in blocks]) + offsets
        order = keys.argsort()
        indices, start = order.tolist(), 0
        for stop in [*(np.flatnonzero(np.diff(keys[order]) != 1) + 1).tolist(), len(indices)]:
            run, offset = indices[start:stop], offsets.item(indices[start])
            decoded = self._open_block(blocks[run[0]]).decode_rows(offset, offset + len(run))
            for index, row in zip(run, decoded[0], strict=True):
                rows[index] = row
            errors.update({run[i]: error for i, error in decoded[1].items()})
            start = stop
        return Scan(self._buffer, self._index, blocks, rows, row_ids, dict(sorted(errors.items())))
