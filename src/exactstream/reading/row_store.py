"""One `RowTable` for the rows of all of a rank's open blocks."""

import numpy as np

from exactstream.formats.row_table import CODEC, ROW_ID, RowTable
from exactstream.order.ragged import EMPTY_INTEGERS, expand_ranges, extend_array
from exactstream.order.shuffle import IntArray, compute_offsets

OPEN_ROW_OVERHEAD_BYTES = 48  # The `row_overhead_bytes` of rows with one value.
_RELEASED_ROW_ID = -1
_CAPACITY_FACTOR = 1.5


class RowStore:
    """Gives the rows of each cache entry consecutive offsets in `rows`. Offset -1 stays empty."""

    def __init__(self) -> None:
        self.rows = RowTable({CODEC: np.empty(1, object), ROW_ID: np.zeros(1, np.int64)})
        self._first_offsets = self._row_counts = EMPTY_INTEGERS  # By entry ID.
        self._stop_offset = 0

    @property
    def row_overhead_bytes(self) -> int:
        return int(_CAPACITY_FACTOR * sum(values[:1].nbytes for values in self.rows.values()))

    def set_entry_count(self, entry_count: int) -> None:
        self._first_offsets = extend_array(self._first_offsets, entry_count)
        self._row_counts = extend_array(self._row_counts, entry_count)

    def find_offsets(self, entry_ids: IntArray, row_indices: IntArray) -> IntArray:
        offsets: IntArray = self._first_offsets[entry_ids] + row_indices
        return offsets

    def find_released(self, offsets: IntArray) -> IntArray:
        """Return the indices of those of `offsets` that were passed to `release_rows`."""
        return np.flatnonzero(self.rows[ROW_ID].take(offsets) == _RELEASED_ROW_ID)

    def add_entries(self, entry_ids: IntArray, row_counts: IntArray, rows: RowTable) -> None:
        """Store the next `row_counts[i]` of `rows` for each of `entry_ids`, which have no rows."""
        if self._stop_offset + rows.row_count >= self.rows.row_count:
            self._compact_rows(rows.row_count)
        offsets = self._stop_offset + compute_offsets(row_counts)
        for key, values in rows.items():
            if key not in self.rows:
                self.rows[key] = np.empty((self.rows.row_count, *values.shape[1:]), values.dtype)
            self.rows[key][self._stop_offset : offsets[-1]] = values
        self._first_offsets[entry_ids], self._row_counts[entry_ids] = offsets[:-1], row_counts
        self._stop_offset = offsets.item(-1)

    def release_rows(self, offsets: IntArray, freed_offsets: IntArray) -> None:
        """Mark `offsets` as taken, and drop the objects of those in `freed_offsets`."""
        self.rows[ROW_ID].put(offsets, _RELEASED_ROW_ID)
        for key, values in self.rows.items():
            if values.dtype == object and key != CODEC:
                values.put(freed_offsets, np.empty(1, object))

    def remove_entries(self, entry_ids: IntArray) -> None:
        offsets = expand_ranges(self._first_offsets[entry_ids], self._row_counts[entry_ids])
        self.release_rows(EMPTY_INTEGERS, offsets)
        self._first_offsets[entry_ids] = self._row_counts[entry_ids] = 0

    def _compact_rows(self, added_count: int) -> None:
        """Drop the rows of removed entries, and make room for more than `added_count` rows."""
        entry_ids = self._row_counts.nonzero()[0]
        counts = self._row_counts[entry_ids]
        offsets = expand_ranges(self._first_offsets[entry_ids], counts)
        self._first_offsets[entry_ids] = compute_offsets(counts)[:-1]
        self._stop_offset = len(offsets)
        capacity = int(_CAPACITY_FACTOR * (len(offsets) + added_count)) + 1
        offsets = np.append(offsets, np.full(capacity - len(offsets), -1))
        for key, values in self.rows.items():
            self.rows[key] = values.take(offsets, axis=0)
