"""Which queue fills each of a rank's next slots."""

from typing import NamedTuple

import numpy as np

from exactstream.order.queues import QueueTable
from exactstream.order.ragged import EMPTY_INTEGERS, number_occurrences
from exactstream.order.schedule import EMPTY_SLOT, Schedule
from exactstream.order.shuffle import IntArray

_MIN_APPENDED_SLOT_COUNT = 4096  # Spreads the fixed cost of `Schedule.get_sources`.
_MAX_EXTRA_ROUND_COUNT = 64


class SlotAssignments(NamedTuple):
    """A rank's occupied slots in ascending order."""

    slots: IntArray
    queue_ids: IntArray
    item_numbers: IntArray  # How many of the unassembled slots before it have the same queue.


class SlotTable:
    """Caches one phase's assignments, from the first unassembled slot on."""

    def __init__(
        self,
        schedule: Schedule,
        queues: QueueTable,
        split_ids: IntArray,
        split_count: int,
        start_slot: int,
    ) -> None:
        self._schedule = schedule
        self._queues = queues
        self._split_ids = split_ids
        self._split_count = split_count
        self._start_slot = start_slot
        self._stop_round = start_slot // split_count
        self._slots = self._queue_ids = self._item_numbers = EMPTY_INTEGERS

    def get_assignments(self, stop_slot: int) -> SlotAssignments:
        """Return the assignments before `stop_slot`, or up to the end of the phase."""
        if stop_slot > self._stop_round * self._split_count:
            self._append_rounds(-(-stop_slot // self._split_count))
        count = self._slots.searchsorted(stop_slot)
        return SlotAssignments(
            self._slots[:count], self._queue_ids[:count], self._item_numbers[:count]
        )

    def take_assignments(self, stop_slot: int) -> SlotAssignments:
        """Remove and return the assignments before `stop_slot`."""
        taken = self.get_assignments(stop_slot)
        count, item_counts = len(taken.slots), self.count_items(taken.queue_ids)
        self._slots, self._queue_ids = self._slots[count:], self._queue_ids[count:]
        self._item_numbers = self._item_numbers[count:] - item_counts[self._queue_ids]
        return taken

    def count_items(self, queue_ids: IntArray) -> IntArray:
        """Return how often each of the rank's queues occurs in `queue_ids`."""
        return np.bincount(queue_ids, minlength=len(self._queues))

    def _append_rounds(self, stop_round: int) -> None:
        start_round, schedule = self._stop_round, self._schedule
        round_count = _MIN_APPENDED_SLOT_COUNT // max(1, len(self._split_ids))
        stop_round = max(stop_round, start_round + min(round_count, _MAX_EXTRA_ROUND_COUNT))
        if schedule.stop_round is not None:
            stop_round = min(stop_round, schedule.stop_round)
        if stop_round <= start_round:
            return
        self._stop_round = stop_round
        sources = schedule.get_sources(start_round, stop_round, self._split_ids)
        if (consumed_count := self._start_slot - start_round * self._split_count) > 0:
            sources[:1, self._split_ids < consumed_count] = EMPTY_SLOT
        is_occupied = sources != EMPTY_SLOT
        rounds, columns = is_occupied.nonzero()
        slots = (rounds + start_round) * self._split_count + self._split_ids[columns]
        queue_ids = self._queues.find_queue_ids(sources[is_occupied], columns)
        if len(schedule.shares) == 1 or len(sources) == 1:
            item_numbers = is_occupied.cumsum(axis=0)[is_occupied] - 1
        else:
            item_numbers = number_occurrences(queue_ids)
        item_numbers += self.count_items(self._queue_ids)[queue_ids]
        self._slots = np.concatenate([self._slots, slots])
        self._queue_ids = np.concatenate([self._queue_ids, queue_ids])
        self._item_numbers = np.concatenate([self._item_numbers, item_numbers])
