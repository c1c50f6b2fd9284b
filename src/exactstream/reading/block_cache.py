"""Tracks the blocks that a rank's planned rows lie in."""

import logging
from collections.abc import Mapping
from itertools import repeat
from typing import Any

import numpy as np

from exactstream.formats.base import Payload
from exactstream.formats.row_table import RowTable, create_object_array
from exactstream.order.ragged import EMPTY_INTEGERS, encode_runs, expand_ranges, extend_array
from exactstream.order.shuffle import IntArray
from exactstream.reading.block_table import BlockSource, BlockTable
from exactstream.reading.row_store import OPEN_ROW_OVERHEAD_BYTES, RowStore

# The states of an entry. An extracted block is closed, and only its planned rows are kept.
FREE, ABSENT, REQUESTED, STORED, OPEN, EXTRACTED = range(6)
_SOURCE_SHIFT = 44
_RETAINED_ROW_COUNT = 1 << 62  # The unread count of a block that stays after its last row.

logger = logging.getLogger(__name__)


class BlockCache:
    """Holds a rank's stored and open blocks, and counts their bytes.

    Has an *entry* per block. Each array has an element per entry ID, and only this class
    modifies them.

    Attributes:
        keys: The source index and the block ID in one integer.
        planned_counts: The block's planned rows that no task has taken yet.
        open_sizes: The expected memory of the block when it is opened.
        last_queue_ids: The queue that planned a row of the block last.
        expiry_indices: The index in that queue from which no lane plans a row of the block.
        lane_row_counts: The rows that the block's lane has left, negated if it runs backward.
        blocks: The index's record of each block.
        byte_counts: The memory of the entries in each state.
        reread_byte_count: The bytes that are read again because their block was extracted.
    """

    def __init__(self) -> None:
        self.states = self.keys = self.planned_counts = self.lane_row_counts = EMPTY_INTEGERS
        self.open_sizes = self._held_sizes = EMPTY_INTEGERS
        self.last_queue_ids = self.expiry_indices = self._unread_counts = EMPTY_INTEGERS
        self.blocks: Any = np.empty(0, object)
        self._row_counts = self._row_sizes = EMPTY_INTEGERS  # A size is that of a mean row.
        self._is_separated = EMPTY_INTEGERS  # 1 if each row is freed when it is taken.
        self._store = RowStore()
        self._has_warned = False
        self._payloads: Any = np.empty(0, object)
        self.byte_counts = np.zeros(EXTRACTED + 1, np.int64)
        self.reread_byte_count = 0
        self._entry_ids: dict[int, int] = {}  # By key.
        self._free_ids: list[int] = []
        self._extracted_counts: dict[int, int] = {}  # By key, the rows that are left to read.

    @property
    def byte_count(self) -> int:
        return sum(self.byte_counts.tolist())

    def get_source_index(self, entry_id: int) -> int:
        return self.keys.item(entry_id) >> _SOURCE_SHIFT

    def get_block_id(self, entry_id: int) -> int:
        return self.keys.item(entry_id) & (1 << _SOURCE_SHIFT) - 1

    def get_entry_id(self, key: int) -> int:
        return self._entry_ids[key]

    def has_entry(self, key: int) -> bool:
        return key in self._entry_ids

    def is_retained(self, entry_id: int) -> bool:
        return bool(self._unread_counts[entry_id] >= _RETAINED_ROW_COUNT)

    def find_absent_entry(self, key: int) -> int | None:
        """Return the entry of a block that is planned, and not yet requested."""
        entry_id = self._entry_ids.get(key)
        if entry_id is None or self.states[entry_id] != ABSENT:
            return None
        return entry_id if self.planned_counts[entry_id] else None

    def plan_rows(
        self, source_index: int, block_ids: IntArray, table: BlockTable, is_retained: bool
    ) -> IntArray:
        """Count one planned row in each of `block_ids`, and return their entry IDs.

        A block that `is_retained` stays after its last row, for the source's next epoch.
        """
        distinct_ids, inverse = np.unique(block_ids, return_inverse=True)
        keys = distinct_ids + (source_index << _SOURCE_SHIFT)
        found = map(self._entry_ids.get, keys.tolist(), repeat(-1))
        entry_ids = np.fromiter(found, np.int64, len(keys))
        if len(new := (entry_ids < 0).nonzero()[0]):
            blocks = table.list_blocks(distinct_ids[new])
            entry_ids[new] = self._add_entries(keys[new], blocks, is_retained)
        self.planned_counts[entry_ids] += np.bincount(inverse)
        return entry_ids[inverse]

    def set_expiry(self, entry_ids: IntArray, queue_ids: IntArray, indices: IntArray) -> None:
        self.last_queue_ids[entry_ids], self.expiry_indices[entry_ids] = queue_ids, indices

    def expire_queues(self, is_expired: Any) -> None:
        """Record that the lanes of the queues in this mask have left all of their blocks."""
        self.expiry_indices[is_expired[self.last_queue_ids]] = 0

    def set_lane_row_counts(self, entry_ids: IntArray, row_counts: IntArray) -> None:
        """If an entry occurs several times in `entry_ids`, its first count is stored."""
        self.lane_row_counts[entry_ids[::-1]] = row_counts[::-1]

    def add_following_block(self, previous_id: int, key: int, block: Any, lane_count: int) -> int:
        """Return a new entry for the unplanned block that follows `previous_id` in its lane."""
        is_retained = self.is_retained(previous_id)
        entry_id: int = self._add_entries(np.array([key]), [block], is_retained).item()
        self.last_queue_ids[entry_id] = self.last_queue_ids[previous_id]
        row_count = self.blocks[previous_id].row_count + block.row_count
        self.expiry_indices[entry_id] = self.expiry_indices[previous_id] + lane_count * row_count
        return entry_id

    def plan_excluded_rows(self, row_count: int) -> int:
        """Return a new entry without a block, for planned rows that need no read."""
        if not self._free_ids:
            self._grow_arrays(1 + len(self.states) // 4)
        entry_id = self._free_ids.pop()
        self.states[entry_id], self.keys[entry_id] = EXTRACTED, -1
        self.planned_counts[entry_id], self._unread_counts[entry_id] = row_count, 0
        self._row_sizes[entry_id] = 0
        return entry_id

    def cancel_rows(self, entry_ids: IntArray) -> None:
        """Undo `plan_rows` for rows that have left the plan unread."""
        np.subtract.at(self.planned_counts, entry_ids, 1)
        self._free_finished_entries()

    def request_blocks(self, entry_ids: IntArray) -> int:
        """Reserve the memory for reading absent blocks, and return it."""
        sizes = np.array([block.stored_byte_count for block in self.blocks[entry_ids]])
        self._set_state(entry_ids, REQUESTED, sizes)
        return int(sizes.sum())

    def store_blocks(self, entry_ids: IntArray, payloads: list[Payload]) -> None:
        self._payloads[entry_ids] = create_object_array(payloads)
        self._set_state(entry_ids, STORED, self._held_sizes[entry_ids])

    def require_rows(self, entry_ids: IntArray, row_indices: IntArray) -> None:
        """Make an open block absent if one of these planned rows was freed when it was taken.

        A rebalance, a tail or the next epoch can plan a row again.
        """
        if not self._is_separated.any():
            return
        offsets = (self.states[entry_ids] == OPEN).nonzero()[0]
        offsets = offsets[self._store.find_released(entry_ids[offsets], row_indices[offsets])]
        if len(entry_ids := entry_ids[offsets]):
            self._store.remove_entries(entry_ids := np.unique(entry_ids))
            self._set_state(entry_ids, ABSENT, 0)
            self._unread_counts[entry_ids] = self._row_counts[entry_ids]

    def open_blocks(
        self, entry_ids: IntArray, sources: Mapping[int, BlockSource], separates_rows: bool
    ) -> None:
        """Open distinct stored blocks, and read and open absent ones."""
        entry_ids = entry_ids[self.keys[entry_ids].argsort()]  # Each file is then opened once.
        source_indices, counts = encode_runs(self.keys[entry_ids] >> _SOURCE_SHIFT)
        for source_index, count in zip(source_indices.tolist(), counts.tolist(), strict=True):
            ids = entry_ids[:count]
            blocks, payloads = self.blocks[ids].tolist(), self._payloads[ids].tolist()
            self._payloads[ids] = None
            for rows, byte_counts in sources[source_index].open_blocks(blocks, payloads):
                ids, entry_ids = entry_ids[: len(byte_counts)], entry_ids[len(byte_counts) :]
                self._row_sizes[ids] = byte_counts // self._row_counts[ids]
                self._hold_rows(ids, OPEN, self._row_counts[ids], rows, separates_rows)

    def take_rows(self, entry_ids: IntArray, row_indices: IntArray) -> RowTable:
        """Remove planned rows from their open or extracted blocks, and free the finished blocks."""
        rows = self._store.get_rows(entry_ids, row_indices)
        counts = np.bincount(entry_ids, minlength=len(self.states))
        self.planned_counts -= counts
        counts *= self._unread_counts < _RETAINED_ROW_COUNT
        self._unread_counts -= counts
        if (sizes := counts * self._row_sizes * self._is_separated).any():
            self._held_sizes -= sizes
            np.subtract.at(self.byte_counts, self.states, sizes)
            is_freed = sizes[entry_ids] > 0
            self._store.release_rows(entry_ids[is_freed], row_indices[is_freed])
        self._free_finished_entries()
        return rows

    def extract_rows(self, entry_ids: IntArray, row_indices: IntArray) -> IntArray:
        """Keep only the planned rows of open blocks, and return their new indices.

        `row_indices` lists those rows in the order of `entry_ids`. Later rows need another read.
        """
        if not self._has_warned:
            self._has_warned = True
            logger.warning(
                "This worker's open blocks exceed PrefetchOptions.max_bytes, so some are read more "
                "than once. Raise it, use more workers, or index with a smaller block_bytes"
            )
        store, counts = self._store, self.planned_counts[entry_ids]
        unread_counts = (self._unread_counts[entry_ids] - counts).tolist()
        for key, unread_count in zip(self.keys[entry_ids].tolist(), unread_counts, strict=True):
            del self._entry_ids[key]
            if unread_count > 0:
                self._extracted_counts[key] = unread_count
        self._unread_counts[entry_ids] = 0
        rows = store.get_rows(entry_ids.repeat(counts), row_indices)
        store.remove_entries(entry_ids)
        self._hold_rows(entry_ids, EXTRACTED, counts, rows, True)
        return expand_ranges(np.zeros_like(counts), counts)

    def free_abandoned_entries(self, planned_indices: IntArray, max_byte_count: float) -> None:
        """Free the unfinished blocks that all lanes have left, if they exceed `max_byte_count`.

        Their other rows were consumed before a resume, or belong to other ranks.
        """
        entry_ids = self._find_idle_entries()
        has_left = planned_indices[self.last_queue_ids[entry_ids]] >= self.expiry_indices[entry_ids]
        if self.open_sizes[entry_ids[has_left]].sum() > max_byte_count:
            self._free_entries(entry_ids[has_left])

    def count_arrived_rows(self) -> int:
        """Count the planned rows whose blocks are in memory."""
        return int(self.planned_counts[self.states >= STORED].sum())

    def _hold_rows(
        self, entry_ids: IntArray, state: int, counts: IntArray, rows: RowTable, is_separated: bool
    ) -> None:
        if is_separated:
            rows.separate_rows()
        self._is_separated[entry_ids] = is_separated
        self._store.add_entries(entry_ids, counts, rows, is_separated)
        row_sizes = self._row_sizes[entry_ids] + self._store.row_overhead_bytes
        self._set_state(entry_ids, state, counts * row_sizes)

    def _set_state(self, entry_ids: IntArray, state: int, held_sizes: IntArray | int) -> None:
        """Change the state and the accounted memory of distinct entries."""
        np.subtract.at(self.byte_counts, self.states[entry_ids], self._held_sizes[entry_ids])
        self.states[entry_ids], self._held_sizes[entry_ids] = state, held_sizes
        self.byte_counts[state] += self._held_sizes[entry_ids].sum()

    def _find_idle_entries(self) -> IntArray:
        """Return the entries that have neither planned rows nor a running read."""
        is_idle = (self.states != FREE) & (self.states != REQUESTED)
        return np.flatnonzero(is_idle & (self.planned_counts == 0))

    def _add_entries(self, keys: IntArray, blocks: list[Any], is_retained: bool) -> IntArray:
        if len(keys) > len(self._free_ids):
            self._grow_arrays(len(keys) - len(self._free_ids) + len(self.states) // 4)
        id_list, key_list = self._free_ids[-len(keys) :], keys.tolist()
        del self._free_ids[-len(keys) :]
        self._entry_ids.update(zip(key_list, id_list, strict=True))
        entry_ids = np.array(id_list)
        self.states[entry_ids], self.keys[entry_ids] = ABSENT, keys
        self.blocks[entry_ids] = create_object_array(blocks)
        self._row_counts[entry_ids] = row_counts = np.array([block.row_count for block in blocks])
        sizes = [block.decoded_byte_count for block in blocks]
        self.open_sizes[entry_ids] = OPEN_ROW_OVERHEAD_BYTES * row_counts + sizes
        self._unread_counts[entry_ids] = _RETAINED_ROW_COUNT if is_retained else row_counts
        if self._extracted_counts:
            for key, entry_id in zip(key_list, id_list, strict=True):
                if count := self._extracted_counts.pop(key, 0):
                    self._unread_counts[entry_id] = count
                    self.reread_byte_count += self.blocks[entry_id].stored_byte_count
        return entry_ids

    def _grow_arrays(self, added_count: int) -> None:
        length = len(self.states) + added_count
        self._free_ids += range(len(self.states), length)
        self._store.set_entry_count(length)
        for name, values in vars(self).items():
            if isinstance(values, np.ndarray) and values is not self.byte_counts:
                setattr(self, name, extend_array(values, length))
        self.blocks[-added_count:] = self._payloads[-added_count:] = None

    def _free_finished_entries(self) -> None:
        entry_ids = self._find_idle_entries()
        if len(entry_ids := entry_ids[self._unread_counts[entry_ids] <= 0]):
            self._free_entries(entry_ids)

    def _free_entries(self, entry_ids: IntArray) -> None:
        for key in self.keys[entry_ids[self.states[entry_ids] != EXTRACTED]].tolist():
            del self._entry_ids[key]
        self._set_state(entry_ids, FREE, 0)
        self._store.remove_entries(entry_ids)
        self.blocks[entry_ids] = self._payloads[entry_ids] = None
        self._free_ids += entry_ids.tolist()
