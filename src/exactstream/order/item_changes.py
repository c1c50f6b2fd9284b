"""Records how a pipeline's items advance its cursors, for the step log.

An *item number* counts the items of all splits since the origin of the lineage. A *position* is a
number of consumed items. The schedule gives each item its slot and source, so an item that consumes
exactly one whole row needs no record.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from exactstream.order.events import PassedRow, SlotReport
from exactstream.order.queues import BAD_ROW_COUNT, CURSOR, TOKEN_OFFSET
from exactstream.order.ragged import EMPTY_INTEGERS, encode_runs, sum_groups
from exactstream.order.shuffle import IntArray, derive_keys
from exactstream.order.state import BadRow
from exactstream.order.steps import CursorChanges, Step

RECORD_WIDTH, FILTER_WIDTH = 4, 3
_CHECKSUM_MULTIPLIER = 0x2545F4914F6CDD1D
_SOURCE_BITS = 20


class ItemChanges(NamedTuple):
    """What some items change. Each field is sorted by item number.

    The rows at the end of a pass belong to the next item, or at the end of a job epoch to the last.

    Attributes:
        records: The item number, the cursor's increase, and the new token offset and checksum.
        filtered_counts: The item number, a source index and a count of filtered rows.
    """

    records: IntArray = np.empty((0, RECORD_WIDTH), np.int64)
    filtered_counts: IntArray = np.empty((0, FILTER_WIDTH), np.int64)
    bad_rows: Sequence[PassedRow] = ()

    def select_items(self, start_item: int, stop_item: int) -> "ItemChanges":
        bounds, key = (start_item, stop_item), attrgetter("item_number")
        return ItemChanges(
            self.records[slice(*self.records[:, 0].searchsorted(bounds))],
            self.filtered_counts[slice(*self.filtered_counts[:, 0].searchsorted(bounds))],
            self.bad_rows[slice(*(bisect_left(self.bad_rows, n, key=key) for n in bounds))],
        )

    def shift_items(self, offset: int) -> "ItemChanges":
        if not offset:
            return self
        records, counts = self.records.copy(), self.filtered_counts.copy()
        records[:, 0] += offset
        counts[:, 0] += offset
        rows = [PassedRow(p.item_number + offset, p.split_id, p.row) for p in self.bad_rows]
        return ItemChanges(records, counts, rows)

    def sort_items(self) -> "ItemChanges":
        """Return the one form that these changes have at any division of the splits."""
        item_numbers, sources, counts = self.filtered_counts.T
        return ItemChanges(
            self.records[self.records[:, 0].argsort(kind="stable")],
            _sum_filtered_rows(item_numbers, sources, counts),
            sorted(self.bad_rows, key=attrgetter("item_number", "split_id")),
        )


def concatenate_changes(parts: Sequence[ItemChanges]) -> ItemChanges:
    if len(parts) <= 1:
        return parts[0] if parts else ItemChanges()
    records, filtered_counts, bad_rows = zip(*parts, strict=True)
    rows = [row for part in bad_rows for row in part]
    return ItemChanges(np.concatenate(records), np.concatenate(filtered_counts), rows)


def _sum_filtered_rows(item_numbers: IntArray, sources: IntArray, counts: IntArray) -> IntArray:
    if not len(counts):
        return ItemChanges().filtered_counts
    keys = ((item_numbers - (first_number := item_numbers.min())) << _SOURCE_BITS) + sources
    order = keys.argsort(kind="stable")
    keys, lengths = encode_runs(keys[order])
    offsets, sources = np.divmod(keys, 1 << _SOURCE_BITS)
    return np.stack([offsets + first_number, sources, sum_groups(counts[order], lengths)], axis=1)


def compute_item_checksums(
    slots: IntArray, source_indices: IntArray, cursors: IntArray
) -> IntArray:
    """Hash each item's slot, source and row of the cursor matrix, which identifies its rows."""
    values = slots
    for column in (source_indices, *cursors[:, :BAD_ROW_COUNT].T):
        values = values * _CHECKSUM_MULTIPLIER + column
    return derive_keys(0, values).view(np.int64)


class ItemRecorder:
    """Collects the `ItemChanges` of one `Sequencer`. Another thread may call `take_report`.

    Attributes:
        stop_item: The position after the last built step.
        reported_item: Where the next report starts.
    """

    def __init__(self, first_item_number: int) -> None:
        self.stop_item = self.reported_item = self._assembled_item = first_item_number
        self._parts: deque[ItemChanges] = deque()
        self._later_changes = ItemChanges()  # Removed from `_parts`, but not yet in a step.
        self._pass_ends: list[tuple[int, int, list[tuple[int, BadRow]]]] = []
        self._item_numbers = self._checksums = EMPTY_INTEGERS  # Of the own items in no step.

    def add_items(
        self,
        occupied_slots: range | IntArray,
        changes: CursorChanges,
        ids: IntArray,
        bad_rows: list[tuple[int, BadRow]],
        filtered_indices: IntArray,
    ) -> None:
        """Add assembled rounds. The last three arguments are as in `Step` and `TakenItems`."""
        if not len(occupied_slots):
            return
        self._add_pass_ends(self._assembled_item)
        slots, (_, split_ids, sources, _) = changes.slots, ids
        if isinstance(occupied_slots, range):
            numbers = slots + (self._assembled_item - occupied_slots.start)
        else:
            numbers = occupied_slots.searchsorted(slots) + self._assembled_item
        self._assembled_item += len(occupied_slots)
        self._item_numbers = np.concatenate([self._item_numbers, numbers])
        checksums = compute_item_checksums(slots, sources, changes.values)
        self._checksums = np.concatenate([self._checksums, checksums])
        part = ItemChanges(
            _create_records(numbers, changes),
            _sum_filtered_rows(
                numbers[filtered_indices], sources[filtered_indices], np.ones_like(filtered_indices)
            ),
            [PassedRow(numbers.item(i), split_ids.item(i), row) for i, row in bad_rows],
        )
        if any(map(len, part)):
            self._parts.append(part)

    def end_pass(
        self, source_index: int, filtered_count: int, bad_rows: list[tuple[int, BadRow]]
    ) -> None:
        """Add the rows after the last items of a pass. Each bad row has its split ID."""
        self._pass_ends.append((source_index, filtered_count, bad_rows))

    def finish_step(self, step: Step, pending_item_count: int) -> None:
        """Set the step's item number and checksums. `pending_item_count` items follow it."""
        stop_item = self._assembled_item - pending_item_count
        if step.is_last_in_epoch and stop_item > self.stop_item:
            self._add_pass_ends(stop_item - 1)
        count = self._item_numbers.searchsorted(stop_item)  # Including those of `drop_last`.
        step.item_numbers = self._item_numbers[: len(step.rows)].tobytes()
        step.item_checksums = self._checksums[: len(step.rows)].tobytes()
        self._item_numbers, self._checksums = self._item_numbers[count:], self._checksums[count:]
        step.boundary = step.boundary._replace(item_number=stop_item)
        self.stop_item = stop_item

    def take_report(self) -> SlotReport | None:
        """Return the report of the steps that were built since the last call."""
        if (start_item := self.reported_item) == (stop_item := self.stop_item):
            return None
        parts = [self._later_changes, *(self._parts.popleft() for _ in range(len(self._parts)))]
        changes = concatenate_changes(parts)
        self._later_changes = changes.select_items(stop_item, 1 << 62)
        records, counts, rows = changes.select_items(start_item, stop_item)
        self.reported_item = stop_item
        return SlotReport(start_item, stop_item, records.tobytes(), counts.tobytes(), list(rows))

    def _add_pass_ends(self, item_number: int) -> None:
        for source_index, filtered_count, bad_rows in self._pass_ends:
            counts = np.array([[item_number, source_index, filtered_count]])[:filtered_count]
            rows = [PassedRow(item_number, *entry) for entry in bad_rows]
            self._parts.append(ItemChanges(filtered_counts=counts, bad_rows=rows))
        self._pass_ends.clear()


def _create_records(item_numbers: IntArray, changes: CursorChanges) -> IntArray:
    queue_ids, values = changes.queue_ids, changes.values
    start_cursors = changes.start.values[:, CURSOR]
    if not values[:, TOKEN_OFFSET].any():  # Then no item has an increase of 0.
        stop_cursors = start_cursors.copy()
        stop_cursors[queue_ids] = values[:, CURSOR]
        if (stop_cursors - start_cursors).sum() == len(queue_ids):
            return ItemChanges().records
    order = queue_ids.argsort(kind="stable")
    ordered_ids, cursors = queue_ids[order], values[:, CURSOR][order]
    is_first = np.diff(ordered_ids, prepend=-1) != 0
    records = np.empty((len(order), RECORD_WIDTH), np.int64)
    records[:, 0], records[:, 2:] = item_numbers, values[:, TOKEN_OFFSET:BAD_ROW_COUNT]
    records[order, 1] = cursors - np.where(
        is_first, start_cursors[ordered_ids], np.roll(cursors, 1)
    )
    selected: IntArray = records[(records[:, 1] != 1) | (records[:, 2] != 0) | (records[:, 3] != 0)]
    return selected
