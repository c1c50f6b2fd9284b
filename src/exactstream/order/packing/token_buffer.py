"""The `ResultBuffer` of a job that packs tokens into sequences."""

from itertools import starmap
from typing import Any, cast

import numpy as np

from exactstream.order.buffers import (
    EXCLUDED,
    FILTERED,
    LENGTH,
    ROW_ID,
    STATUS,
    VALUE_INDEX,
    QueueUpdate,
    ResultBuffer,
    TakenItems,
)
from exactstream.order.frozen.whole_rows_v4 import compute_padding
from exactstream.order.packing.sequences import Fragments, PackedSequences, build_sequences
from exactstream.order.packing.token_ranges import RowPart
from exactstream.order.packing.token_rows import (
    TOKEN_COUNT,
    TokenRows,
    compute_token_checksum,
    has_token_checksum,
)
from exactstream.order.queues import DELIVERED_MASK, TOKEN_CHECKSUM, TOKEN_OFFSET, QueueTable
from exactstream.order.ragged import expand_ranges
from exactstream.order.row_ranges import RowRanges
from exactstream.order.settings import PackingSettings
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.withheld import WithheldRowTable

# The further fields of a record, after the row's `TokenRows.spans`. `LENGTH` excludes withheld
# tokens. It includes the padding that ends the previous sequence if the row must start one.
# The checksum is 0 until it is needed.
_SPAN = slice(VALUE_INDEX, VALUE_INDEX + TOKEN_COUNT + 1)
_TOKEN_COUNT = VALUE_INDEX + TOKEN_COUNT
_FIRST_TOKEN, _CHECKSUM, _PADDING, _WITHHELD_COUNT = range(_SPAN.stop, _SPAN.stop + 4)


class TokenBuffer(ResultBuffer):
    """Each item is a sequence of the concatenated tokens of a queue's rows."""

    _is_packed = True
    _field_count = _WITHHELD_COUNT + 1

    def __init__(
        self,
        queues: QueueTable,
        source_count: int,
        withheld_rows: WithheldRowTable,
        packing: PackingSettings,
    ) -> None:
        super().__init__(queues, source_count, withheld_rows)
        self.item_length = packing.sequence_length
        self._packing = packing
        self._separator_length = int(packing.separator_token_id is not None)

    def count_units(self) -> IntArray:
        return self._unit_counts - self._queues.cursors[:, TOKEN_OFFSET]

    def add_rows(self, results: QueueUpdate) -> None:
        """Append results at the stop indices.

        Raises:
            TransformError: A partly consumed or divided row has other tokens than before.
        """
        tokens = cast(TokenRows, results.values)
        records = self._create_records(results, self._packing.count_row_tokens(tokens.lengths))
        records[:, _SPAN] = tokens.spans
        parts = self._find_parts(results.queue_ids, results.counts)
        if self.withheld_rows:
            self._withhold_tokens(results, records, parts)
        self._apply_parts(results, records, parts)
        if not self._packing.split_documents:
            self._place_rows(results, records, parts)
        self._append_records(results, records, tokens.buffers)

    def take_items(self, queue_ids: IntArray, item_numbers: IntArray) -> TakenItems:
        taken, table = super().take_items(queue_ids, item_numbers), self._table
        if len(queue_ids) and not self._packing.split_documents:
            # A token offset excludes the delivered padding before the cursor's row.
            rows = table.starts[has_rows := table.counts > 0]
            self._unit_counts[has_rows] -= table.records[rows, _PADDING]
            table.records[rows, LENGTH] -= table.records[rows, _PADDING]
            table.records[rows, _PADDING] = 0
        return taken

    def _place_rows(
        self, results: QueueUpdate, records: IntArray, parts: dict[int, RowPart]
    ) -> None:
        """Keep new rows whole. Before order version 5, one that does not fit starts an item."""
        held_counts = self.count_units()[results.queue_ids]
        records[:, _PADDING] = compute_padding(
            records[:, LENGTH], results.counts, held_counts, parts, self.item_length
        )
        records[:, LENGTH] += records[:, _PADDING]

    def _describe_rows(self, queue_ids: IntArray) -> list[list[Any]]:
        table, records = self._table, self._table.records
        self._compute_checksums(expand_ranges(table.starts[queue_ids], table.counts[queue_ids]))
        is_dropped = (records[:, STATUS] < FILTERED) & (records[:, _WITHHELD_COUNT] == 0)
        is_good = (records[:, STATUS] == 0) | is_dropped
        token_counts = self._packing.count_row_tokens(records[:, _TOKEN_COUNT])
        token_counts -= records[:, _WITHHELD_COUNT]
        lengths = self._group_by_queue(token_counts * is_good, queue_ids)
        checksums = self._group_by_queue(records[:, _CHECKSUM] * is_good, queue_ids)
        first_checksums = self._queues.cursors[queue_ids, TOKEN_CHECKSUM].tolist()
        checksums = [[c, *rest] for c, rest in zip(first_checksums, checksums, strict=True)]
        return [lengths, checksums, self._queues.cursors[queue_ids, DELIVERED_MASK].tolist()]

    def _create_items(
        self, queue_ids: IntArray, starts: IntArray, unit_offsets: IntArray, cursors: IntArray
    ) -> tuple[PackedSequences, IntArray, IntArray]:
        """This also sets the token fields of `cursors`."""
        records, packing = self._table.records, self._packing
        starts = starts + cursors[:, TOKEN_OFFSET]
        queue_stops = (self._table.starts + self._table.counts)[queue_ids]
        ends = np.minimum(starts + self.item_length, unit_offsets[queue_stops])
        firsts = unit_offsets.searchsorted(starts, "right") - 1
        stops = unit_offsets.searchsorted(ends)
        rows = expand_ranges(firsts, stops - firsts)
        sequences = np.arange(len(starts)).repeat(stops - firsts)
        row_starts = (unit_offsets[:-1] + records[:, _PADDING]).take(rows)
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
            good_rows = (records[:, STATUS] == 0).nonzero()[0]
            stops[is_padded] = good_rows[good_rows.searchsorted(queue_stops[is_padded]) - 1] + 1
        sequence_starts = starts[sequences]
        part_starts = np.maximum(row_starts, sequence_starts)
        offsets, lengths = part_starts - row_starts, part_stops - part_starts
        packed = self._build_items(
            queue_ids, sequences, part_starts - sequence_starts, rows, offsets, lengths
        )
        return packed, packed.fragments[packed.fragment_offsets[:-1], 0], stops

    def _build_items(
        self,
        queue_ids: IntArray,
        sequences: IntArray,
        sequence_offsets: IntArray,
        rows: IntArray,
        record_offsets: IntArray,
        lengths: IntArray,
    ) -> PackedSequences:
        """Copy parts of records. `queue_ids` is by item, and the other arguments are by part."""
        selected = self._table.records.take(rows, axis=0)
        fragments = Fragments(
            sequences,
            sequence_offsets,
            selected[:, ROW_ID],
            selected[:, _FIRST_TOKEN] + record_offsets,
            lengths,
            selected[:, _CHECKSUM],
            selected[:, _SPAN],
        )
        if self.withheld_rows and selected[:, _WITHHELD_COUNT].any():
            sources = self._queues.source_indices[queue_ids[sequences]]
            fragments = self.withheld_rows.expand_fragments(sources, fragments)
        return build_sequences(self._values, fragments, self._packing)

    def _compute_checksums(self, rows: IntArray) -> IntArray:
        records = self._table.records
        missing = np.bincount(rows[records[rows, _CHECKSUM] == 0]).nonzero()[0]
        tokens = TokenRows(self._values, records[:, _SPAN]).iterate_rows(missing)
        row_ids = records[missing, ROW_ID].tolist()
        records[missing, _CHECKSUM] = list(map(compute_token_checksum, row_ids, tokens))
        return records[:, _CHECKSUM].take(rows)

    def _find_parts(self, queue_ids: IntArray, counts: IntArray) -> dict[int, RowPart]:
        """Describe, by their offsets, the new rows that have a range or a token offset."""
        parts: dict[int, RowPart] = {}
        if self.token_ranges:
            indices = expand_ranges(self.get_stop_indices()[queue_ids], counts)
            offsets, bounds = self.token_ranges.find_ranges(queue_ids.repeat(counts), indices)
            parts = dict(zip(offsets.tolist(), starmap(RowPart, bounds.tolist()), strict=True))
        cursors = self._queues.cursors[queue_ids]
        is_resumed = (cursors[:, TOKEN_OFFSET] > 0) & (self._table.counts[queue_ids] == 0)
        offsets = compute_offsets(counts)[:-1][is_resumed]
        for offset, fields in zip(offsets.tolist(), cursors[is_resumed].tolist(), strict=True):
            parts[offset] = parts.get(offset, RowPart())._replace(
                checksum=fields[TOKEN_CHECKSUM], token_offset=fields[TOKEN_OFFSET]
            )
        return parts

    def _withhold_tokens(
        self, results: QueueUpdate, records: IntArray, parts: dict[int, RowPart]
    ) -> None:
        """Shorten the partly skipped rows. One that had other tokens in any skip is dropped."""
        tokens = cast(TokenRows, results.values)
        entries = self.withheld_rows.iterate_ranges(self._list_sources(results), results.row_ids)
        for offset, (starts, stops, checksums, row_lengths) in entries:
            if (record := records[offset])[STATUS]:
                continue
            row_id, (row,) = record.item(ROW_ID), tokens.iterate_rows([offset])
            record[_CHECKSUM] = checksum = compute_token_checksum(row_id, row)
            is_current = np.array([has_token_checksum(row_id, row, c) for c in checksums.tolist()])
            is_current &= row_lengths <= len(row) + self._separator_length  # As in `_apply_parts`.
            part = parts.get(offset)
            own = part.resolve_checksum(checksum) if part else checksum
            is_own = is_current if has_token_checksum(row_id, row, own) else checksums == own
            if part and is_own.any():
                withheld_count = RowRanges(starts[is_own], stops[is_own]).row_count
                length = int(row_lengths[is_own][0]) - withheld_count
                if length <= part.start + part.token_offset:
                    record[LENGTH], record[STATUS] = 0, EXCLUDED
                    continue
                parts[offset] = part._replace(row_length=min(part.row_length, length))
            has_changed, withheld_count = not is_current.all(), RowRanges(starts, stops).row_count
            record[_WITHHELD_COUNT] = record[LENGTH] if has_changed else withheld_count
            record[LENGTH] -= record[_WITHHELD_COUNT]
            if has_changed and (create_row := results.skipped.create_dropped_row):
                record[STATUS] = self._store_bad_row(create_row(offset))

    def _apply_parts(
        self, results: QueueUpdate, records: IntArray, parts: dict[int, RowPart]
    ) -> None:
        """Limit divided rows to their ranges, and drop the rest of a row that has changed."""
        tokens, sources = cast(TokenRows, results.values), self._list_sources(results)
        checksums: dict[tuple[int, int, int], int] = {}  # A long row can have many parts.
        for offset, part in parts.items():
            row_id, stored = results.row_ids.item(offset), abs(part.checksum)
            if (key := (sources.item(offset), row_id, stored)) not in checksums:
                (row,) = tokens.iterate_rows([offset])
                # With its fields, a shorter row can have the bytes that `stored` covers.
                # A dropped row's `row_length` is its `start`, but that row had a further token.
                min_length = max(part.row_length, part.start + part.token_offset + 1)
                is_valid = len(row) + self._separator_length >= min_length
                is_valid = is_valid and has_token_checksum(row_id, row, stored)
                # A tail compares this value with `stored`.
                checksums[key] = stored if is_valid else compute_token_checksum(row_id, row)
            records[offset, _CHECKSUM] = checksums[key]
            self._apply_part(results, offset, records[offset], part)

    def _apply_part(self, results: QueueUpdate, offset: int, record: Any, part: RowPart) -> None:
        row_id, length, status, checksum = record[[ROW_ID, LENGTH, STATUS, _CHECKSUM]].tolist()
        if not status and part.matches_row(length, checksum):
            record[_FIRST_TOKEN], record[LENGTH] = part.start, (part.stop or length) - part.start
            return
        if part.checksum >= 0 and (status >= 0 or status == FILTERED):
            bad_row = results.bad_rows.get(offset)
            raise part.create_change_error(row_id, bad_row, is_filtered=status == FILTERED)
        record[LENGTH] = part.token_offset  # No token is left.
        is_started = part.start or part.token_offset  # A whole row can have a range too.
        if part.stop < part.row_length:  # The row's last part lists or counts it.
            self._bad_rows.pop(status, None)
            record[STATUS] = EXCLUDED if status else 0
        elif not status and is_started and (create_row := results.skipped.create_dropped_row):
            record[STATUS] = self._store_bad_row(create_row(offset))
