"""Records how a pipeline's items advance its cursors, for the step log.

An *item number* counts the items of all splits since the origin of the lineage. A *position* is a
number of consumed items. The schedule gives each item its slot and source, so an item that consumes
exactly one whole row needs no record.

If a job's last epoch has no item, an *end item* follows. It has no slot and is in no step. It gives
the end of the job a position of its own, and the rows that the epoch has passed an item number.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np

from exactstream.order.events import PassedRow, SlotReport
from exactstream.order.packing.sequences import PackedSequences, count_fragment_tokens
from exactstream.order.queues import BAD_ROW_COUNT, CURSOR, TOKEN_CHECKSUM, TOKEN_OFFSET
from exactstream.order.ragged import EMPTY_INTEGERS, encode_runs, sum_groups
from exactstream.order.shuffle import IntArray, derive_keys
from exactstream.order.state import BadRow
from exactstream.order.steps import AssembledRounds, CursorChanges, Step

MATRIX_WIDTHS = (5, 3, 6)  # Of the matrices of `ItemChanges`.
_CHECKSUM_MULTIPLIER = 0x2545F4914F6CDD1D
_SOURCE_BITS = 20
_START, _ROW_LENGTH, _CHECKSUM = 1, 3, 4  # Columns of `PackedSequences.fragments`.


class ItemChanges(NamedTuple):
    """What some items change. Each field is sorted by item number.

    The rows at the end of a pass belong to the next item, or at the end of a job epoch to the last.

    Attributes:
        records: The item number, the cursor's increase, and the other fields of `SourceCursors`.
        filtered_counts: The item number, a source index and a count of filtered rows.
        fragments: The item number, and a row of `PackedSequences.fragments` in a form that is
            mostly 0 where `records` implies it. See `decode_fragments`.
    """

    records: IntArray = np.empty((0, MATRIX_WIDTHS[0]), np.int64)
    filtered_counts: IntArray = np.empty((0, MATRIX_WIDTHS[1]), np.int64)
    fragments: IntArray = np.empty((0, MATRIX_WIDTHS[2]), np.int64)
    bad_rows: Sequence[PassedRow] = ()

    def select_items(self, start_item: int, stop_item: int) -> "ItemChanges":
        bounds, key = (start_item, stop_item), attrgetter("item_number")
        rows = self.bad_rows[slice(*(bisect_left(self.bad_rows, n, key=key) for n in bounds))]
        return create_changes((m[slice(*m[:, 0].searchsorted(bounds))] for m in self[:3]), rows)

    def shift_items(self, offset: int) -> "ItemChanges":
        if not offset:
            return self
        rows = [PassedRow(p.item_number + offset, p.split_id, p.row) for p in self.bad_rows]
        return create_changes((np.hstack([m[:, :1] + offset, m[:, 1:]]) for m in self[:3]), rows)

    def sort_items(self) -> "ItemChanges":
        """Return the one form that these changes have at any division of the splits."""
        return ItemChanges(
            self.records[self.records[:, 0].argsort(kind="stable")],
            _sum_filtered_rows(*self.filtered_counts.T),
            self.fragments[self.fragments[:, 0].argsort(kind="stable")],
            sorted(self.bad_rows, key=attrgetter("item_number", "split_id")),
        )


def create_changes(matrices: Iterable[IntArray], bad_rows: Sequence[PassedRow]) -> ItemChanges:
    records, filtered_counts, fragments = matrices
    return ItemChanges(records, filtered_counts, fragments, bad_rows)


def concatenate_changes(parts: Sequence[ItemChanges]) -> ItemChanges:
    if len(parts) <= 1:
        return parts[0] if parts else ItemChanges()
    *matrices, bad_rows = zip(*parts, strict=True)
    return create_changes(map(np.concatenate, matrices), [row for rows in bad_rows for row in rows])


def _sum_filtered_rows(item_numbers: IntArray, sources: IntArray, counts: IntArray) -> IntArray:
    if not len(counts):
        return ItemChanges().filtered_counts
    keys = ((item_numbers - (first_number := item_numbers.min())) << _SOURCE_BITS) + sources
    order = keys.argsort(kind="stable")
    keys, lengths = encode_runs(keys[order])
    offsets, sources = np.divmod(keys, 1 << _SOURCE_BITS)
    return np.stack([offsets + first_number, sources, sum_groups(counts[order], lengths)], axis=1)


def compute_item_checksums(
    slots: IntArray, source_indices: IntArray, cursors: IntArray, fragments: IntArray
) -> IntArray:
    """Hash each item's slot, source, row of the cursor matrix and `ItemChanges.fragments`."""
    checksums = _hash_columns(slots, source_indices, *cursors[:, :BAD_ROW_COUNT].T)
    if len(fragments):
        checksums += sum_groups(_hash_columns(*fragments.T[1:]), encode_runs(fragments[:, 0])[1])
    return checksums


def _hash_columns(values: IntArray, *columns: IntArray) -> IntArray:
    for column in columns:
        values = values * _CHECKSUM_MULTIPLIER + column
    return derive_keys(0, values).view(np.int64)


class ItemRecorder:
    """Collects the `ItemChanges` of one `Sequencer`. Another thread may call `take_report`.

    Attributes:
        stop_item: The position after the last built step.
        reported_item: Where the next report starts.
    """

    def __init__(self, first_item_number: int, *, needs_checksums: bool = True) -> None:
        self._needs_checksums = needs_checksums
        self.stop_item = self.reported_item = self._assembled_item = first_item_number
        self._parts: deque[ItemChanges] = deque()
        self._later_changes = ItemChanges()  # Removed from `_parts`, but not yet in a step.
        self._pass_ends: list[tuple[int, int, list[tuple[int, BadRow]]]] = []
        self._item_numbers = self._checksums = EMPTY_INTEGERS  # Of the own items in no step.
        self._has_open_epoch = False  # Whether it has built a step that does not end its epoch.

    def add_items(
        self,
        rounds: AssembledRounds,
        bad_rows: list[tuple[int, BadRow]],
        filtered_indices: IntArray,
    ) -> None:
        """Add assembled rounds. The other arguments are as in `TakenItems`."""
        changes, occupied_slots = rounds.changes, rounds.occupied_slots
        if not len(occupied_slots):
            return
        self._add_pass_ends(self._assembled_item)
        slots, (_, split_ids, sources, _) = changes.slots, rounds.ids
        if isinstance(occupied_slots, range):
            numbers = slots + (self._assembled_item - occupied_slots.start)
        else:
            numbers = occupied_slots.searchsorted(slots) + self._assembled_item
        self._assembled_item += len(occupied_slots)
        part = _describe_items(numbers, changes, rounds.rows)._replace(
            filtered_counts=_sum_filtered_rows(
                numbers[filtered_indices], sources[filtered_indices], np.ones_like(filtered_indices)
            ),
            bad_rows=[PassedRow(numbers.item(i), split_ids.item(i), row) for i, row in bad_rows],
        )
        if self._needs_checksums:
            checksums = compute_item_checksums(slots, sources, changes.values, part.fragments)
            self._checksums = np.concatenate([self._checksums, checksums])
            self._item_numbers = np.concatenate([self._item_numbers, numbers])
        if any(map(len, part)):
            self._parts.append(part)

    def end_pass(
        self, source_index: int, filtered_count: int, bad_rows: list[tuple[int, BadRow]]
    ) -> None:
        """Add the rows after the last items of a pass. Each bad row has its split ID."""
        self._pass_ends.append((source_index, filtered_count, bad_rows))

    def end_job(self) -> None:
        """Call this before the job's last `finish_step`."""
        if self._assembled_item == self.stop_item and not self._has_open_epoch:
            self._assembled_item += 1

    def finish_step(self, step: Step, pending_item_count: int) -> None:
        """Set the step's item number and checksums. `pending_item_count` items follow it."""
        stop_item = self._assembled_item - pending_item_count
        if step.is_last_in_epoch and stop_item > self.stop_item:
            self._add_pass_ends(stop_item - 1)
        if self._needs_checksums:
            count = self._item_numbers.searchsorted(stop_item)  # Including those of `drop_last`.
            step.item_numbers = self._item_numbers[: len(step.rows)].tobytes()
            step.item_checksums = self._checksums[: len(step.rows)].tobytes()
            self._item_numbers = self._item_numbers[count:]
            self._checksums = self._checksums[count:]
        step.boundary = step.boundary._replace(item_number=stop_item)
        self.stop_item, self._has_open_epoch = stop_item, not step.is_last_in_epoch

    def take_report(self) -> SlotReport | None:
        """Return the report of the steps that were built since the last call."""
        if (start_item := self.reported_item) == (stop_item := self.stop_item):
            return None
        parts = [self._later_changes, *(self._parts.popleft() for _ in range(len(self._parts)))]
        changes = concatenate_changes(parts)
        self._later_changes = changes.select_items(stop_item, 1 << 62)
        changes = changes.select_items(start_item, stop_item)
        self.reported_item = stop_item
        return SlotReport(
            start_item, stop_item, [m.tobytes() for m in changes[:3]], list(changes.bad_rows)
        )

    def _add_pass_ends(self, item_number: int) -> None:
        for source_index, filtered_count, bad_rows in self._pass_ends:
            counts = np.array([[item_number, source_index, filtered_count]])[:filtered_count]
            rows = [PassedRow(item_number, *entry) for entry in bad_rows]
            self._parts.append(ItemChanges(filtered_counts=counts, bad_rows=rows))
        self._pass_ends.clear()


def find_previous_cursors(queue_ids: IntArray, cursors: IntArray, start: IntArray) -> IntArray:
    """Return each item's row of the cursor matrix before it, given those after it and `start`."""
    order = queue_ids.argsort(kind="stable")
    is_repeated = np.diff(queue_ids[order]) == 0
    previous: IntArray = start[queue_ids]
    previous[order[1:][is_repeated]] = cursors[order[:-1][is_repeated]]
    return previous


def decode_fragments(
    stored: IntArray, offsets: IntArray, previous: IntArray, cursors: IntArray
) -> IntArray:
    """Return `PackedSequences.fragments` for items whose first fragments are at `offsets`.

    `previous` and `cursors` have each item's row of the cursor matrix before and after it.
    """
    fragments = stored[:, 1:].copy()
    fragments[offsets[:-1], _START] += previous[:, TOKEN_OFFSET]
    fragments[:, _ROW_LENGTH] += fragments[:, _START] + count_fragment_tokens(fragments, offsets)
    fragments[:, _CHECKSUM] ^= _predict_checksums(offsets, previous, cursors)
    return fragments


def _encode_fragments(
    item_numbers: IntArray, sequences: PackedSequences, previous: IntArray, cursors: IntArray
) -> IntArray:
    fragments, offsets = sequences.fragments.copy(), sequences.fragment_offsets
    lengths = count_fragment_tokens(fragments, offsets)
    fragments[lengths == fragments[:, _ROW_LENGTH], _CHECKSUM] = 0  # It may not be computed.
    fragments[:, _CHECKSUM] ^= _predict_checksums(offsets, previous, cursors)
    fragments[:, _ROW_LENGTH] -= fragments[:, _START] + lengths
    fragments[offsets[:-1], _START] -= previous[:, TOKEN_OFFSET]
    return np.column_stack([item_numbers.repeat(np.diff(offsets)), fragments])


def _predict_checksums(offsets: IntArray, previous: IntArray, cursors: IntArray) -> IntArray:
    checksums, has_checksum = np.zeros(offsets[-1], np.int64), cursors[:, TOKEN_CHECKSUM] != 0
    checksums[offsets[:-1]] = previous[:, TOKEN_CHECKSUM]
    checksums[offsets[1:][has_checksum] - 1] = cursors[has_checksum, TOKEN_CHECKSUM]
    return checksums


def _describe_items(
    item_numbers: IntArray, changes: CursorChanges, items: list[Any] | PackedSequences
) -> ItemChanges:
    """Return the `records` and `fragments`."""
    queue_ids, values, start = changes.queue_ids, changes.values, changes.start.values
    if isinstance(items, list):
        stop_cursors = start[:, CURSOR].copy()
        stop_cursors[queue_ids] = values[:, CURSOR]
        if (stop_cursors - start[:, CURSOR]).sum() == len(queue_ids):  # No row was skipped.
            return ItemChanges()
    previous = find_previous_cursors(queue_ids, values, start)
    records = np.column_stack([item_numbers, values[:, :BAD_ROW_COUNT]])
    records[:, 1] -= previous[:, CURSOR]
    result = ItemChanges(records[(records[:, 1:] != (1, 0, 0, 0)).any(axis=1)])
    if isinstance(items, list):
        return result
    return result._replace(fragments=_encode_fragments(item_numbers, items, previous, values))
