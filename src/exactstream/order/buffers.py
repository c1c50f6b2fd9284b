"""The transformed rows of all of a rank's queues that no assembled round has consumed."""

from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, TypeAlias, cast

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import TransformError
from exactstream.order.events import SplitSummary
from exactstream.order.packing.row_estimates import RowCountEstimator
from exactstream.order.packing.sequences import PackedSequences
from exactstream.order.packing.token_ranges import TokenRangeTable
from exactstream.order.packing.token_rows import TokenRows
from exactstream.order.queues import BAD_ROW_COUNT, CURSOR, CURSOR_RECORD, TOKEN_OFFSET, QueueTable
from exactstream.order.ragged import (
    EMPTY_INTEGERS,
    RaggedQueues,
    expand_ranges,
    extend_array,
    sum_groups,
)
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.state import DROPPED_STAGE, NONDETERMINISM_MESSAGE, BadRow
from exactstream.order.withheld import WithheldRowTable

# A record describes one position. Its length counts the *units* that the row gives its queue:
# tokens when packing, and otherwise 1. A row that is not delivered has length 0.
ROW_ID, LENGTH, STATUS, VALUE_INDEX = range(4)
# A good row has status 0. Bad rows are numbered upward from there, and dropped ones below these.
EXCLUDED, FILTERED = -1, -2

RowBatch: TypeAlias = NDArray[np.object_] | TokenRows


class SkippedRows(NamedTuple):
    """The rows of a `QueueUpdate` that are neither delivered nor bad."""

    excluded_offsets: IntArray = EMPTY_INTEGERS
    filtered_offsets: IntArray = EMPTY_INTEGERS
    create_dropped_row: Callable[[int], BadRow] | None = None  # Takes an offset. Packing needs it.


NO_SKIPPED_ROWS = SkippedRows()


class QueueUpdate(NamedTuple):
    """The results for the next `counts[i]` positions, at least 1, of each distinct queue."""

    queue_ids: IntArray
    counts: IntArray
    row_ids: IntArray
    values: RowBatch  # `TokenRows` when packing. Only those of good rows are used.
    bad_rows: Mapping[int, BadRow]  # By offset in `row_ids`.
    skipped: SkippedRows = NO_SKIPPED_ROWS


class TakenItems(NamedTuple):
    items: list[Any] | PackedSequences
    row_ids: IntArray  # A sequence has that of its first row.
    cursors: IntArray  # The cursor matrix row of each item's queue after that item.
    bad_rows: list[tuple[int, BadRow]]  # Each with the index of the item that passes it.
    filtered_item_indices: IntArray = EMPTY_INTEGERS  # That index for each filtered row, ascending.


class ResultBuffer:
    """Holds a record and a value for each index from a queue's cursor up to its *stop index*.

    Each item is one row. `TokenBuffer` packs the rows instead.
    """

    item_length = 1
    _is_packed = False
    _field_count = VALUE_INDEX + 1

    def __init__(
        self, queues: QueueTable, source_count: int, withheld_rows: WithheldRowTable
    ) -> None:
        self.withheld_rows = withheld_rows
        self.token_ranges = TokenRangeTable()
        self._unit_counts = EMPTY_INTEGERS  # Including the consumed tokens of the cursor's row.
        self._queues = queues
        self._estimator = RowCountEstimator(queues, source_count, self._is_packed)
        self._table = RaggedQueues(self._field_count)
        self._values: NDArray[Any] = np.empty(0, object)
        self._bad_rows: dict[int, BadRow] = {}
        self._last_bad_row_number = 0

    @property
    def row_counts(self) -> IntArray:
        return self._table.counts

    def get_stop_indices(self) -> IntArray:
        return self._queues.cursors[:, CURSOR] + self._table.counts

    def count_units(self) -> IntArray:
        """Count each queue's unconsumed units: negative until a partly consumed row is added."""
        return self._unit_counts

    def estimate_rows_per_item(self) -> Any:
        """Return each source's mean number of rows in an item. It is 1 until rows are added."""
        return self._estimator.estimate_source_rows(self.item_length)

    def estimate_missing_rows(self, item_counts: IntArray) -> IntArray:
        """Return how many more rows each queue needs in order to hold `item_counts` items."""
        missing_counts = item_counts * self.item_length - self.count_units()
        estimates = self._estimator.estimate_queue_rows(missing_counts)
        estimates *= (missing_counts > 0) & (item_counts > 0)
        return estimates

    def add_queues(self) -> None:
        """Make room for the queues that the `QueueTable` has gained."""
        self._table.set_queue_count(len(self._queues))
        self._unit_counts = extend_array(self._unit_counts, len(self._queues))
        self._estimator.add_queues()

    def add_rows(self, results: QueueUpdate) -> None:
        """Append results at the stop indices."""
        records = self._create_records(results, 1)
        self._append_records(results, records, cast(NDArray[Any], results.values))

    def take_items(self, queue_ids: IntArray, item_numbers: IntArray) -> TakenItems:
        """Remove items and advance the cursors. Each queue's `item_numbers` are 0, 1, 2, ..."""
        cursors = self._queues.cursors.take(queue_ids, axis=0)
        if not len(queue_ids):
            return TakenItems([], EMPTY_INTEGERS, cursors, [])
        records, queue_starts = self._merge_rows(), self._table.starts[queue_ids]
        unit_offsets = compute_offsets(records[:, LENGTH])
        starts = unit_offsets[queue_starts] + item_numbers * self.item_length
        items, row_ids, stops = self._create_items(queue_ids, starts, unit_offsets, cursors)
        cursors[:, CURSOR] += stops - queue_starts
        old_starts = self._table.starts
        new_starts = old_starts.copy()
        new_starts[queue_ids] = stops
        bad_rows, filtered_indices = [], EMPTY_INTEGERS
        if self._bad_rows or self._estimator.has_filtered_rows:
            bad_offsets = self._count_bad_records()
            cursors[:, BAD_ROW_COUNT] += bad_offsets[stops] - bad_offsets[queue_starts]
            passed = expand_ranges(old_starts, new_starts - old_starts)
            if len(passed := passed[records[passed, STATUS] != 0]):
                order = (stops > queue_starts).nonzero()[0]  # The items that advance a cursor.
                order = order[stops[order].argsort(kind="stable")]
                item_indices = order[stops[order].searchsorted(passed, "right")]
                filtered_indices = np.sort(item_indices[records[passed, STATUS] == FILTERED])
                item_indices = item_indices[_is_listed(records[passed, STATUS])]
                bad_rows = list(zip(item_indices.tolist(), self._pop_bad_rows(passed), strict=True))
                bad_rows.sort(key=lambda entry: entry[0])
        self._queues.cursors.view(CURSOR_RECORD).put(queue_ids, cursors.view(CURSOR_RECORD))
        self._unit_counts -= unit_offsets[new_starts] - unit_offsets[old_starts]
        self._table.remove_first_records(slice(None), new_starts - old_starts)
        self._compact_rows()
        return TakenItems(items, row_ids, cursors, bad_rows, filtered_indices)

    def truncate_queues(self, queue_ids: IntArray, stop_indices: IntArray) -> int:
        """Discard the results from `stop_indices` on. Return how many of them were filtered."""
        max_counts = self._table.counts.copy()
        max_counts[queue_ids] = stop_indices - self._queues.cursors[queue_ids, CURSOR]
        if (max_counts < 0).any():  # The step log's phase has positions that this owner has passed.
            raise TransformError(NONDETERMINISM_MESSAGE)
        if (max_counts >= self._table.counts).all():
            return 0
        records, removed = self._merge_rows(), self._table.truncate_queues(max_counts)
        self._pop_bad_rows(removed)
        filtered_count = int(np.count_nonzero(records[removed, STATUS] == FILTERED))
        self._compact_rows()
        offsets, starts = compute_offsets(self._table.records[:, LENGTH]), self._table.starts
        self._unit_counts = offsets[starts + self._table.counts] - offsets[starts]
        return filtered_count

    def list_bad_rows(self, queue_ids: IntArray) -> list[tuple[int, BadRow]]:
        """Return the bad rows that some queues hold, each with its offset in `queue_ids`."""
        records, counts = self._merge_rows(), self._table.counts[queue_ids]
        statuses = records[expand_ranges(self._table.starts[queue_ids], counts), STATUS]
        offsets = np.arange(len(queue_ids)).repeat(counts)[is_listed := _is_listed(statuses)]
        rows = [self._bad_rows[status] for status in statuses[is_listed].tolist()]
        return list(zip(offsets.tolist(), rows, strict=True))

    def summarize_queues(
        self, queue_ids: IntArray, needs_lengths: bool, lookahead_counts: IntArray
    ) -> list[SplitSummary]:
        """Describe queues that hold an item or all their rows; with `needs_lengths`, the latter.

        The rows before the next good one cannot move. With packing, those of the next sequence
        cannot, and an incomplete sequence requests as many rows again. With a lookahead count, the
        next item and that many further units are treated like such a sequence.
        """
        lengths, table = self._merge_rows()[:, LENGTH], self._table
        cursors, token_offsets, *_, bad_counts = self._queues.cursors[queue_ids].T
        starts, counts = table.starts[queue_ids], table.counts[queue_ids]
        unit_offsets, bad_offsets = compute_offsets(lengths), self._count_bad_records()
        unit_counts = self.count_units()[queue_ids]
        required_counts = self.item_length + lookahead_counts
        has_item, is_packed = (
            unit_counts >= required_counts,
            self._is_packed | (lookahead_counts > 0),
        )
        stops = self._find_item_stops(queue_ids, unit_offsets, lookahead_counts)
        fixed_counts = np.where(has_item, stops - starts - ~is_packed, counts)
        fields = [
            cursors + fixed_counts,
            bad_counts + bad_offsets[starts + fixed_counts] - bad_offsets[starts],
            -(-unit_counts // self.item_length),
            (counts + 1) * (~has_item & is_packed),
            cursors,
            token_offsets,
        ]
        columns = [field.tolist() for field in fields]
        if needs_lengths:
            columns += self._describe_rows(queue_ids)
        return list(map(SplitSummary, *columns))

    def _find_item_stops(
        self, queue_ids: IntArray, unit_offsets: IntArray, lookahead_counts: IntArray
    ) -> IntArray:
        """Return the record after those that each queue's next item and lookahead need."""
        starts = unit_offsets[self._table.starts[queue_ids]]
        starts += self._queues.cursors[queue_ids, TOKEN_OFFSET]
        return unit_offsets.searchsorted(starts + self.item_length + lookahead_counts)

    def _describe_rows(self, queue_ids: IntArray) -> list[list[Any]]:
        """Return each queue's `SplitSummary.row_lengths`, and when packing the later fields."""
        return [self._group_by_queue(self._table.records[:, LENGTH], queue_ids)]

    def _group_by_queue(self, values: IntArray, queue_ids: IntArray) -> list[list[int]]:
        """Return the part that each queue has of `values`, which has an element per record."""
        starts, counts = self._table.starts[queue_ids], self._table.counts[queue_ids]
        return [values[rows].tolist() for rows in map(slice, starts, starts + counts)]

    def _create_records(self, results: QueueUpdate, lengths: IntArray | int) -> IntArray:
        """Return the records of new rows, which have `lengths` unless they are bad or skipped."""
        records = np.zeros((len(results.row_ids), self._field_count), np.int64)
        records[:, ROW_ID], records[:, LENGTH] = results.row_ids, lengths
        outcomes, (excluded, filtered, _) = records[:, LENGTH : STATUS + 1], results.skipped
        for offset, bad_row in results.bad_rows.items():
            outcomes[offset] = 0, self._store_bad_row(bad_row)
        if len(excluded) or len(filtered):
            outcomes[excluded], outcomes[filtered] = (0, EXCLUDED), (0, FILTERED)
            self._estimator.has_filtered_rows |= len(filtered) > 0
        if self._is_packed:
            indices = self.get_stop_indices()[results.queue_ids]
            offsets = self._queues.find_delivered_rows(results.queue_ids, indices, results.counts)
            for status in records[offsets, STATUS].tolist():
                self._bad_rows.pop(status, None)
            outcomes[offsets] = 0, EXCLUDED
        if self.withheld_rows:
            sources = self._list_sources(results)
            is_withheld = self.withheld_rows.contains_rows(sources, results.row_ids)
            outcomes[is_withheld & (records[:, LENGTH] > 0)] = 0, EXCLUDED
        return records

    def _list_sources(self, results: QueueUpdate) -> IntArray:
        return self._queues.source_indices[results.queue_ids].repeat(results.counts)

    def _append_records(
        self, results: QueueUpdate, records: IntArray, values: NDArray[Any]
    ) -> None:
        unit_counts = sum_groups(records[:, LENGTH], results.counts)
        self._unit_counts[results.queue_ids] += unit_counts
        self._estimator.record_rows(results.queue_ids, results.counts, unit_counts)
        records[:, VALUE_INDEX] = np.arange(len(self._values), len(self._values) + len(values))
        self._table.append_records(results.queue_ids, results.counts, records)
        # The values keep this order, because each move costs a cache miss for a reference count.
        self._values = np.concatenate([self._values, values]) if len(self._values) else values

    def _create_items(
        self, queue_ids: IntArray, starts: IntArray, unit_offsets: IntArray, cursors: IntArray
    ) -> tuple[list[Any] | PackedSequences, IntArray, IntArray]:
        """Return the items at the unit offsets `starts`, and their row IDs.

        Also return the first record that each item does not consume completely.
        """
        rows = self._table.records[:, LENGTH].nonzero()[0][starts]
        records = self._table.records.take(rows, axis=0)
        return self._values.take(records[:, VALUE_INDEX]).tolist(), records[:, ROW_ID], rows + 1

    def _merge_rows(self) -> IntArray:
        if not self._table.is_merged:
            self._table.merge_records()
        return self._table.records

    def _compact_rows(self) -> None:
        """Release removed records and their values."""
        self._table.merge_records()
        indices = self._table.records[:, VALUE_INDEX]
        self._values, indices[:] = self._values.take(indices), np.arange(len(indices))

    def _count_bad_records(self) -> IntArray:
        return compute_offsets(self._table.records[:, STATUS].clip(0, 1))

    def _pop_bad_rows(self, rows: IntArray) -> list[BadRow]:
        statuses = self._table.records[rows, STATUS]
        return [self._bad_rows.pop(status) for status in statuses[_is_listed(statuses)].tolist()]

    def _store_bad_row(self, bad_row: BadRow) -> int:
        """Return the `STATUS` of the row's record."""
        self._last_bad_row_number = number = self._last_bad_row_number + 1
        status = FILTERED - number if bad_row.stage == DROPPED_STAGE else number
        self._bad_rows[status] = bad_row
        return status


def _is_listed(statuses: IntArray) -> Any:
    return (statuses > 0) | (statuses < FILTERED)
