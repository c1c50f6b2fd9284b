"""The `ResultBuffer` of a job that packs whole rows, from order version 5 on."""

from collections import defaultdict, deque
from itertools import chain
from typing import Any, NamedTuple

import numpy as np

from exactstream.order.buffers import EXCLUDED, LENGTH, STATUS, QueueUpdate
from exactstream.order.packing.row_selection import select_rows
from exactstream.order.packing.sequences import PackedSequences
from exactstream.order.packing.token_buffer import TokenBuffer
from exactstream.order.packing.token_ranges import RowPart
from exactstream.order.queues import CURSOR, DELIVERED_MASK, TOKEN_CHECKSUM, TOKEN_OFFSET
from exactstream.order.ragged import EMPTY_INTEGERS, expand_ranges, extend_array
from exactstream.order.shuffle import IntArray, compute_offsets

# An incomplete selection asks for this many more rows for each demanded item, up to the limit.
# More rows delay the first step of a run; fewer take more passes through the pipeline.
_EXTRA_ROWS_PER_ITEM, _MAX_EXTRA_ROW_COUNT = 2, 24


class _Sequence(NamedTuple):
    """A planned item. Its indices count the queue's positions from the start of the pass."""

    indices: list[int]
    token_counts: list[int]
    first_token_offset: int
    stop_index: int  # The item depends on the rows before this index.
    cursor: int  # This and the next two fields describe the queue after the item.
    token_offset: int
    delivered_mask: int


class _QueuePlan:
    """The items that a queue's rows determine, and the state after the last of them."""

    def __init__(self, cursor: int, token_offset: int, delivered_mask: int) -> None:
        self.sequences: deque[_Sequence] = deque()
        self.lengths: list[int] = []  # The unplanned tokens of each row from `cursor` on.
        self.cursor = cursor
        self._token_offset, self._delivered_mask = token_offset, delivered_mask
        self._start_indices: deque[int] = deque()  # Of the rows with which a tail starts an item.

    def add_rows(self, lengths: list[int], start_offsets: list[int]) -> None:
        self._start_indices += (self.cursor + len(self.lengths) + i for i in start_offsets)
        if lengths and not self.lengths:
            lengths[0] -= self._token_offset
        self.lengths += lengths

    def plan_sequences(self, capacity: int, *, is_complete: bool = False) -> None:
        """Plan the items that no further row can change; with `is_complete`, all."""
        lengths, base, start = self.lengths, self.cursor, 0
        while len(lengths) >= start + self._delivered_mask.bit_length():
            while self._start_indices and not any(lengths[start : self._start_indices[0] - base]):
                self._start_indices.popleft()
            stop = self._start_indices[0] - base if self._start_indices else len(lengths)
            has_end = is_complete or bool(self._start_indices)
            if not (selection := select_rows(lengths, start, stop, capacity, is_complete=has_end)):
                break
            indices, counts, stop = selection
            mask = self._delivered_mask
            stop = max(stop, start + mask.bit_length())
            first_offset = self._token_offset if indices[0] == start else 0
            for index, count in zip(indices, counts, strict=True):
                lengths[index] -= count
            last = max(indices[-1] + 1, start + mask.bit_length())
            cursor = next((i for i in range(indices[0], last) if lengths[i]), last)
            self._token_offset = 0
            if cursor == indices[-1]:
                self._token_offset = counts[-1] + first_offset * (len(indices) == 1)
            mask = (mask >> cursor - start) + sum(1 << i - cursor for i in indices if i > cursor)
            self._delivered_mask, start = mask, cursor
            indices = [base + index for index in indices]
            state = (base + cursor, self._token_offset, mask)
            self.sequences.append(_Sequence(indices, counts, first_offset, base + stop, *state))
        del lengths[:start]
        self.cursor += start


class BestFitBuffer(TokenBuffer):
    """Each item has the rows that `select_rows` chooses, so rows leave a queue out of order.

    A row that is delivered ahead of the cursor has a bit in `DELIVERED_MASK`, and the record of an
    excluded row. A *unit* is a token or a padding token of a planned item. The rest of a queue
    counts as less than an item.

    Attributes:
        item_ranges: If set, it gets the indices on which each taken item depends, in slot order.
    """

    item_ranges: deque[range] | None = None

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._plans: dict[int, _QueuePlan] = {}  # By queue ID.
        self._planned_units = EMPTY_INTEGERS

    def count_units(self) -> IntArray:
        return self._planned_units

    def add_queues(self) -> None:
        super().add_queues()
        self._planned_units = extend_array(self._planned_units, len(self._queues))

    def estimate_missing_rows(self, item_counts: IntArray) -> IntArray:
        estimates = super().estimate_missing_rows(item_counts)
        extra_counts = np.minimum(item_counts * _EXTRA_ROWS_PER_ITEM, _MAX_EXTRA_ROW_COUNT)
        estimates += extra_counts * (estimates > 0)
        return estimates

    def truncate_queues(self, queue_ids: IntArray, stop_indices: IntArray) -> int:
        is_shortened = stop_indices < self.get_stop_indices()[queue_ids]
        filtered_count = super().truncate_queues(queue_ids, stop_indices)
        counts = self._table.counts[queue_ids]
        for queue_id in queue_ids[is_shortened | (counts == 0)].tolist():
            self._plans.pop(queue_id, None)
            self._planned_units[queue_id] = 0
        if len(queue_ids := queue_ids[is_shortened & (counts > 0)]):  # No tail shortens a queue.
            counts = self._table.counts[queue_ids]
            rows = expand_ranges(self._table.starts[queue_ids], counts)
            self._plan_rows(queue_ids, counts, self._table.records[rows, LENGTH], [])
        return filtered_count

    def _place_rows(
        self, results: QueueUpdate, records: IntArray, parts: dict[int, RowPart]
    ) -> None:
        offsets = sorted(
            offset
            for offset, part in parts.items()
            # The first tokens of an overlong row can also end an item.
            if part.stop and (part.start or part.stop in (part.row_length, self.item_length))
        )
        start_offsets = [offset for offset in offsets if records[offset, LENGTH]]
        self._plan_rows(results.queue_ids, results.counts, records[:, LENGTH], start_offsets)

    def _plan_rows(
        self, queue_ids: IntArray, counts: IntArray, lengths: IntArray, start_offsets: list[int]
    ) -> None:
        """Add the next `counts[i]` of `lengths` to the plan of each queue."""
        bounds, values = compute_offsets(counts), lengths.tolist()
        groups = bounds.searchsorted(start_offsets, "right") - 1
        starts: defaultdict[int, list[int]] = defaultdict(list)
        for group, offset in zip(groups.tolist(), start_offsets, strict=True):
            starts[group].append(offset - bounds.item(group))
        states = self._queues.cursors[queue_ids][:, [CURSOR, TOKEN_OFFSET, DELIVERED_MASK]].tolist()
        for group, queue_id in enumerate(queue_ids.tolist()):
            plan = self._plans.get(queue_id) or _QueuePlan(*states[group])
            self._plans[queue_id] = plan
            plan.add_rows(values[bounds.item(group) : bounds.item(group + 1)], starts[group])
            plan.plan_sequences(self.item_length)
            self._update_units(queue_id)

    def _update_units(self, queue_id: int) -> None:
        plan, length = self._plans[queue_id], self.item_length
        rest_count = min(sum(plan.lengths), length - 1)
        self._planned_units[queue_id] = len(plan.sequences) * length + rest_count

    def _find_item_stops(
        self, queue_ids: IntArray, unit_offsets: IntArray, lookahead_counts: IntArray
    ) -> IntArray:
        stops = self._table.starts[queue_ids]
        for offset, queue_id in enumerate(queue_ids.tolist()):
            if (plan := self._plans.get(queue_id)) and plan.sequences:
                cursor, token_offset = self._queues.cursors[queue_id, :TOKEN_CHECKSUM].tolist()
                sequence, start = plan.sequences[0], stops.item(offset)
                unit_count = token_offset + sum(sequence.token_counts) + lookahead_counts[offset]
                stop = unit_offsets.searchsorted(unit_offsets[start] + unit_count)
                stops[offset] = max(stop, start + sequence.stop_index - cursor)
        return stops

    def _create_items(
        self, queue_ids: IntArray, starts: IntArray, unit_offsets: IntArray, cursors: IntArray
    ) -> tuple[PackedSequences, IntArray, IntArray]:
        sequences = []
        for queue_id in queue_ids.tolist():
            if not (plan := self._plans[queue_id]).sequences:  # The last item of a tail.
                plan.plan_sequences(self.item_length, is_complete=True)
            sequences.append(plan.sequences.popleft())
        if self.item_ranges is not None:
            self.item_ranges += (range(s.indices[0], s.stop_index) for s in sequences)
        for queue_id in set(queue_ids.tolist()):
            self._update_units(queue_id)
        indices, token_counts, first_offsets, _, *state = zip(*sequences, strict=True)
        row_counts = np.fromiter(map(len, indices), np.int64)
        firsts, numbers = compute_offsets(row_counts)[:-1], np.arange(len(sequences))
        shifts = self._table.starts[queue_ids] - cursors[:, CURSOR]  # From an index to a record.
        rows = np.fromiter(chain.from_iterable(indices), np.int64) + shifts.repeat(row_counts)
        lengths = np.fromiter(chain.from_iterable(token_counts), np.int64)
        offsets, token_offsets = compute_offsets(lengths), np.zeros_like(rows)
        token_offsets[firsts] = first_offsets
        stops, cursors[:, TOKEN_OFFSET], cursors[:, DELIVERED_MASK] = np.array(state)
        stops += shifts
        cursors[:, TOKEN_CHECKSUM], is_partial = 0, cursors[:, TOKEN_OFFSET] > 0
        cursors[is_partial, TOKEN_CHECKSUM] = self._compute_checksums(stops[is_partial])
        item_offsets = offsets[:-1] - offsets[firsts].repeat(row_counts)
        packed = self._build_items(
            queue_ids, numbers.repeat(row_counts), item_offsets, rows, token_offsets, lengths
        )
        records = self._table.records
        rows = rows[rows > stops.repeat(row_counts)]
        records[rows, LENGTH], records[rows, STATUS] = 0, EXCLUDED
        return packed, packed.fragments[packed.fragment_offsets[:-1], 0], stops
