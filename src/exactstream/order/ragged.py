"""Array operations on many first-in, first-out queues at once."""

import numpy as np

from exactstream.order.shuffle import IntArray, compute_offsets

EMPTY_INTEGERS: IntArray = np.empty(0, np.int64)


def expand_ranges(starts: IntArray, counts: IntArray) -> IntArray:
    """Concatenate `arange(start, start + count)` for each pair."""
    shifts: IntArray = (starts - counts.cumsum() + counts).repeat(counts)
    shifts += np.arange(len(shifts))
    return shifts


def sum_groups(values: IntArray, counts: IntArray) -> IntArray:
    """Sum consecutive groups of `values`, whose sizes `counts` are all above 0."""
    sums: IntArray = np.add.reduceat(values, counts.cumsum() - counts)
    return sums


def number_occurrences(values: IntArray) -> IntArray:
    """Return for each element how many equal elements precede it."""
    order = values.argsort(kind="stable")
    ordered, numbers = values[order], np.empty_like(values)
    numbers[order] = np.arange(len(values)) - ordered.searchsorted(ordered)
    return numbers


def encode_runs(values: IntArray) -> tuple[IntArray, IntArray]:
    """Return the value and the length of each run of equal elements."""
    is_bound = np.ones(len(values) + 1, bool)
    np.not_equal(values[1:], values[:-1], out=is_bound[1:-1])
    bounds = is_bound.nonzero()[0]
    return values[bounds[:-1]], bounds[1:] - bounds[:-1]


def extend_array(array: IntArray, length: int) -> IntArray:
    """Return `array` with zeros appended along its first axis up to `length`."""
    if len(array) >= length:
        return array
    return np.concatenate([array, np.zeros((length - len(array), *array.shape[1:]), array.dtype)])


class RaggedQueues:
    """Queues of integer records in one matrix. Appended records are readable after `merge_records`.

    Attributes:
        counts: The records of each queue, merged or not.
        starts: The row of `records` at which each queue begins.
    """

    def __init__(self, field_count: int) -> None:
        self.records: IntArray = np.empty((0, field_count), np.int64)
        self.counts = self.starts = EMPTY_INTEGERS
        self._appended: list[tuple[IntArray, IntArray, IntArray]] = []

    @property
    def is_merged(self) -> bool:
        return not self._appended

    def set_queue_count(self, queue_count: int) -> None:
        self.counts = extend_array(self.counts, queue_count)
        self.starts = extend_array(self.starts, queue_count)

    def append_records(self, queue_ids: IntArray, counts: IntArray, records: IntArray) -> None:
        """Append the next `counts[i]` of `records` to each of the distinct `queue_ids`."""
        self.counts[queue_ids] += counts
        self._appended.append((queue_ids, counts, records))

    def remove_first_records(self, queue_ids: IntArray | slice, counts: IntArray) -> None:
        """Remove records from the front of merged queues."""
        self.starts[queue_ids] += counts
        self.counts[queue_ids] -= counts

    def truncate_queues(self, max_counts: IntArray) -> IntArray:
        """Shorten merged queues to `max_counts`, and return the removed rows of `records`."""
        kept_counts = np.minimum(self.counts, max_counts)
        removed = expand_ranges(self.starts + kept_counts, self.counts - kept_counts)
        self.counts = kept_counts
        return removed

    def merge_records(self) -> IntArray:
        """Store the queues in ID order without gaps.

        Return each record's previous row, where appended records follow the previous matrix.
        """
        if self._appended:
            id_parts, count_parts, record_parts = zip(*self._appended, strict=True)
            merged_counts = self.counts.copy()
            for queue_ids, counts, _ in self._appended:
                merged_counts[queue_ids] -= counts
            counts = np.concatenate(count_parts)
            starts = np.concatenate([self.starts, counts.cumsum() - counts + len(self.records)])
            runs = np.concatenate([np.arange(len(self.counts)), *id_parts]).argsort(kind="stable")
            order = expand_ranges(starts[runs], np.concatenate([merged_counts, counts])[runs])
            self.records, self._appended = np.concatenate([self.records, *record_parts]), []
        else:
            order = expand_ranges(self.starts, self.counts)
        self.records = self.records.take(order, axis=0)
        self.starts = compute_offsets(self.counts)[:-1]
        return order
