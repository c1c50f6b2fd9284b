"""Cuts the stream of rounds into steps of `global_batch_size` items."""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from exactstream.order.ownership import get_owner
from exactstream.order.shuffle import IntArray
from exactstream.order.state import BadRow, JobSettings, Phase
from exactstream.order.windows import CursorTable, Window


class StepBoundary(NamedTuple):
    """What a checkpoint records for one rank once `step` steps are consumed."""

    step: int
    epoch: int
    slot: int
    cursor_table: CursorTable
    phase_index: int | None  # None: the phase that includes `slot - 1`.


@dataclass(slots=True)
class Step:
    """One rank's share of a global step."""

    step: int
    epoch: int
    global_item_count: int
    boundary: StepBoundary
    max_rank_item_count: int = 0
    is_last_in_epoch: bool = False
    items: list[Any] = field(default_factory=list)
    row_ids: list[int] = field(default_factory=list)
    split_ids: list[int] = field(default_factory=list)
    source_indices: list[tuple[Phase, list[int]]] = field(default_factory=list)
    bad_rows: list[BadRow] = field(default_factory=list)
    dropped_row_ids: list[int] = field(default_factory=list)


@dataclass(slots=True)
class _PendingWindow:
    window: Window
    phase: Phase
    occupied_slots: range | IntArray  # Of all ranks, and not yet in a step.
    item_offset: int = 0


def _count_max_rank_items(slots: IntArray, split_count: int, world_size: int) -> int:
    return int(np.bincount(get_owner(slots % split_count, world_size)).max())


@lru_cache(maxsize=4096)
def _count_max_rank_items_in_range(
    start: int, count: int, split_count: int, world_size: int
) -> int:
    return _count_max_rank_items(np.arange(start, start + count), split_count, world_size)


class StepCutter:
    """Appends a step to `steps` once it is known whether it is the last of its epoch.

    A step with `global_item_count == 0` is not delivered. It only moves the boundary to the end of
    an epoch in which a resumed run found no further step.
    """

    def __init__(self, settings: JobSettings, world_size: int, start: StepBoundary) -> None:
        self.steps: deque[Step] = deque()
        self.pending_item_count = 0  # Of all ranks.
        self._settings = settings
        self._is_packed = settings.packing is not None
        self._world_size = world_size
        self._boundary = start
        self._windows: deque[_PendingWindow] = deque()
        self._bad_rows: deque[tuple[int, BadRow]] = deque()

    @property
    def batch_size(self) -> int:
        """The size of the next step to cut."""
        return self._settings.get_batch_size(self._boundary.step)

    @property
    def lookahead_count(self) -> int:
        """How many items must follow that step for it not to be the last of its epoch."""
        return self.get_min_item_count(self._boundary.step + 1)

    def get_min_item_count(self, step: int) -> int:
        """Return the fewest items with which `step` is delivered."""
        return self._settings.get_batch_size(step) if self._settings.drop_last else 1

    def add_window(self, window: Window, phase: Phase, occupied_slots: range | IntArray) -> None:
        if len(occupied_slots):
            self._windows.append(_PendingWindow(window, phase, occupied_slots))
        self._bad_rows += window.bad_rows
        self.pending_item_count += len(occupied_slots)
        while self.pending_item_count >= self.batch_size + self.lookahead_count:
            self._append_step(self._cut_step(self.batch_size))

    def add_bad_rows(self, slot: int, bad_rows: Iterable[BadRow]) -> None:
        self._bad_rows.extend((slot, bad_row) for bad_row in bad_rows)

    def count_rank_items(self) -> int:
        return sum(len(pending.window.items) for pending in self._windows)

    def end_epoch(self, next_epoch: int, cursor_table: CursorTable, phase_index: int) -> None:
        """Emit the epoch's last step, whose boundary is the start of phase `phase_index`."""
        has_step = self.pending_item_count >= self.get_min_item_count(self._boundary.step)
        step = self._cut_step(min(self.batch_size, self.pending_item_count) if has_step else 0)
        dropped = self._cut_step(self.pending_item_count)
        step.is_last_in_epoch = True
        step.dropped_row_ids = dropped.row_ids
        if self._is_packed:
            row_ids = (row_id for sequence in dropped.items for row_id in sequence.row_ids)
            step.dropped_row_ids = list(dict.fromkeys(row_ids))
        step.bad_rows += dropped.bad_rows + [bad_row for _, bad_row in self._bad_rows]
        self._bad_rows.clear()
        slot = cursor_table.first_round * cursor_table.split_count
        step.boundary = StepBoundary(
            step.step + has_step, next_epoch, slot, cursor_table, phase_index
        )
        self._append_step(step)

    def _append_step(self, step: Step) -> None:
        self._boundary = step.boundary
        self.steps.append(step)

    def _cut_step(self, item_count: int) -> Step:
        step = Step(self._boundary.step, self._boundary.epoch, item_count, self._boundary)
        if not item_count:
            return step
        self.pending_item_count -= item_count
        slot_parts, missing_count = [], item_count
        while missing_count:
            cursor_table = self._windows[0].window.cursor_table
            slot_parts.append(self._move_items(step, missing_count))
            missing_count -= len(slot_parts[-1])
        start_slot, stop_slot = int(slot_parts[0][0]), int(slot_parts[-1][-1]) + 1
        while self._bad_rows and self._bad_rows[0][0] < stop_slot:
            step.bad_rows.append(self._bad_rows.popleft()[1])
        split_count = cursor_table.split_count
        if stop_slot - start_slot == item_count:
            step.max_rank_item_count = _count_max_rank_items_in_range(
                start_slot % split_count, item_count, split_count, self._world_size
            )
        else:
            step.max_rank_item_count = _count_max_rank_items(
                np.concatenate(slot_parts), split_count, self._world_size
            )
        step.boundary = StepBoundary(step.step + 1, step.epoch, stop_slot, cursor_table, None)
        return step

    def _move_items(self, step: Step, max_slot_count: int) -> range | IntArray:
        """Move the rank's items in the first window's next slots to `step`. Return the slots."""
        pending = self._windows[0]
        window, slots = pending.window, pending.occupied_slots[:max_slot_count]
        pending.occupied_slots = pending.occupied_slots[max_slot_count:]
        if not len(pending.occupied_slots):
            self._windows.popleft()
        start, stop = pending.item_offset, int(window.slots.searchsorted(slots[-1], "right"))
        pending.item_offset = stop
        step.items += window.items[: stop - start]
        del window.items[: stop - start]  # A consumed row must not stay referenced.
        step.row_ids += window.row_ids[start:stop].tolist()
        step.split_ids += window.split_ids[start:stop].tolist()
        step.source_indices.append((pending.phase, window.source_indices[start:stop].tolist()))
        return slots
