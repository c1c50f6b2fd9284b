"""Orders a rank's reads by the item that needs them, and merges adjacent ones."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from heapq import heappop, heappush
from typing import Any

import numpy as np

from exactstream.order.ragged import EMPTY_INTEGERS
from exactstream.order.shuffle import IntArray
from exactstream.reading.block_cache import ABSENT, BlockCache
from exactstream.reading.block_table import BlockSource, BlockTable
from exactstream.storage import ReadPriority

MAX_REQUEST_BYTES = 1 << 20  # Of all lanes of a queue together, beyond their first blocks.
_MIN_LANE_REQUEST_BYTES = 256 << 10
_BLOCK = -1  # Takes the place of a page's source index in a heap entry.


def limit_request_bytes(max_bytes: float, lane_count: int) -> float:
    """Return what a request of a queue with `lane_count` lanes reads beyond its first block."""
    return min(max_bytes, max(_MIN_LANE_REQUEST_BYTES, MAX_REQUEST_BYTES / lane_count))


@dataclass(slots=True, eq=False)
class ReadRequest:
    """One page of a source's index, or else adjacent blocks of one file in ascending order."""

    source: BlockSource
    source_index: int
    page_id: int | None
    entry_ids: IntArray
    blocks: list[Any]
    byte_count: int
    deadline: int
    priority: ReadPriority = field(default_factory=ReadPriority)

    def read_source(self) -> Any:
        """Return the page, each block's payload, or the exception. Any thread may call this."""
        try:
            with self.priority.apply_to_reads():
                if self.page_id is not None:
                    return self.source.read_page(self.page_id)
                return self.source.fetch_blocks(self.blocks)
        except Exception as error:
            return error


class ReadQueue:
    """Holds the reads that have not started. A *deadline* is a number of the run's items.

    Attributes:
        lane_counts: By queue ID, the number of lanes.
        byte_rates: By queue ID, the expected stored bytes per item of the job.
        repeating_sources: The indices of the sources that have another epoch.
    """

    def __init__(self, cache: BlockCache, block_tables: Mapping[int, BlockTable]) -> None:
        self.cache = cache
        self.lane_counts = EMPTY_INTEGERS
        self.byte_rates = np.empty(0)
        self.repeating_sources: set[int] = set()
        self._block_tables = block_tables
        # A deadline, then a source index and a page ID, or `_BLOCK` and a block's key.
        self._heap: list[tuple[int, int, int]] = []
        self._deadlines: dict[tuple[int, int], float] = {}  # Other heap entries are outdated.

    def add_page(self, source_index: int, page_id: int, deadline: int) -> None:
        self._add_entry(deadline, source_index, page_id)

    def finish_page(self, source_index: int, page_id: int) -> None:
        del self._deadlines[source_index, page_id]

    def add_blocks(self, entry_ids: IntArray, deadlines: IntArray) -> None:
        """Queue the absent ones of `entry_ids`, or move them to an earlier deadline."""
        offsets = (self.cache.states[entry_ids] == ABSENT).nonzero()[0]
        offsets = offsets[deadlines[offsets].argsort()[::-1]]
        keys = self.cache.keys[entry_ids[offsets]].tolist()
        for key, deadline in dict(zip(keys, deadlines[offsets].tolist(), strict=True)).items():
            self._add_entry(deadline, _BLOCK, key)

    def get_next_deadline(self) -> float:
        """Return the deadline of the read that `take_request` would return, or infinity."""
        while self._heap:
            deadline, source_index, key = self._heap[0]
            if self._deadlines.get((source_index, key)) == deadline:
                if source_index != _BLOCK or self.cache.find_absent_entry(key) is not None:
                    return deadline
                del self._deadlines[source_index, key]
            heappop(self._heap)
        return math.inf

    def take_request(self, max_bytes: float, max_item_count: float) -> ReadRequest:
        """Remove the most urgent read, after `get_next_deadline`, and reserve its memory.

        Adjacent blocks are added until they reach `max_bytes`, or last `max_item_count` items.
        """
        cache, (deadline, source_index, key) = self.cache, heappop(self._heap)
        if source_index != _BLOCK:
            self._deadlines[source_index, key] = -math.inf  # It is not queued again.
            source = self._block_tables[source_index].source
            return ReadRequest(source, source_index, key, EMPTY_INTEGERS, [], 0, deadline)
        del self._deadlines[source_index, key]
        entry_id = cache.get_entry_id(key)
        queue_id = cache.last_queue_ids.item(entry_id)
        lane_count = self.lane_counts.item(queue_id)
        max_block_bytes = min(max_bytes, MAX_REQUEST_BYTES)
        max_bytes = limit_request_bytes(max_bytes, lane_count)
        max_bytes = min(max_bytes, max_item_count * self.byte_rates.item(queue_id))
        source = self._block_tables[source_index := cache.get_source_index(entry_id)].source
        # Each epoch needs other blocks of a small source, and one request can fetch them all.
        reads_file = source_index in self.repeating_sources and cache.is_retained(entry_id)
        if reads_file := reads_file and source.stored_byte_count <= MAX_REQUEST_BYTES:
            max_bytes = max_block_bytes
        adjacent_ids = self._list_adjacent_entries(entry_id, max_bytes, max_block_bytes, reads_file)
        byte_count = cache.request_blocks(entry_ids := np.array(adjacent_ids))
        blocks = cache.blocks[entry_ids].tolist()
        return ReadRequest(source, source_index, None, entry_ids, blocks, byte_count, deadline)

    def _list_adjacent_entries(
        self, first_id: int, max_bytes: float, max_block_bytes: float, reads_file: bool
    ) -> list[int]:
        """Return `first_id` with the absent blocks around it that are planned or in its lane.

        With `reads_file`, all blocks of its file count as its lane.
        """
        cache, entry_ids = self.cache, [first_id]
        first_block, lane_row_count = cache.blocks[first_id], cache.lane_row_counts.item(first_id)
        table = self._block_tables[cache.get_source_index(first_id)]
        for direction in (-1, 1):
            entry_ids.reverse()
            previous_id, row_count = first_id, lane_row_count * direction - first_block.row_count
            while max_bytes > 0:
                key = cache.keys.item(previous_id) + direction
                if (entry_id := cache.find_absent_entry(key)) is not None:
                    block = cache.blocks[entry_id]
                elif (row_count > 0 or reads_file) and not cache.has_entry(key):
                    block_id = cache.get_block_id(previous_id)
                    block = table.find_adjacent_block(block_id, direction, reads_file)
                else:
                    break
                # Each file takes a request of its own, and those should run concurrently.
                is_in_file = block and block.path == first_block.path
                if not is_in_file or block.stored_byte_count > max_block_bytes:
                    break
                if entry_id is None:
                    lane_count = self.lane_counts.item(cache.last_queue_ids[previous_id])
                    entry_id = cache.add_following_block(previous_id, key, block, lane_count)
                entry_ids.append(previous_id := entry_id)
                max_bytes -= block.stored_byte_count
                row_count -= block.row_count
        return entry_ids

    def _add_entry(self, deadline: int, source_index: int, key: int) -> None:
        if deadline < self._deadlines.get((source_index, key), math.inf):
            self._deadlines[source_index, key] = deadline
            heappush(self._heap, (deadline, source_index, key))
