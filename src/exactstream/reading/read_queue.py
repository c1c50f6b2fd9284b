"""Orders a rank's reads by the item that needs them, and merges adjacent ones. It does no I/O."""

import math
from dataclasses import dataclass
from heapq import heappop, heappush

import numpy as np

from exactstream.order.ragged import EMPTY_INTEGERS
from exactstream.order.shuffle import IntArray
from exactstream.reading.block_cache import ABSENT, REQUESTED, BlockCache

# A store that serves 600 MB/s and 5,000 requests/s is limited by requests below 120 KB each.
_MAX_MERGED_BYTES = 256 << 10
_BLOCK = -1  # Takes the place of a page's source index in a heap entry.


@dataclass(slots=True, eq=False)
class ReadRequest:
    """One page of a source's index, or else adjacent blocks of one file in ascending order."""

    source_index: int
    page_id: int | None
    entry_ids: IntArray
    byte_count: int


class ReadQueue:
    """Holds the reads that have not started. A *deadline* is a number of the run's items."""

    def __init__(self, cache: BlockCache) -> None:
        self._cache = cache
        # A deadline, then a source index and a page ID, or `_BLOCK` and a block's key.
        self._heap: list[tuple[int, int, int]] = []
        self._deadlines: dict[tuple[int, int], float] = {}  # Other heap entries are outdated.

    def add_page(self, source_index: int, page_id: int, deadline: int) -> None:
        self._add_entry(deadline, source_index, page_id)

    def finish_page(self, source_index: int, page_id: int) -> None:
        del self._deadlines[source_index, page_id]

    def add_blocks(self, entry_ids: IntArray, deadlines: IntArray) -> None:
        """Queue the absent ones of `entry_ids`, or move them to an earlier deadline."""
        offsets = (self._cache.states[entry_ids] == ABSENT).nonzero()[0]
        offsets = offsets[deadlines[offsets].argsort()[::-1]]
        keys = self._cache.keys[entry_ids[offsets]].tolist()
        for key, deadline in dict(zip(keys, deadlines[offsets].tolist(), strict=True)).items():
            self._add_entry(deadline, _BLOCK, key)

    def get_next_deadline(self) -> float:
        """Return the deadline of the read that `take_request` would return, or infinity."""
        while self._heap:
            deadline, source_index, key = self._heap[0]
            if self._deadlines.get((source_index, key)) == deadline:
                if source_index != _BLOCK or self._cache.find_absent_entry(key) is not None:
                    return deadline
                del self._deadlines[source_index, key]
            heappop(self._heap)
        return math.inf

    def take_request(self) -> ReadRequest:
        """Remove the most urgent read, after `get_next_deadline`, and reserve its memory."""
        cache, (_, source_index, key) = self._cache, heappop(self._heap)
        if source_index != _BLOCK:
            self._deadlines[source_index, key] = -math.inf  # It is not queued again.
            return ReadRequest(source_index, key, EMPTY_INTEGERS, 0)
        del self._deadlines[source_index, key]
        id_list: list[int] = []
        byte_count = 0
        for neighbor, direction in ((key, -1), (key + 1, 1)):
            id_list.reverse()
            while (entry_id := cache.find_absent_entry(neighbor)) is not None:
                size = cache.stored_sizes.item(entry_id)
                if id_list and (
                    byte_count + size > _MAX_MERGED_BYTES
                    # Each file takes a request of its own, and those should run concurrently.
                    or cache.blocks[entry_id].path != cache.blocks[id_list[0]].path
                ):
                    break
                id_list.append(entry_id)
                byte_count, neighbor = byte_count + size, neighbor + direction
        entry_ids = np.array(id_list)
        cache.set_state(entry_ids, REQUESTED, cache.stored_sizes[entry_ids])
        return ReadRequest(cache.get_source_index(id_list[0]), None, entry_ids, byte_count)

    def _add_entry(self, deadline: int, source_index: int, key: int) -> None:
        if deadline < self._deadlines.get((source_index, key), math.inf):
            self._deadlines[source_index, key] = deadline
            heappush(self._heap, (deadline, source_index, key))
