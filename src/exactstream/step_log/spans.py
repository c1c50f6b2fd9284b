"""Numbers the items of phases, and advances the cursors of all splits over them."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from exactstream.order.queues import BAD_ROW_COUNT, CURSOR, TOKEN_OFFSET
from exactstream.order.ragged import encode_runs
from exactstream.order.schedule import Schedule, create_schedule
from exactstream.order.schedule_base import compute_shares
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray
from exactstream.order.state import Phase, get_job_epoch
from exactstream.step_log.reports import LoggedPhase

_MAX_ROUND_COUNT = 1 << 40


class LoggedItems(NamedTuple):
    """Consecutive items of one phase, with their rows of the cursor matrix after each.

    Attributes:
        queue_ids: The source index times the split count, plus the split ID.
        start_cursors: The cursor matrix before the first item, by queue ID.
    """

    item_numbers: range
    slots: IntArray
    source_indices: IntArray
    queue_ids: IntArray
    cursors: IntArray
    start_cursors: IntArray


@dataclass
class PhaseSpan:
    """A phase's items, from `first_item` on.

    Attributes:
        logged: None if the span starts at a snapshot, which can lie inside its phase.
        follows_epoch: Whether a job epoch ends where the span starts.
        epoch_first_item: The first item of its job epoch, or the origin.
        follows_end_item: Whether the item before `first_item` is the end item.
    """

    index: int
    phase: Phase
    split_count: int
    first_item: int
    first_slot: int
    logged: LoggedPhase | None = None
    follows_epoch: bool = False
    epoch_first_item: int = 0
    follows_end_item: bool = False

    @cached_property
    def schedule(self) -> Schedule:
        return create_schedule(self.phase, self.split_count)

    def find_round_item(self, round_index: int) -> int:
        """Return the position after this phase's items of the rounds before `round_index`."""
        if round_index * self.split_count <= self.first_slot or not self.schedule.shares:
            return self.first_item
        slots = self.schedule.get_occupied_slots(self.first_slot, round_index)
        return self.first_item + len(slots)

    def create_successor(self, logged: LoggedPhase, settings: JobSettings) -> "PhaseSpan":
        phase, split_count = logged.phase, self.split_count
        if logged.index != self.index + 1:
            raise ValueError(f"phase {logged.index} does not follow phase {self.index}")
        has_other_epoch = get_job_epoch(settings, phase) != get_job_epoch(settings, self.phase)
        has_ended, first_item = (
            not compute_shares(phase.sources),
            self.find_round_item(phase.first_round),
        )
        follows_end_item = has_ended and first_item == self.epoch_first_item
        return PhaseSpan(
            logged.index,
            phase,
            split_count,
            first_item + follows_end_item,
            phase.first_round * split_count,
            logged,
            has_other_epoch or has_ended,
            first_item if has_other_epoch else self.epoch_first_item,
            follows_end_item,
        )

    def get_slots(self, start_item: int, stop_item: int) -> IntArray:
        slots = self._occupied_slots[start_item - self.first_item : stop_item - self.first_item]
        return np.arange(slots.start, slots.stop) if isinstance(slots, range) else slots

    def advance_cursors(
        self, cursors: IntArray, items: range, records: IntArray, needs_items: bool
    ) -> LoggedItems | None:
        """Apply `items` to `cursors`, which are by source and split."""
        slots, split_count = self.get_slots(items.start, items.stop), self.split_count
        sources = self._get_sources(slots)
        queue_ids = sources * split_count + slots % split_count
        flat = cursors.reshape(-1, BAD_ROW_COUNT)
        offsets = records[:, 0] - items.start
        if not (needs_items or records[:, 2:].any() or flat[:, TOKEN_OFFSET:].any()):
            flat[:, CURSOR] += np.bincount(queue_ids, minlength=len(flat))
            np.add.at(flat[:, CURSOR], queue_ids[offsets], records[:, 1] - 1)
            return None
        start_cursors = flat.copy()
        values = np.zeros((len(slots), BAD_ROW_COUNT), np.int64)
        values[:, CURSOR] = 1
        values[offsets] = records[:, 1:]
        # NumPy sorts 16-bit integers in linear time.
        order = queue_ids.astype(np.min_scalar_type(len(flat))).argsort(kind="stable")
        distinct_ids, counts = encode_runs(queue_ids[order])
        increases, stops = values[order, CURSOR], counts.cumsum()
        sums = increases.cumsum()
        shifts = flat[distinct_ids, CURSOR] - (sums - increases)[stops - counts]
        values[order, CURSOR] = sums + shifts.repeat(counts)
        flat[distinct_ids] = values[order[stops - 1]]
        return LoggedItems(items, slots, sources, queue_ids, values, start_cursors)

    @cached_property
    def _occupied_slots(self) -> range | IntArray:
        stop_round = self.schedule.stop_round or self.phase.first_round + _MAX_ROUND_COUNT
        return self.schedule.get_occupied_slots(self.first_slot, stop_round)

    def _get_sources(self, slots: IntArray) -> IntArray:
        if len(shares := self.schedule.shares) == 1:
            return np.full(len(slots), next(iter(shares)))
        start_round, last_round = (slots[[0, -1]] // self.split_count).tolist()
        matrix = self.schedule.get_sources(start_round, last_round + 1, np.arange(self.split_count))
        sources: IntArray = matrix.ravel()[slots - start_round * self.split_count]
        return sources
