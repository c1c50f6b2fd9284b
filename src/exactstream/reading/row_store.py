"""The rows of all of a rank's open blocks."""

import numpy as np

from exactstream.formats.row_table import CODEC, ROW_ID, RowTable
from exactstream.order.ragged import EMPTY_INTEGERS, expand_ranges, extend_array
from exactstream.order.shuffle import IntArray, compute_offsets

OPEN_ROW_OVERHEAD_BYTES = 32  # The `row_overhead_bytes` of rows with one value.
_CAPACITY_FACTOR = 2


class RowStore:
    """Holds a `RowTable` for each cache entry. An entry without rows has an empty row -1.

    Objects that all rows of an entry share are held once, because each change of a reference count
    is a cache miss.
    """

    def __init__(self) -> None:
        self._numbers = _RaggedTable(RowTable({ROW_ID: np.zeros(1, np.int64)}))
        self._objects = _RaggedTable(RowTable({CODEC: np.empty(1, object)}))

    @property
    def row_overhead_bytes(self) -> int:
        return _CAPACITY_FACTOR * sum(values[:1].nbytes for values in self._numbers.rows.values())

    def set_entry_count(self, entry_count: int) -> None:
        for table in (self._numbers, self._objects):
            table.starts = extend_array(table.starts, entry_count)
            table.counts = extend_array(table.counts, entry_count)

    def add_entries(
        self, entry_ids: IntArray, counts: IntArray, rows: RowTable, is_separated: bool
    ) -> None:
        """Store the next `counts[i]` of `rows` for each of `entry_ids`, which have no rows."""
        objects = RowTable({key: values for key, values in rows.items() if values.dtype == object})
        numbers = RowTable({key: values for key, values in rows.items() if key not in objects})
        self._numbers.add_entries(entry_ids, counts, numbers)
        if not is_separated and all(rows.has_runs(key, counts) for key in objects):
            objects, counts = objects.take_rows(counts.cumsum() - 1), np.ones_like(counts)
        self._objects.add_entries(entry_ids, counts, objects)

    def get_rows(self, entry_ids: IntArray, row_indices: IntArray) -> RowTable:
        rows = self._numbers.rows.take_rows(self._numbers.starts[entry_ids] + row_indices)
        rows.update(self._objects.rows.take_rows(self._locate_objects(entry_ids, row_indices)))
        return rows

    def release_rows(self, entry_ids: IntArray, row_indices: IntArray) -> None:
        """Drop the objects of separated rows."""
        self._objects.clear_rows(self._locate_objects(entry_ids, row_indices))

    def find_released(self, entry_ids: IntArray, row_indices: IntArray) -> IntArray:
        """Return the indices of those rows that were passed to `release_rows`."""
        codecs = self._objects.rows[CODEC].take(self._locate_objects(entry_ids, row_indices))
        return np.flatnonzero(~codecs.astype(bool))

    def remove_entries(self, entry_ids: IntArray) -> None:
        self._objects.clear_rows(self._objects.list_offsets(entry_ids))
        for table in (self._numbers, self._objects):
            table.starts[entry_ids] = table.counts[entry_ids] = 0

    def _locate_objects(self, entry_ids: IntArray, row_indices: IntArray) -> IntArray:
        table = self._objects
        offsets: IntArray = table.starts[entry_ids] + row_indices * (table.counts[entry_ids] != 1)
        return offsets


class _RaggedTable:
    """Entry `i` has `counts[i]` of `rows`, from `starts[i]` on. The last row stays empty."""

    def __init__(self, empty_row: RowTable) -> None:
        self.rows = empty_row
        self.starts = self.counts = EMPTY_INTEGERS
        self._stop_offset, self._capacity = 0, 1

    def list_offsets(self, entry_ids: IntArray) -> IntArray:
        return expand_ranges(self.starts[entry_ids], self.counts[entry_ids])

    def add_entries(self, entry_ids: IntArray, counts: IntArray, rows: RowTable) -> None:
        offsets = compute_offsets(counts)
        if self._stop_offset + offsets[-1] >= self._capacity:
            self._compact_rows(offsets.item(-1))
        offsets += self._stop_offset
        for key, values in rows.items():
            if key not in self.rows:
                self.rows[key] = np.empty((self._capacity, *values.shape[1:]), values.dtype)
            self.rows[key][self._stop_offset : offsets[-1]] = values
        self.starts[entry_ids], self.counts[entry_ids] = offsets[:-1], counts
        self._stop_offset = offsets.item(-1)

    def clear_rows(self, offsets: IntArray) -> None:
        for values in self.rows.values():
            values[offsets] = None

    def _compact_rows(self, added_count: int) -> None:
        """Drop the rows of removed entries, and make room for more than `added_count` rows."""
        offsets = self.list_offsets(entry_ids := self.counts.nonzero()[0])
        self.starts[entry_ids] = compute_offsets(self.counts[entry_ids])[:-1]
        self._stop_offset = len(offsets)
        self._capacity = _CAPACITY_FACTOR * (len(offsets) + added_count) + 1
        for key, values in self.rows.items():
            self.rows[key] = np.empty((self._capacity, *values.shape[1:]), values.dtype)
            values.take(offsets, 0, self.rows[key][: len(offsets)], "clip")  # "raise" would copy.
