"""The transformed rows of all of a rank's queues that no assembled round has consumed."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, Protocol, Self, cast

import numpy as np

from exactstream.errors import TransformError
from exactstream.order.events import SplitSummary
from exactstream.order.packing import (
    Fragments,
    PackedSequences,
    TokenBatch,
    build_sequences,
    compute_token_checksum,
)
from exactstream.order.queues import (
    BAD_ROW_COUNT,
    CURSOR,
    TOKEN_CHECKSUM,
    TOKEN_OFFSET,
    QueueTable,
)
from exactstream.order.ragged import (
    EMPTY_INTEGERS,
    RaggedQueues,
    expand_ranges,
    extend_array,
    sum_groups,
)
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.state import CHANGED_TRANSFORM_REMEDY, BadRow, PackingSettings
from exactstream.order.token_ranges import TokenRangeTable

# A record describes one position. Its length counts the units that the row gives its queue: tokens
# when packing, and otherwise 1. A row that is not delivered has length 0. A bad row's number is
# above 0. Only packing has the last two fields; the checksum is 0 until it is needed.
_ROW_ID, _LENGTH, _BAD_ROW_NUMBER, _FIRST_TOKEN, _CHECKSUM = range(5)
_MAX_EXTRA_ROW_COUNT = 256


class RowBatch(Protocol):
    """One value per row. `pipeline.row_batch` has the implementations."""

    def take_rows(self, indices: IntArray) -> Self: ...

    def concatenate_rows(self, others: Sequence[Self]) -> Self: ...

    def list_rows(self, indices: IntArray) -> list[Any]: ...


class RowResults(NamedTuple):
    """The results for the next `counts[i]` positions, at least 1, of each distinct queue."""

    queue_ids: IntArray
    counts: IntArray
    row_ids: IntArray
    values: RowBatch  # A `TokenBatch` when packing. A bad row's value is ignored.
    bad_rows: Mapping[int, BadRow]  # By index in `row_ids`.


class TakenItems(NamedTuple):
    items: list[Any] | PackedSequences
    row_ids: IntArray  # A sequence has that of its first row.
    cursors: IntArray  # The cursor matrix row of each item's queue after that item.
    bad_rows: list[tuple[int, BadRow]]  # Each with the index of the item that passes it.


class ResultBuffer:
    """Holds a record and a value for each index from a queue's cursor up to its *stop index*."""

    def __init__(self, queues: QueueTable, source_count: int, packing: PackingSettings | None):
        self.token_ranges = TokenRangeTable()
        self.item_length = packing.sequence_length if packing else 1
        self.unit_counts = EMPTY_INTEGERS  # Including the consumed tokens of the row at the cursor.
        self._queues = queues
        self._packing = packing
        self._separator_length = int(bool(packing and packing.separator_token_id is not None))
        self._table = RaggedQueues(_CHECKSUM + 1 if packing else _FIRST_TOKEN)
        self._batches: list[RowBatch] = []
        self._bad_rows: dict[int, BadRow] = {}
        self._last_bad_row_number = 0
        self._empty_run_lengths = EMPTY_INTEGERS  # Each queue's latest rows without a unit.
        self._seen_row_counts, self._seen_token_counts = np.zeros((2, source_count), np.int64)

    @property
    def row_counts(self) -> IntArray:
        return self._table.counts

    def get_stop_indices(self) -> IntArray:
        return self._queues.cursors[:, CURSOR] + self._table.counts

    def count_units(self) -> IntArray:
        """Count each queue's unconsumed units: negative until a partly consumed row is added."""
        if self._packing:
            return self.unit_counts - self._queues.cursors[:, TOKEN_OFFSET]
        return self.unit_counts

    def estimate_rows_per_item(self) -> Any:
        """Return each source's mean number of rows in an item. It is 1 until rows are added."""
        token_counts = np.maximum(self._seen_token_counts, self._seen_row_counts)
        row_counts = self.item_length * self._seen_row_counts / np.maximum(token_counts, 1)
        return np.where(token_counts, row_counts, 1.0)

    def estimate_missing_rows(self, item_counts: IntArray) -> IntArray:
        """Return how many more rows each queue needs in order to hold `item_counts` items."""
        missing_counts = item_counts * self.item_length - self.count_units()
        row_counts = missing_counts
        if self._packing:
            sources, seen_counts = self._queues.source_indices, self._seen_row_counts
            rates = (seen_counts / np.maximum(self._seen_token_counts, 1))[sources]
            # The mean length of a few rows is unreliable, so the sample limits the estimate.
            row_counts = np.minimum(missing_counts * rates, 3 * seen_counts[sources])
            row_counts = row_counts.astype(np.int64) + 1
        is_short = (missing_counts > 0) & (item_counts > 0)
        estimates: IntArray = (row_counts + self._empty_run_lengths) * is_short
        return estimates

    def add_queues(self) -> None:
        """Make room for the queues that the `QueueTable` has gained."""
        self._table.set_queue_count(len(self._queues))
        self.unit_counts = extend_array(self.unit_counts, len(self._queues))
        self._empty_run_lengths = extend_array(self._empty_run_lengths, len(self._queues))

    def add_rows(self, results: RowResults) -> None:
        """Append results at the stop indices.

        Raises:
            TransformError: A partly consumed or divided row has other tokens than before.
        """
        queue_ids, counts, row_ids, values, bad_rows = results
        records = np.zeros((len(row_ids), self._table.records.shape[1]), np.int64)
        records[:, _ROW_ID] = row_ids
        lengths = records[:, _LENGTH]
        lengths[:] = (
            cast(TokenBatch, values).lengths + self._separator_length if self._packing else 1
        )
        for offset, bad_row in bad_rows.items():
            self._last_bad_row_number = number = self._last_bad_row_number + 1
            self._bad_rows[number] = bad_row
            lengths[offset], records[offset, _BAD_ROW_NUMBER] = 0, number
        if self._packing:
            self._check_partial_rows(results, records)
            if self.token_ranges:
                self._apply_token_ranges(results, records)
        unit_counts = sum_groups(lengths, counts) if self._packing or bad_rows else counts
        if self._packing:
            np.add.at(self._seen_row_counts, self._queues.source_indices[queue_ids], counts)
            np.add.at(self._seen_token_counts, self._queues.source_indices[queue_ids], unit_counts)
        self.unit_counts[queue_ids] += unit_counts
        run_lengths = np.minimum(self._empty_run_lengths[queue_ids] + counts, _MAX_EXTRA_ROW_COUNT)
        self._empty_run_lengths[queue_ids] = run_lengths * (unit_counts == 0)
        self._table.append_records(queue_ids, counts, records)
        self._batches.append(values)

    def take_items(self, queue_ids: IntArray, item_numbers: IntArray) -> TakenItems:
        """Remove items and advance the cursors. Each queue's `item_numbers` are 0, 1, 2, ..."""
        cursors = self._queues.cursors.take(queue_ids, axis=0)
        if not len(queue_ids):
            return TakenItems([], EMPTY_INTEGERS, cursors, [])
        records, queue_starts = self._merge_rows(), self._table.starts[queue_ids]
        unit_offsets = compute_offsets(records[:, _LENGTH])
        items: list[Any] | PackedSequences
        if self._packing:
            starts = unit_offsets[queue_starts] + cursors[:, TOKEN_OFFSET]
            starts += item_numbers * self.item_length
            items, stops = self._take_sequences(queue_ids, starts, unit_offsets, cursors)
            row_ids = items.fragments[items.fragment_offsets[:-1], 0]
        else:
            rows = records[:, _LENGTH].nonzero()[0][unit_offsets[queue_starts] + item_numbers]
            items, row_ids = self._batches[0].list_rows(rows), records[:, _ROW_ID][rows]
            stops = rows + 1
        cursors[:, CURSOR] += stops - queue_starts
        old_starts = self._table.starts
        new_starts = old_starts.copy()
        new_starts[queue_ids] = stops
        bad_rows = []
        if self._bad_rows:
            bad_offsets = self._count_bad_records()
            cursors[:, BAD_ROW_COUNT] += bad_offsets[stops] - bad_offsets[queue_starts]
            passed = expand_ranges(old_starts, new_starts - old_starts)
            if len(passed := passed[records[passed, _BAD_ROW_NUMBER] > 0]):
                order = (stops > queue_starts).nonzero()[0]  # The items that advance a cursor.
                order = order[stops[order].argsort(kind="stable")]
                item_indices = order[stops[order].searchsorted(passed, "right")]
                bad_rows = list(zip(item_indices.tolist(), self._pop_bad_rows(passed), strict=True))
                bad_rows.sort(key=lambda entry: entry[0])
        self._queues.cursors.view("V32").put(queue_ids, cursors.view("V32"))
        self.unit_counts -= unit_offsets[new_starts] - unit_offsets[old_starts]
        self._table.remove_first_records(slice(None), new_starts - old_starts)
        self._compact_rows()
        return TakenItems(items, row_ids, cursors, bad_rows)

    def truncate_queues(self, queue_ids: IntArray, stop_indices: IntArray) -> list[BadRow]:
        """Discard the results from `stop_indices` on, and return their bad rows."""
        max_counts = self._table.counts.copy()
        max_counts[queue_ids] = stop_indices - self._queues.cursors[queue_ids, CURSOR]
        if (max_counts >= self._table.counts).all():
            return []
        self._merge_rows()
        bad_rows = self._pop_bad_rows(self._table.truncate_queues(max_counts))
        self._compact_rows()
        offsets, starts = compute_offsets(self._table.records[:, _LENGTH]), self._table.starts
        self.unit_counts = offsets[starts + self._table.counts] - offsets[starts]
        return bad_rows

    def summarize_queues(self, queue_ids: IntArray, needs_lengths: bool) -> list[SplitSummary]:
        """Describe queues that hold an item or all their rows; with `needs_lengths`, the latter.

        The rows before the next good one cannot move. With packing, those of the next sequence
        cannot, and an incomplete sequence requests as many rows again.
        """
        lengths, table = self._merge_rows()[:, _LENGTH], self._table
        cursors, token_offsets, _, bad_counts = self._queues.cursors[queue_ids].T
        starts, counts = table.starts[queue_ids], table.counts[queue_ids]
        unit_offsets, bad_offsets = compute_offsets(lengths), self._count_bad_records()
        unit_counts = self.count_units()[queue_ids]
        has_item, is_packed = unit_counts >= self.item_length, self._packing is not None
        stops = unit_offsets.searchsorted(unit_offsets[starts] + token_offsets + self.item_length)
        fixed_counts = np.where(has_item, stops - starts - (not is_packed), counts)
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
            if is_packed and len(lengths):
                lengths = (self._get_tokens().lengths + self._separator_length) * (lengths > 0)
            slices = map(slice, starts.tolist(), (starts + counts).tolist())
            columns.append(list(map(lengths.tolist().__getitem__, slices)))
        return list(map(SplitSummary, *columns))

    def _get_tokens(self) -> TokenBatch:
        return cast(TokenBatch, self._batches[0])

    def _merge_rows(self) -> IntArray:
        if not self._table.is_merged:
            self._compact_rows()
        return self._table.records

    def _compact_rows(self) -> None:
        """Order the values like the records, and release those of removed records."""
        first, *others = self._batches
        values = first.concatenate_rows(others) if others else first
        self._batches = [values.take_rows(self._table.merge_records())]

    def _count_bad_records(self) -> IntArray:
        return compute_offsets(np.sign(self._table.records[:, _BAD_ROW_NUMBER]))

    def _pop_bad_rows(self, rows: IntArray) -> list[BadRow]:
        numbers = self._table.records[rows, _BAD_ROW_NUMBER]
        return [self._bad_rows.pop(number) for number in numbers[numbers > 0].tolist()]

    def _take_sequences(
        self, queue_ids: IntArray, starts: IntArray, unit_offsets: IntArray, cursors: IntArray
    ) -> tuple[PackedSequences, IntArray]:
        """Build the sequences at the unit offsets `starts`, and set the token fields of `cursors`.

        Also return the first record that each sequence does not consume completely.
        """
        records, packing = self._table.records, cast(PackingSettings, self._packing)
        queue_stops = (self._table.starts + self._table.counts)[queue_ids]
        ends = np.minimum(starts + self.item_length, unit_offsets[queue_stops])
        firsts = unit_offsets.searchsorted(starts, "right") - 1
        stops = unit_offsets.searchsorted(ends)
        rows = expand_ranges(firsts, stops - firsts)
        sequences = np.arange(len(starts)).repeat(stops - firsts)
        if not (has_tokens := records[rows, _LENGTH] > 0).all():
            rows, sequences = rows[has_tokens], sequences[has_tokens]
        row_starts, sequence_starts = unit_offsets[rows], starts[sequences]
        part_starts = np.maximum(row_starts, sequence_starts)
        fragments = Fragments(
            sequences,
            part_starts - sequence_starts,
            rows,
            records[rows, _ROW_ID],
            records[rows, _FIRST_TOKEN] + part_starts - row_starts,
            np.minimum(unit_offsets[rows + 1], ends[sequences]) - part_starts,
        )
        is_partial = unit_offsets[stops] > ends
        stops -= is_partial
        cursors[:, TOKEN_OFFSET], cursors[:, TOKEN_CHECKSUM] = ends - unit_offsets[stops], 0
        cursors[is_partial, TOKEN_CHECKSUM] = self._compute_checksums(stops[is_partial])
        if (is_padded := ends - starts < self.item_length).any():  # It consumes empty rows too.
            good_rows = (records[:, _BAD_ROW_NUMBER] == 0).nonzero()[0]
            stops[is_padded] = good_rows[good_rows.searchsorted(queue_stops[is_padded]) - 1] + 1
        return build_sequences(self._get_tokens(), fragments, packing), stops

    def _compute_checksums(self, rows: IntArray) -> IntArray:
        records = self._table.records
        missing = np.bincount(rows[records[rows, _CHECKSUM] == 0]).nonzero()[0]
        row_ids, tokens = records[missing, _ROW_ID], self._get_tokens().list_rows(missing)
        records[missing, _CHECKSUM] = list(map(compute_token_checksum, row_ids.tolist(), tokens))
        return records[:, _CHECKSUM].take(rows)

    def _check_partial_rows(self, results: RowResults, records: IntArray) -> None:
        """Raise unless each queue's first row after a resume has the tokens of the checkpoint."""
        cursors = self._queues.cursors[results.queue_ids]
        is_resumed = (cursors[:, TOKEN_OFFSET] > 0) & (self._table.counts[results.queue_ids] == 0)
        if not is_resumed.any():
            return
        offsets = compute_offsets(results.counts)[:-1][is_resumed]
        rows = cast(TokenBatch, results.values).list_rows(offsets)
        for offset, tokens, fields in zip(
            offsets.tolist(), rows, cursors[is_resumed].tolist(), strict=True
        ):
            row_id, token_offset = records.item(offset, _ROW_ID), fields[TOKEN_OFFSET]
            checksums = (0, compute_token_checksum(row_id, tokens))
            if token_offset >= records[offset, _LENGTH] or fields[TOKEN_CHECKSUM] not in checksums:
                context = f"{token_offset} tokens of row ID {row_id} were delivered"
                bad_row = results.bad_rows.get(offset)
                raise _create_change_error(f"{context} before the checkpoint", bad_row)

    def _apply_token_ranges(self, results: RowResults, records: IntArray) -> None:
        queue_ids, counts = results.queue_ids, results.counts
        indices = expand_ranges(self.get_stop_indices()[queue_ids], counts)
        offsets, bounds = self.token_ranges.find_ranges(queue_ids.repeat(counts), indices)
        starts, stops, row_lengths = bounds.T
        if len(changed := (records[offsets, _LENGTH] != row_lengths).nonzero()[0]):
            offset, length = offsets.item(changed[0]), row_lengths[changed[0]]
            context = f"row ID {results.row_ids[offset]} had {length} tokens when measured"
            raise _create_change_error(context, results.bad_rows.get(offset))
        records[offsets, _FIRST_TOKEN], records[offsets, _LENGTH] = starts, stops - starts


def _create_change_error(context: str, bad_row: BadRow | None) -> TransformError:
    change = "gives other token IDs"
    if bad_row:
        change = f"fails with {bad_row.error_type}: {bad_row.message!r}"
    return TransformError(
        f"the transform differs: {context}, but the row now {change}. {CHANGED_TRANSFORM_REMEDY}"
    )
