"""The rows of a rank's queues that a tail has divided among several sequences."""

import numpy as np

from exactstream.order.shuffle import IntArray
from exactstream.order.state import TokenRange

_INDEX_BITS = 38


class TokenRangeTable:
    """Finds the `TokenRange` of many positions at once. It is false while it holds none."""

    def __init__(self) -> None:
        self._records: dict[int, IntArray] = {}  # By source: key, start, stop and row length.
        self._sorted_records: IntArray | None = None

    def __bool__(self) -> bool:
        return bool(self._records)

    def set_ranges(self, source_index: int, ranges: dict[int, tuple[TokenRange, ...]]) -> None:
        """Replace a source's token ranges. The keys of `ranges` are queue IDs."""
        records = [
            ((queue_id << _INDEX_BITS) + bounds.index, bounds.start, bounds.stop, bounds.row_length)
            for queue_id, queue_ranges in ranges.items()
            for bounds in queue_ranges
        ]
        if self._records.pop(source_index, None) is not None or records:
            self._sorted_records = None
        if records:
            self._records[source_index] = np.array(records, np.int64)

    def find_ranges(self, queue_ids: IntArray, indices: IntArray) -> tuple[IntArray, IntArray]:
        """Return which pairs have a range, and a row with the start, stop and length of each."""
        if (records := self._sorted_records) is None:
            records = np.concatenate(list(self._records.values()))
            records = self._sorted_records = np.asfortranarray(records[records[:, 0].argsort()])
        keys = (queue_ids << _INDEX_BITS) + indices
        rows = records[:-1, 0].searchsorted(keys)
        offsets = (records[rows, 0] == keys).nonzero()[0]
        return offsets, records[rows[offsets], 1:]
