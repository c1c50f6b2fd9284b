"""Tracks the blocks that a rank's planned rows lie in. It does no I/O."""

from itertools import repeat
from typing import Any

import numpy as np

from exactstream.order.ragged import EMPTY_INTEGERS, extend_array
from exactstream.order.shuffle import IntArray
from exactstream.reading.block_table import BlockTable
from exactstream.reading.row_batch import create_object_array

# The states of an entry. An extracted block is closed, and only its planned rows are kept.
FREE, ABSENT, REQUESTED, STORED, OPEN, EXTRACTED = range(6)
_SOURCE_SHIFT = 44
_INTEGER_FIELDS = (
    "states",
    "keys",
    "planned_counts",
    "stored_sizes",
    "decoded_sizes",
    "last_queue_ids",
    "expiry_indices",
    "lane_row_counts",
    "_held_sizes",
    "_unread_counts",
)


class BlockCache:
    """Holds a rank's stored and open blocks, and counts their bytes.

    Has an *entry* per block. Each array has an element per entry ID.

    Attributes:
        keys: The source index and the block ID in one integer.
        planned_counts: The block's planned rows that have no result yet.
        last_queue_ids: The queue that planned a row of the block last.
        expiry_indices: Once that queue is planned up to here, its lanes have left the block.
        lane_row_counts: The rows that the block's lane has left, negated if it runs backward.
        blocks: The index's record of each block.
        contents: The block's data, in the form that the reader has chosen for its state.
        byte_counts: The memory of the entries in each state.
        reread_byte_count: The bytes that were read again because their block was extracted.
    """

    def __init__(self) -> None:
        self.states = self.keys = self.planned_counts = self.lane_row_counts = EMPTY_INTEGERS
        self.stored_sizes = self.decoded_sizes = self._held_sizes = EMPTY_INTEGERS
        self.last_queue_ids = self.expiry_indices = self._unread_counts = EMPTY_INTEGERS
        self.blocks: Any = np.empty(0, object)
        self.contents: Any = np.empty(0, object)
        self.byte_counts = np.zeros(EXTRACTED + 1, np.int64)
        self.reread_byte_count = 0
        self._entry_ids: dict[int, int] = {}  # By key.
        self._free_ids: list[int] = []
        self._extracted_counts: dict[int, int] = {}  # By key, the rows that are left to read.
        self._reread_ids: set[int] = set()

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

    def add_following_block(self, previous_id: int, key: int, block: Any, lane_count: int) -> int:
        """Return a new entry for the unplanned block that follows `previous_id` in its lane."""
        entry_id: int = self._add_entries(np.array([key]), [block], False).item()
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
        return entry_id

    def cancel_rows(self, entry_ids: IntArray) -> None:
        """Undo `plan_rows` for rows that have left the plan unread."""
        np.subtract.at(self.planned_counts, entry_ids, 1)
        self._free_finished_entries()

    def finish_rows(self, entry_ids: IntArray) -> None:
        """Record a result for one row of each of `entry_ids`, and free the finished blocks."""
        counts = np.bincount(entry_ids, minlength=len(self.states))
        self.planned_counts -= counts
        self._unread_counts -= counts
        self._free_finished_entries()

    def set_state(self, entry_ids: IntArray, state: int, held_sizes: IntArray | int) -> None:
        """Change the state and the accounted memory of distinct entries."""
        np.subtract.at(self.byte_counts, self.states[entry_ids], self._held_sizes[entry_ids])
        self.states[entry_ids], self._held_sizes[entry_ids] = state, held_sizes
        self.byte_counts[state] += self._held_sizes[entry_ids].sum()
        if self._reread_ids and (reread_ids := self._reread_ids.intersection(entry_ids.tolist())):
            self._reread_ids -= reread_ids
            if state != FREE:
                self.reread_byte_count += int(self.stored_sizes[list(reread_ids)].sum())

    def extract_block(self, entry_id: int, rows: Any, byte_count: int) -> None:
        """Replace an open block with its planned `rows`. Rows planned later read it again."""
        key = self.keys.item(entry_id)
        del self._entry_ids[key]
        if (count := self._unread_counts.item(entry_id) - self.planned_counts.item(entry_id)) > 0:
            self._extracted_counts[key] = count
        self.contents[entry_id], self._unread_counts[entry_id] = rows, 0
        self.set_state(np.array([entry_id]), EXTRACTED, byte_count)

    def free_abandoned_entries(self, planned_indices: IntArray, max_byte_count: float) -> None:
        """Free the unfinished blocks that all lanes have left, if they exceed `max_byte_count`.

        Their other rows were consumed before a resume, or belong to other ranks.
        """
        entry_ids = ((self.planned_counts == 0) & self._is_settled()).nonzero()[0]
        has_left = planned_indices[self.last_queue_ids[entry_ids]] >= self.expiry_indices[entry_ids]
        if self.decoded_sizes[entry_ids[has_left]].sum() > max_byte_count:
            self._free_entries(entry_ids[has_left])

    def count_arrived_rows(self) -> int:
        """Count the planned rows whose blocks are in memory."""
        return int(self.planned_counts[self.states >= STORED].sum())

    def _is_settled(self) -> Any:
        return (self.states != FREE) & (self.states != REQUESTED)

    def _add_entries(self, keys: IntArray, blocks: list[Any], is_retained: bool) -> IntArray:
        if len(keys) > len(self._free_ids):
            self._grow_arrays(len(keys) - len(self._free_ids) + len(self.states) // 4)
        id_list, key_list = self._free_ids[-len(keys) :], keys.tolist()
        del self._free_ids[-len(keys) :]
        self._entry_ids.update(zip(key_list, id_list, strict=True))
        entry_ids = np.array(id_list)
        self.states[entry_ids], self.keys[entry_ids] = ABSENT, keys
        self.blocks[entry_ids] = create_object_array(blocks)
        self.stored_sizes[entry_ids] = [block.stored_byte_count for block in blocks]
        self.decoded_sizes[entry_ids] = [block.decoded_byte_count for block in blocks]
        self._unread_counts[entry_ids] = 1 << 62 if is_retained else [b.row_count for b in blocks]
        if self._extracted_counts:
            for key, entry_id in zip(key_list, id_list, strict=True):
                if count := self._extracted_counts.pop(key, 0):
                    self._unread_counts[entry_id] = count
                    self._reread_ids.add(entry_id)
        return entry_ids

    def _grow_arrays(self, added_count: int) -> None:
        length = len(self.states) + added_count
        self._free_ids += range(len(self.states), length)
        for name in _INTEGER_FIELDS:
            setattr(self, name, extend_array(getattr(self, name), length))
        self.blocks = np.concatenate([self.blocks, np.empty(added_count, object)])
        self.contents = np.concatenate([self.contents, np.empty(added_count, object)])

    def _free_finished_entries(self) -> None:
        is_finished = (self.planned_counts == 0) & (self._unread_counts <= 0) & self._is_settled()
        if len(entry_ids := is_finished.nonzero()[0]):
            self._free_entries(entry_ids)

    def _free_entries(self, entry_ids: IntArray) -> None:
        for key in self.keys[entry_ids[self.states[entry_ids] != EXTRACTED]].tolist():
            del self._entry_ids[key]
        self.set_state(entry_ids, FREE, 0)
        self.blocks[entry_ids] = self.contents[entry_ids] = None
        self._free_ids += entry_ids.tolist()
