"""The schedule of order version 2, whose items cycle through the splits without a gap.

A phase can end inside a round. The next one then starts in the following round, at the split where
that one stopped, and the slots between the two stay empty.

From order version 3 on, the splits must have an item for the whole round that contains `stop_item`.
Otherwise a schedule entry would decide whether that round starts with a rebalance.
"""

import numpy as np
from msgspec.structs import replace

from exactstream.order.mixer import Mixer, get_mixer
from exactstream.order.schedule_base import EMPTY_SLOT, Schedule, compute_shares
from exactstream.order.shuffle import IntArray
from exactstream.order.state import Phase


def get_phase_mixer(phase: Phase, split_count: int) -> Mixer:
    shares = tuple(compute_shares(phase.sources).items())
    errors = tuple(source.share_error for source in phase.sources)
    period, stride = phase.column_layout
    return get_mixer(shares, split_count, period, phase.mix_first_item, errors, stride)


class ScheduleV2(Schedule):
    """The `Schedule` of order version 2.

    Follows the weights alone. A tail's items were moved to the splits of its next slots.
    """

    def __init__(self, phase: Phase, split_count: int) -> None:
        super().__init__(phase, split_count)
        self._mixer = get_phase_mixer(phase, split_count)
        self._slot_shift = (phase.first_round - phase.first_item // split_count) * split_count
        self._tail_items = {
            index: self._mixer.list_items(index, phase.first_item, item_count)
            for index in self.shares
            if (item_count := phase.sources[index].tail_item_count) is not None
        }
        stops = [int(i[-1]) + 1 if len(i) else phase.first_item for i in self._tail_items.values()]
        tail_stop_item = min(stops, default=None)
        if phase.stop_item is not None:
            stops.append(phase.stop_item)
        if phase.first_item not in stops:
            unplanned = sorted(self.shares.keys() - self._tail_items)
            self.stale_tails = [index for index in unplanned if phase.sources[index].is_in_tail]
        self._stop_item = phase.first_item if self.stale_tails else min(stops, default=None)
        if self._stop_item == phase.first_item:
            self.stop_round = phase.first_round
        elif self._stop_item is not None:
            self.stop_round = -(-(self._stop_item + self._slot_shift) // split_count)
        self._required_stop_item = tail_stop_item if phase.order_version >= 3 else self._stop_item
        self.tail_counts = self.get_remaining_counts(0)

    def get_sources(self, start_round: int, stop_round: int, split_ids: IntArray) -> IntArray:
        slots = np.arange(start_round, stop_round)[:, None] * self._split_count + split_ids
        items = slots - self._slot_shift
        is_required = items >= self.phase.first_item
        if self._required_stop_item is not None:
            is_required &= items < self._required_stop_item
        if len(self.shares) == 1:
            return np.where(is_required, next(iter(self.shares)), EMPTY_SLOT)
        sources = np.full(slots.shape, EMPTY_SLOT)
        sources[is_required] = self._mixer.select_sources(items[is_required])
        return sources

    def get_occupied_slots(self, start_slot: int, stop_round: int) -> range:
        start, stop = self._get_item(start_slot), self._get_item(stop_round * self._split_count)
        return range(start + self._slot_shift, stop + self._slot_shift)

    def get_remaining_counts(self, slot: int) -> dict[int, IntArray]:
        item, split_count = self._get_item(slot), self._split_count
        return {
            index: np.bincount(items[items >= item] % split_count, minlength=split_count)
            for index, items in self._tail_items.items()
        }

    def get_split_ids(self, source_index: int) -> IntArray:
        return self._mixer.compute_split_rates(source_index)[0]

    def create_next_phase(self, slot: int) -> Phase:
        item, sources = self._get_item(slot), list(self.phase.sources)
        for index, items in self._tail_items.items():
            sources[index] = replace(sources[index], tail_item_count=int((items >= item).sum()))
        first_round = -(-slot // self._split_count)
        return replace(self.phase, first_round=first_round, sources=tuple(sources), first_item=item)

    def _get_item(self, slot: int) -> int:
        """Return the number of the first item at or after `slot`."""
        item = max(slot - self._slot_shift, self.phase.first_item)
        return item if self._stop_item is None else min(item, self._stop_item)
