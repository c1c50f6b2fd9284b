"""The `ResultBuffer` of a job that packs tokens into sequences."""

from itertools import starmap
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from exactstream.order.buffers import (
    EXCLUDED,
    FILTERED,
    LENGTH,
    ROW_ID,
    STATUS,
    VALUE_INDEX,
    ResultBuffer,
    RowResults,
    TakenItems,
)
from exactstream.order.packing import Fragments, PackedSequences, build_sequences
from exactstream.order.queues import TOKEN_OFFSET, QueueTable
from exactstream.order.ragged import expand_ranges
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.state import PackingSettings
from exactstream.order.token_ranges import RowPart
from exactstream.order.token_rows import TOKEN_COUNT, TokenRows, compute_token_checksum
from exactstream.order.whole_rows import compute_padding
from exactstream.order.withheld import WithheldRowTable

# The further fields of a record, after the row's `TokenRows.spans`. `LENGTH` excludes withheld
# tokens. It includes the padding that ends the previous sequence if the row must start one.
_SPAN = slice(VALUE_INDEX, VALUE_INDEX + TOKEN_COUNT + 1)
_TOKEN_COUNT, _FIRST_TOKEN, _PADDING, _WITHHELD_COUNT = range(_SPAN.stop - 1, _SPAN.stop + 3)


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
        self._checksums: NDArray[Any] = np.zeros(0, object)  # By value; 0 until it is needed.

    def count_units(self) -> IntArray:
        return self._unit_counts - self._queues.cursors[:, TOKEN_OFFSET]

    def add_rows(self, results: RowResults) -> None:
        """Append results at the stop indices.

        Raises:
            TransformError: A partly consumed or divided row has other tokens than before.
        """
        tokens = cast(TokenRows, results.values)
        records = self._create_records(results, tokens.lengths + self._separator_length)
        records[:, _SPAN] = tokens.spans
        parts = self._find_parts(results.queue_ids, results.counts)
        if self.withheld_rows:
            self._withhold_tokens(results, records, parts)
        checksums = self._apply_parts(results, records, parts)
        self._checksums = np.concatenate([self._checksums, checksums])
        if not self._packing.split_documents:
            held_counts = self.count_units()[results.queue_ids]
            part_offsets = set(checksums.nonzero()[0].tolist())
            records[:, _PADDING] = compute_padding(
                records[:, LENGTH], results.counts, held_counts, part_offsets, self.item_length
            )
            records[:, LENGTH] += records[:, _PADDING]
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

    def _describe_rows(self, queue_ids: IntArray) -> list[list[list[int]]]:
        table, records = self._table, self._table.records
        self._add_checksums(expand_ranges(table.starts[queue_ids], table.counts[queue_ids]))
        is_dropped = (records[:, STATUS] < FILTERED) & (records[:, _WITHHELD_COUNT] == 0)
        is_good = (records[:, STATUS] == 0) | is_dropped
        token_counts = records[:, _TOKEN_COUNT] - records[:, _WITHHELD_COUNT]
        lengths = self._group_by_queue((token_counts + self._separator_length) * is_good, queue_ids)
        row_checksums = self._checksums[records[:, VALUE_INDEX]].astype(np.int64)
        checksums = self._group_by_queue(row_checksums * is_good, queue_ids)
        first_checksums = self._queues.create_snapshot().compute_checksums()[queue_ids].tolist()
        return [lengths, [[c, *rest] for c, rest in zip(first_checksums, checksums, strict=True)]]

    def _create_items(
        self, queue_ids: IntArray, starts: IntArray, unit_offsets: IntArray, cursors: IntArray
    ) -> tuple[PackedSequences, IntArray, IntArray]:
        """This also sets the token offsets of `cursors`, and the queues' token checksums."""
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
        cursors[:, TOKEN_OFFSET] = ends - unit_offsets[stops]
        if not packing.split_documents:
            cursors[is_partial, TOKEN_OFFSET] -= records[stops[is_partial], _PADDING]
        if (is_padded := ends - starts < self.item_length).any():  # It consumes empty rows too.
            good_rows = (records[:, STATUS] == 0).nonzero()[0]
            stops[is_padded] = good_rows[good_rows.searchsorted(queue_stops[is_padded]) - 1] + 1
        sequence_starts = starts[sequences]
        part_starts = np.maximum(row_starts, sequence_starts)
        selected, lengths = records.take(rows, axis=0), part_stops - part_starts
        token_counts = selected[:, _TOKEN_COUNT]
        self._add_checksums(rows[lengths < token_counts + self._separator_length])
        token_offsets = selected[:, _FIRST_TOKEN] + part_starts - row_starts
        fragments = Fragments(
            sequences,
            part_starts - sequence_starts,
            selected[:, ROW_ID],
            token_offsets,
            lengths,
            self._checksums.take(selected[:, VALUE_INDEX]),
            selected[:, _SPAN],
        )
        if self.withheld_rows and selected[:, _WITHHELD_COUNT].any():
            sources = self._queues.source_indices[queue_ids[sequences]]
            fragments = self.withheld_rows.expand_fragments(sources, fragments)
        packed = build_sequences(self._values, fragments, packing)
        self._queues.token_checksums.put(queue_ids, packed.last_checksums)
        return packed, packed.fragments[packed.fragment_offsets[:-1], 0], stops

    def _add_checksums(self, rows: IntArray) -> None:
        records = self._table.records.take(np.bincount(rows).nonzero()[0], axis=0)
        records = records[~self._checksums[records[:, VALUE_INDEX]].astype(bool)]
        tokens = TokenRows(self._values, records[:, _SPAN])
        self._checksums[records[:, VALUE_INDEX]] = tokens.create_checksums(records[:, ROW_ID])

    def _compact_rows(self) -> IntArray:
        self._checksums = self._checksums.take(indices := super()._compact_rows())
        return indices

    def _find_parts(self, queue_ids: IntArray, counts: IntArray) -> dict[int, RowPart]:
        """Describe, by their offsets, the new rows that have a range or a token offset."""
        parts: dict[int, RowPart] = {}
        if self.token_ranges:
            indices = expand_ranges(self.get_stop_indices()[queue_ids], counts)
            offsets, bounds = self.token_ranges.find_ranges(queue_ids.repeat(counts), indices)
            parts = dict(zip(offsets.tolist(), starmap(RowPart, bounds.tolist()), strict=True))
        token_offsets = self._queues.cursors[queue_ids, TOKEN_OFFSET]
        is_resumed = (token_offsets > 0) & (self._table.counts[queue_ids] == 0)
        if is_resumed.any():
            resumed = np.stack([compute_offsets(counts)[:-1], queue_ids, token_offsets], axis=1)
            for offset, queue_id, token_offset in resumed[is_resumed].tolist():
                parts[offset] = parts.get(offset, RowPart())._replace(
                    checksum=int(self._queues.token_checksums[queue_id]), token_offset=token_offset
                )
        return parts

    def _withhold_tokens(
        self, results: RowResults, records: IntArray, parts: dict[int, RowPart]
    ) -> None:
        """Shorten the partly skipped rows. One that had other tokens in any skip is dropped."""
        tokens = cast(TokenRows, results.values)
        entries = self.withheld_rows.iterate_ranges(self._list_sources(results), results.row_ids)
        for offset, (starts, stops, checksums, row_lengths) in entries:
            if not (record := records[offset])[LENGTH]:
                continue
            checksum = compute_token_checksum(record.item(ROW_ID), tokens.get_row(offset))
            part, counts = parts.get(offset), stops - starts
            if part and (is_own := checksums == part.resolve_checksum(checksum)).any():
                length = int(row_lengths[is_own][0] - counts[is_own].sum())
                if length <= part.start + part.token_offset:
                    record[LENGTH], record[STATUS] = 0, EXCLUDED
                    continue
                parts[offset] = part._replace(row_length=min(part.row_length, length))
            has_changed = (checksums != checksum).any()
            record[_WITHHELD_COUNT] = record[LENGTH] if has_changed else counts.sum()
            record[LENGTH] -= record[_WITHHELD_COUNT]
            if has_changed and (create_row := results.skipped.create_dropped_row):
                record[STATUS] = self._store_bad_row(create_row(offset))

    def _apply_parts(
        self, results: RowResults, records: IntArray, parts: dict[int, RowPart]
    ) -> IntArray:
        """Limit divided rows to their ranges, and drop the rest of a row that has changed.

        Return the checksum of each row in `parts`, and 0 for the others.
        """
        tokens = cast(TokenRows, results.values)
        sources = self._list_sources(results).tolist() if parts else []
        known: dict[tuple[int, int], int] = {}  # A long row can have many parts.
        checksums = np.zeros(len(records), np.int64)
        for offset, part in parts.items():
            if (key := (sources[offset], results.row_ids.item(offset))) not in known:
                known[key] = compute_token_checksum(key[1], tokens.get_row(offset))
            checksums[offset] = known[key]
            self._apply_part(results, offset, records[offset], part, known[key])
        return checksums

    def _apply_part(
        self, results: RowResults, offset: int, record: Any, part: RowPart, checksum: int
    ) -> None:
        row_id, length, status, *_ = record.tolist()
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
