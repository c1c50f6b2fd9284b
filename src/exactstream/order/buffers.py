"""The transformed rows of all of a rank's queues that no assembled round has consumed."""

from collections.abc import Callable, Container, Mapping, Sequence
from itertools import starmap
from typing import Any, NamedTuple, Protocol, Self, cast

import numpy as np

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
from exactstream.order.state import DROPPED_STAGE, BadRow, PackingSettings
from exactstream.order.token_ranges import RowPart, TokenRangeTable
from exactstream.order.whole_rows import compute_padding
from exactstream.order.withheld import WithheldRowTable

# A record describes one position. Its length counts the units that the row gives its queue: tokens
# when packing, and otherwise 1. A row that is not delivered has length 0. Only packing has the last
# four fields; the checksum is 0 until it is needed. The length includes the padding, which ends
# the previous sequence if the row must start a new one, and excludes withheld tokens.
_ROW_ID, _LENGTH, _STATUS, _FIRST_TOKEN, _CHECKSUM, _PADDING, _WITHHELD_COUNT = range(7)
# A good row has status 0. Bad rows are numbered upward from there, and dropped ones below these.
_EXCLUDED, _FILTERED = -1, -2
_MAX_EXTRA_ROW_COUNT = 256


class RowBatch(Protocol):
    """One value per row. `reading.row_batch` has the implementations."""

    def take_rows(self, indices: IntArray) -> Self: ...

    def concatenate_rows(self, others: Sequence[Self]) -> Self: ...

    def list_rows(self, indices: IntArray) -> list[Any]: ...


class SkippedRows(NamedTuple):
    """The rows of a `RowResults` that are neither delivered nor bad."""

    excluded_offsets: IntArray = EMPTY_INTEGERS
    filtered_offsets: IntArray = EMPTY_INTEGERS
    create_dropped_row: Callable[[int], BadRow] | None = None  # Takes an offset. Packing needs it.


NO_SKIPPED_ROWS = SkippedRows()


class RowResults(NamedTuple):
    """The results for the next `counts[i]` positions, at least 1, of each distinct queue."""

    queue_ids: IntArray
    counts: IntArray
    row_ids: IntArray
    values: RowBatch  # A `TokenBatch` when packing. Only those of good rows are used.
    bad_rows: Mapping[int, BadRow]  # By offset in `row_ids`.
    skipped: SkippedRows = NO_SKIPPED_ROWS


class TakenItems(NamedTuple):
    items: list[Any] | PackedSequences
    row_ids: IntArray  # A sequence has that of its first row.
    cursors: IntArray  # The cursor matrix row of each item's queue after that item.
    bad_rows: list[tuple[int, BadRow]]  # Each with the index of the item that passes it.
    filtered_item_indices: IntArray = EMPTY_INTEGERS  # That index for each filtered row, ascending.


class ResultBuffer:
    """Holds a record and a value for each index from a queue's cursor up to its *stop index*."""

    def __init__(
        self,
        queues: QueueTable,
        source_count: int,
        packing: PackingSettings | None,
        withheld_rows: WithheldRowTable,
    ) -> None:
        self.withheld_rows = withheld_rows
        self.token_ranges = TokenRangeTable()
        self.item_length = packing.sequence_length if packing else 1
        self.unit_counts = EMPTY_INTEGERS  # Including the consumed tokens of the row at the cursor.
        self._queues = queues
        self._packing = packing
        self._separator_length = int(bool(packing and packing.separator_token_id is not None))
        self._table = RaggedQueues(_WITHHELD_COUNT + 1 if packing else _FIRST_TOKEN)
        self._batches: list[RowBatch] = []
        self._bad_rows: dict[int, BadRow] = {}
        self._last_bad_row_number = 0
        self._has_filtered_rows = False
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
        min_counts = self._seen_row_counts // (
            _MAX_EXTRA_ROW_COUNT if self._has_filtered_rows else 1
        )
        token_counts = np.maximum(self._seen_token_counts, min_counts)
        row_counts = self.item_length * self._seen_row_counts / np.maximum(token_counts, 1)
        return np.where(token_counts, row_counts, 1.0)

    def estimate_missing_rows(self, item_counts: IntArray) -> IntArray:
        """Return how many more rows each queue needs in order to hold `item_counts` items."""
        missing_counts = item_counts * self.item_length - self.count_units()
        row_counts = missing_counts
        if self._packing or self._has_filtered_rows:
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
        queue_ids, counts, row_ids, values, bad_rows, (excluded, filtered, _) = results
        records = np.zeros((len(row_ids), self._table.records.shape[1]), np.int64)
        records[:, _ROW_ID] = row_ids
        lengths = records[:, _LENGTH]
        lengths[:] = (
            cast(TokenBatch, values).lengths + self._separator_length if self._packing else 1
        )
        for offset, bad_row in bad_rows.items():
            lengths[offset], records[offset, _STATUS] = 0, self._store_bad_row(bad_row)
        if has_skipped_rows := len(excluded) or len(filtered):
            lengths[excluded], records[excluded, _STATUS] = 0, _EXCLUDED
            lengths[filtered], records[filtered, _STATUS] = 0, _FILTERED
            self._has_filtered_rows |= len(filtered) > 0
        if self.withheld_rows:
            has_skipped_rows = True
            self._withhold_rows(results, records)
        if self._packing:
            part_offsets = self._apply_token_offsets(results, records)
            if not self._packing.split_documents:
                held_counts = self.count_units()[queue_ids]
                records[:, _PADDING] = compute_padding(
                    lengths, counts, held_counts, part_offsets, self.item_length
                )
                lengths += records[:, _PADDING]
        has_lengths = self._packing or bad_rows or has_skipped_rows
        unit_counts = sum_groups(lengths, counts) if has_lengths else counts
        if self._packing or self._has_filtered_rows:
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
        bad_rows, filtered_indices = [], EMPTY_INTEGERS
        if self._bad_rows or self._has_filtered_rows:
            bad_offsets = self._count_bad_records()
            cursors[:, BAD_ROW_COUNT] += bad_offsets[stops] - bad_offsets[queue_starts]
            passed = expand_ranges(old_starts, new_starts - old_starts)
            if len(passed := passed[records[passed, _STATUS] != 0]):
                order = (stops > queue_starts).nonzero()[0]  # The items that advance a cursor.
                order = order[stops[order].argsort(kind="stable")]
                item_indices = order[stops[order].searchsorted(passed, "right")]
                filtered_indices = np.sort(item_indices[records[passed, _STATUS] == _FILTERED])
                item_indices = item_indices[_is_listed(records[passed, _STATUS])]
                bad_rows = list(zip(item_indices.tolist(), self._pop_bad_rows(passed), strict=True))
                bad_rows.sort(key=lambda entry: entry[0])
        self._queues.cursors.view("V32").put(queue_ids, cursors.view("V32"))
        self.unit_counts -= unit_offsets[new_starts] - unit_offsets[old_starts]
        if self._packing and not self._packing.split_documents:
            self._remove_delivered_padding(new_starts)
        self._table.remove_first_records(slice(None), new_starts - old_starts)
        self._compact_rows()
        return TakenItems(items, row_ids, cursors, bad_rows, filtered_indices)

    def truncate_queues(
        self, queue_ids: IntArray, stop_indices: IntArray
    ) -> tuple[list[BadRow], int]:
        """Discard the results from `stop_indices` on. Return their bad rows and filtered count."""
        max_counts = self._table.counts.copy()
        max_counts[queue_ids] = stop_indices - self._queues.cursors[queue_ids, CURSOR]
        if (max_counts >= self._table.counts).all():
            return [], 0
        records, removed = self._merge_rows(), self._table.truncate_queues(max_counts)
        bad_rows = self._pop_bad_rows(removed)
        filtered_count = int(np.count_nonzero(records[removed, _STATUS] == _FILTERED))
        self._compact_rows()
        offsets, starts = compute_offsets(self._table.records[:, _LENGTH]), self._table.starts
        self.unit_counts = offsets[starts + self._table.counts] - offsets[starts]
        return bad_rows, filtered_count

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
            columns += self._describe_rows(queue_ids)
        return list(map(SplitSummary, *columns))

    def _describe_rows(self, queue_ids: IntArray) -> list[list[list[int]]]:
        """Return each queue's `SplitSummary.row_lengths`, and when packing also its `checksums`."""
        records = self._table.records
        starts, counts = self._table.starts[queue_ids], self._table.counts[queue_ids]
        slices = list(map(slice, starts.tolist(), (starts + counts).tolist()))
        if not (self._packing and len(records)):
            return [[records[rows, _LENGTH].tolist() for rows in slices]]
        is_good = (records[:, _STATUS] == 0) | (records[:, _STATUS] < _FILTERED)
        self._compute_checksums(expand_ranges(starts, counts))
        token_counts = self._get_tokens().lengths - records[:, _WITHHELD_COUNT]
        is_good &= (records[:, _STATUS] == 0) | (records[:, _WITHHELD_COUNT] == 0)
        lengths = ((token_counts + self._separator_length) * is_good).tolist()
        checksums = (records[:, _CHECKSUM] * is_good).tolist()
        pairs = zip(self._queues.cursors[queue_ids, TOKEN_CHECKSUM].tolist(), slices, strict=True)
        return [[lengths[rows] for rows in slices], [[c, *checksums[rows]] for c, rows in pairs]]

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
        return compute_offsets(self._table.records[:, _STATUS].clip(0, 1))

    def _pop_bad_rows(self, rows: IntArray) -> list[BadRow]:
        statuses = self._table.records[rows, _STATUS]
        return [self._bad_rows.pop(status) for status in statuses[_is_listed(statuses)].tolist()]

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
        row_starts = unit_offsets[rows] + records[rows, _PADDING]
        part_stops = np.minimum(unit_offsets[rows + 1], ends[sequences])
        if not (has_tokens := row_starts < part_stops).all():
            rows, sequences = rows[has_tokens], sequences[has_tokens]
            row_starts, part_stops = row_starts[has_tokens], part_stops[has_tokens]
        is_partial = unit_offsets[stops] > ends
        stops -= is_partial
        cursors[:, TOKEN_OFFSET], cursors[:, TOKEN_CHECKSUM] = ends - unit_offsets[stops], 0
        if not packing.split_documents:
            cursors[is_partial, TOKEN_OFFSET] -= records[stops[is_partial], _PADDING]
            is_partial = cursors[:, TOKEN_OFFSET] > 0
        cursors[is_partial, TOKEN_CHECKSUM] = self._compute_checksums(stops[is_partial])
        if (is_padded := ends - starts < self.item_length).any():  # It consumes empty rows too.
            good_rows = (records[:, _STATUS] == 0).nonzero()[0]
            stops[is_padded] = good_rows[good_rows.searchsorted(queue_stops[is_padded]) - 1] + 1
        if has_withheld_tokens := self.withheld_rows and records[rows, _WITHHELD_COUNT].any():
            self._compute_checksums(rows[records[rows, _WITHHELD_COUNT] > 0])
        sequence_starts = starts[sequences]
        part_starts = np.maximum(row_starts, sequence_starts)
        fragments = Fragments(
            sequences,
            part_starts - sequence_starts,
            rows,
            records[rows, _ROW_ID],
            records[rows, _FIRST_TOKEN] + part_starts - row_starts,
            part_stops - part_starts,
            records[rows, _CHECKSUM],
        )
        if has_withheld_tokens:
            sources = self._queues.source_indices[queue_ids[sequences]]
            fragments = self.withheld_rows.expand_fragments(sources, fragments)
        return build_sequences(self._get_tokens(), fragments, packing), stops

    def _remove_delivered_padding(self, new_starts: IntArray) -> None:
        """Remove the padding before each cursor's row, because a token offset excludes it."""
        table = self._table
        has_rows = new_starts < table.starts + table.counts
        rows = new_starts[has_rows]
        self.unit_counts[has_rows] -= table.records[rows, _PADDING]
        table.records[rows, _LENGTH] -= table.records[rows, _PADDING]
        table.records[rows, _PADDING] = 0

    def _compute_checksums(self, rows: IntArray) -> IntArray:
        records = self._table.records
        missing = np.bincount(rows[records[rows, _CHECKSUM] == 0]).nonzero()[0]
        row_ids, tokens = records[missing, _ROW_ID], self._get_tokens().iterate_rows(missing)
        records[missing, _CHECKSUM] = list(map(compute_token_checksum, row_ids.tolist(), tokens))
        return records[:, _CHECKSUM].take(rows)

    def _store_bad_row(self, bad_row: BadRow) -> int:
        """Return the `_STATUS` of the row's record."""
        self._last_bad_row_number = number = self._last_bad_row_number + 1
        status = _FILTERED - number if bad_row.stage == DROPPED_STAGE else number
        self._bad_rows[status] = bad_row
        return status

    def _withhold_rows(self, results: RowResults, records: IntArray) -> None:
        """Shorten the rows that skipped steps held, and exclude those of which nothing is left."""
        sources = self._queues.source_indices[results.queue_ids].repeat(results.counts)
        counts, changed_offsets = self.withheld_rows.count_withheld_units(
            sources, results.row_ids, records[:, _LENGTH], cast(TokenBatch, results.values)
        )
        records[:, _LENGTH] -= counts
        records[(counts > 0) & (records[:, _LENGTH] == 0), _STATUS] = _EXCLUDED
        if self._packing:
            records[:, _WITHHELD_COUNT] = counts
        if create_row := results.skipped.create_dropped_row:
            for offset in changed_offsets:
                records[offset, _STATUS] = self._store_bad_row(create_row(offset))

    def _apply_token_offsets(self, results: RowResults, records: IntArray) -> Container[int]:
        """Limit divided rows to their ranges, and drop the rest of a row that has changed.

        Return the offsets of the records that have a range or a token offset.
        """
        queue_ids, counts = results.queue_ids, results.counts
        parts: dict[int, RowPart] = {}  # By offset in `records`.
        if self.token_ranges:
            indices = expand_ranges(self.get_stop_indices()[queue_ids], counts)
            offsets, bounds = self.token_ranges.find_ranges(queue_ids.repeat(counts), indices)
            parts = dict(zip(offsets.tolist(), starmap(RowPart, bounds.tolist()), strict=True))
        cursors = self._queues.cursors[queue_ids]
        is_resumed = (cursors[:, TOKEN_OFFSET] > 0) & (self._table.counts[queue_ids] == 0)
        if is_resumed.any():
            offsets = compute_offsets(counts)[:-1][is_resumed]
            for offset, fields in zip(offsets.tolist(), cursors[is_resumed].tolist(), strict=True):
                parts[offset] = parts.get(offset, RowPart())._replace(
                    checksum=fields[TOKEN_CHECKSUM], token_offset=fields[TOKEN_OFFSET]
                )
        if not parts:
            return parts
        offsets = np.fromiter(parts, np.int64)
        sources = self._queues.source_indices[queue_ids].repeat(counts)[offsets].tolist()
        keys = list(zip(sources, records[offsets, _ROW_ID].tolist(), strict=True))
        rows = dict(zip(keys, cast(TokenBatch, results.values).list_rows(offsets), strict=True))
        checksums = {key: compute_token_checksum(key[1], tokens) for key, tokens in rows.items()}
        records[offsets, _CHECKSUM] = [checksums[key] for key in keys]
        for offset, part in parts.items():
            self._apply_part(results, offset, records[offset], part)
        return parts

    def _apply_part(self, results: RowResults, offset: int, record: Any, part: RowPart) -> None:
        row_id, length, status, _, checksum, _, withheld_count = record.tolist()
        is_withheld = withheld_count and length <= part.start + part.token_offset
        if is_withheld and not status:
            record[_STATUS] = status = _EXCLUDED
        if not status and part.matches_row(length, checksum):
            record[_FIRST_TOKEN], record[_LENGTH] = part.start, (part.stop or length) - part.start
            return
        if part.checksum >= 0 and status != _EXCLUDED and not is_withheld:
            bad_row = results.bad_rows.get(offset)
            raise part.create_change_error(row_id, bad_row, is_filtered=status == _FILTERED)
        record[_LENGTH] = part.token_offset  # No token is left.
        is_started = part.start or part.token_offset  # A whole row can have a range too.
        if part.stop < part.row_length:  # The row's last part lists or counts it.
            self._bad_rows.pop(status, None)
            record[_STATUS] = _EXCLUDED if status else 0
        elif not status and is_started and (create_row := results.skipped.create_dropped_row):
            record[_STATUS] = self._store_bad_row(create_row(offset))


def _is_listed(statuses: IntArray) -> Any:
    return (statuses > 0) | (statuses < _FILTERED)
