"""Estimates how many more rows a queue needs, from the lengths of the rows seen so far."""

from typing import Any

import numpy as np

from exactstream.order.queues import QueueTable
from exactstream.order.ragged import EMPTY_INTEGERS, extend_array
from exactstream.order.shuffle import IntArray

_MAX_EXTRA_ROW_COUNT = 256


class RowCountEstimator:
    """A *unit* is a token when packing, and otherwise a good row."""

    def __init__(self, queues: QueueTable, source_count: int, is_packed: bool) -> None:
        self.has_filtered_rows = False
        self._queues = queues
        self._is_packed = is_packed
        self._empty_run_lengths = EMPTY_INTEGERS  # Each queue's latest rows without a unit.
        self._row_counts, self._unit_counts = np.zeros((2, source_count), np.int64)  # By source.

    def add_queues(self) -> None:
        self._empty_run_lengths = extend_array(self._empty_run_lengths, len(self._queues))

    def record_rows(self, queue_ids: IntArray, row_counts: IntArray, unit_counts: IntArray) -> None:
        if self._is_packed or self.has_filtered_rows:
            sources = self._queues.source_indices[queue_ids]
            np.add.at(self._row_counts, sources, row_counts)
            np.add.at(self._unit_counts, sources, unit_counts)
        lengths = np.minimum(self._empty_run_lengths[queue_ids] + row_counts, _MAX_EXTRA_ROW_COUNT)
        self._empty_run_lengths[queue_ids] = lengths * (unit_counts == 0)

    def estimate_source_rows(self, unit_count: int) -> Any:
        """Return each source's mean number of rows in `unit_count` units, or 1 without a sample."""
        min_counts = self._row_counts // (_MAX_EXTRA_ROW_COUNT if self.has_filtered_rows else 1)
        unit_counts = np.maximum(self._unit_counts, min_counts)
        row_counts = unit_count * self._row_counts / np.maximum(unit_counts, 1)
        return np.where(unit_counts, row_counts, 1.0)

    def estimate_queue_rows(self, unit_counts: IntArray) -> IntArray:
        """Return the rows that each queue needs for a positive number of further units."""
        row_counts = unit_counts
        if self._is_packed or self.has_filtered_rows:
            sources = self._queues.source_indices
            rates = (self._row_counts / np.maximum(self._unit_counts, 1))[sources]
            # The mean length of a few rows is unreliable, so the sample limits the estimate.
            row_counts = np.minimum(unit_counts * rates, 3 * self._row_counts[sources])
            row_counts = row_counts.astype(np.int64) + 1
        return row_counts + self._empty_run_lengths
