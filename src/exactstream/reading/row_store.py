"""One `RowTable` for the rows of all of a rank's open blocks."""

import numpy as np

from exactstream.formats.row_table import CODEC, ROW_ID, RowTable
from exactstream.order.ragged import EMPTY_INTEGERS, expand_ranges, extend_array
from exactstream.order.shuffle import IntArray, compute_offsets

OPEN_ROW_OVERHEAD_BYTES = 48  # The `slot_bytes` of rows with one value.
_RELEASED_ROW_ID = -1
_CAPACITY_FACTOR = 1.5


class RowStore:
    """Gives the rows of each cache entry consecutive *slots*. Slot -1 never holds a row."""

    def __init__(self) -> None:
        self.rows = RowTable({CODEC: np.empty(1, object), ROW_ID: np.zeros(1, np.int64)})
        self._first_slots = self._slot_counts = EMPTY_INTEGERS  # By entry ID.
        self._stop_slot = 0

    @property
    def slot_bytes(self) -> int:
        return int(_CAPACITY_FACTOR * sum(values[:1].nbytes for values in self.rows.values()))

    def set_entry_count(self, entry_count: int) -> None:
        self._first_slots = extend_array(self._first_slots, entry_count)
        self._slot_counts = extend_array(self._slot_counts, entry_count)

    def find_slots(self, entry_ids: IntArray, row_indices: IntArray) -> IntArray:
        slots: IntArray = self._first_slots[entry_ids] + row_indices
        return slots

    def find_released(self, slots: IntArray) -> IntArray:
        """Return the indices of those of `slots` that were passed to `release_rows`."""
        return np.flatnonzero(self.rows[ROW_ID].take(slots) == _RELEASED_ROW_ID)

    def add_entries(self, entry_ids: IntArray, row_counts: IntArray, rows: RowTable) -> None:
        """Store the next `row_counts[i]` of `rows` for each of `entry_ids`, which have no slots."""
        if self._stop_slot + rows.row_count >= self.rows.row_count:
            self._compact_slots(rows.row_count)
        offsets = self._stop_slot + compute_offsets(row_counts)
        for key, values in rows.items():
            if key not in self.rows:
                self.rows[key] = np.empty((self.rows.row_count, *values.shape[1:]), values.dtype)
            self.rows[key][self._stop_slot : offsets[-1]] = values
        self._first_slots[entry_ids], self._slot_counts[entry_ids] = offsets[:-1], row_counts
        self._stop_slot = offsets.item(-1)

    def release_rows(self, slots: IntArray, freed_slots: IntArray) -> None:
        """Mark `slots` as taken, and drop the objects of those in `freed_slots`."""
        self.rows[ROW_ID].put(slots, _RELEASED_ROW_ID)
        for key, values in self.rows.items():
            if values.dtype == object and key != CODEC:
                values.put(freed_slots, np.empty(1, object))

    def remove_entries(self, entry_ids: IntArray) -> None:
        slots = expand_ranges(self._first_slots[entry_ids], self._slot_counts[entry_ids])
        self.release_rows(EMPTY_INTEGERS, slots)
        self._first_slots[entry_ids] = self._slot_counts[entry_ids] = 0

    def _compact_slots(self, added_count: int) -> None:
        """Drop the slots of removed entries, and make room for more than `added_count` rows."""
        entry_ids = self._slot_counts.nonzero()[0]
        counts = self._slot_counts[entry_ids]
        slots = expand_ranges(self._first_slots[entry_ids], counts)
        self._first_slots[entry_ids], self._stop_slot = compute_offsets(counts)[:-1], len(slots)
        capacity = int(_CAPACITY_FACTOR * (len(slots) + added_count)) + 1
        slots = np.append(slots, np.full(capacity - len(slots), -1))
        for key, values in self.rows.items():
            self.rows[key] = values.take(slots, axis=0)
