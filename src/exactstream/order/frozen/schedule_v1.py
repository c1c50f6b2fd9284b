"""The schedule of order version 1, in which every source lives on every split."""

import zlib
from collections.abc import Sequence
from fractions import Fraction

import numpy as np
from msgspec.structs import replace

from exactstream.order.mixer import divide_turns
from exactstream.order.schedule_base import EMPTY_SLOT, Schedule
from exactstream.order.shuffle import IntArray, derive_key
from exactstream.order.state import Phase

_GOLDEN_STEP = 0x9E3779B9
_MAX_TAIL_ROUNDS = 128  # Bounds the tail table's memory. It does not affect the order.


def encode_tail_counts(counts: Sequence[int] | IntArray) -> bytes:
    return zlib.compress(np.asarray(counts, "<i8").tobytes())


def spread_splits(split_count: int, key: int) -> IntArray:
    """Order the splits by golden-ratio steps, so that every prefix is evenly spread over them."""
    return ((np.arange(split_count) * _GOLDEN_STEP + key % 2**32) % 2**32).argsort()


def _get_quota(round_index: int, rate: Fraction) -> int:
    """Return a round's part of `rate` items per round, with rounding errors carried forward."""
    return int((round_index + 1) * rate) - int(round_index * rate)


def _select_sources(numbers: IntArray, shares: Sequence[tuple[int, int]]) -> IntArray:
    """Assign a source to each number by halving `shares` recursively, as Bresenham's line does."""
    if len(shares) <= 1:
        return np.full(numbers.shape, shares[0][0] if shares else EMPTY_SLOT, np.int64)
    left, right = shares[: len(shares) // 2], shares[len(shares) // 2 :]
    left_share, total = sum(share for _, share in left), sum(share for _, share in shares)
    is_left, numbers = divide_turns(numbers, left_share, total)
    result = np.empty(numbers.shape, np.int64)
    result[is_left] = _select_sources(numbers[is_left], left)
    result[~is_left] = _select_sources(numbers[~is_left], right)
    return result


class ScheduleV1(Schedule):
    """The `Schedule` of order version 1.

    A source in its tail gets its share from the splits that still have items.
    """

    def __init__(self, phase: Phase, split_count: int) -> None:
        super().__init__(phase, split_count)
        self.tail_counts = {
            index: np.frombuffer(zlib.decompress(encoded), "<i8")
            for index in self.shares
            if (encoded := phase.sources[index].tail_counts) is not None
        }
        self._regular_shares = [s for s in self.shares.items() if s[0] not in self.tail_counts]
        self._tail_table = self._create_tail_table() if self.tail_counts else None
        self.stop_round = (
            None if self._tail_table is None else phase.first_round + len(self._tail_table)
        )

    def get_sources(self, start_round: int, stop_round: int, split_ids: IntArray) -> IntArray:
        if self._tail_table is not None:
            first_round = self.phase.first_round
            return self._tail_table[start_round - first_round : stop_round - first_round, split_ids]
        if len(self.shares) == 1:
            return np.full((stop_round - start_round, len(split_ids)), next(iter(self.shares)))
        return self._mix_sources(range(start_round, stop_round), split_ids, self._split_count)

    def get_occupied_slots(self, start_slot: int, stop_round: int) -> range | IntArray:
        stop_slot = stop_round * self._split_count
        if self._tail_table is None:
            return range(start_slot, stop_slot)
        first_slot = self.phase.first_round * self._split_count
        sources = self._tail_table.ravel()[start_slot - first_slot : stop_slot - first_slot]
        return np.flatnonzero(sources != EMPTY_SLOT) + start_slot

    def get_remaining_counts(self, slot: int) -> dict[int, IntArray]:
        if self._tail_table is None:
            return {}
        split_count = self._split_count
        consumed = self._tail_table.ravel()[: slot - self.phase.first_round * split_count]
        return {
            index: counts
            - np.bincount(np.flatnonzero(consumed == index) % split_count, minlength=split_count)
            for index, counts in self.tail_counts.items()
        }

    def get_split_ids(self, source_index: int) -> IntArray:
        return np.arange(self._split_count)

    def create_next_phase(self, slot: int) -> Phase:
        sources = list(self.phase.sources)
        for index, counts in self.get_remaining_counts(slot).items():
            sources[index] = replace(sources[index], tail_counts=encode_tail_counts(counts))
        first_round = -(-slot // self._split_count)
        return replace(self.phase, first_round=first_round, sources=tuple(sources))

    def _mix_sources(self, rounds: Sequence[int], columns: IntArray, width: int) -> IntArray:
        # Without the rotation, a split would get one source only whenever the period of the
        # weights divides the split count.
        rotations = np.array([derive_key(0, r) % width for r in rounds], np.int64)[:, None]
        first_slots = np.array(rounds, np.int64)[:, None] * self._split_count
        return _select_sources(first_slots + (columns + rotations) % width, self._regular_shares)

    def _create_tail_table(self) -> IntArray:
        remaining = {index: counts.copy() for index, counts in self.tail_counts.items()}
        rows: list[IntArray] = []
        while len(rows) < _MAX_TAIL_ROUNDS and all(c.any() for c in remaining.values()):
            rows.append(self._assign_tail_round(self.phase.first_round + len(rows), remaining))
        return np.array(rows, np.int64).reshape(len(rows), self._split_count)

    def _assign_tail_round(self, round_index: int, remaining: dict[int, IntArray]) -> IntArray:
        """Return each split's source, and subtract the assigned items from `remaining`."""
        # A scale is a count of slots per unit of share. A repeating source that cannot fill its
        # share shortens the whole round; otherwise it would lose weight at the end of each epoch.
        full_scale = Fraction(self._split_count, sum(self.shares.values()))
        scales = {i: Fraction(int((c > 0).sum()), self.shares[i]) for i, c in remaining.items()}
        scale = min([full_scale, *(scales[i] for i in scales if self.phase.sources[i].repeats)])
        row = np.full(self._split_count, EMPTY_SLOT, np.int64)
        free = spread_splits(self._split_count, derive_key(0, round_index))
        for index in sorted(scales, key=scales.__getitem__):
            counts, quota = remaining[index], _get_quota(round_index, scale * self.shares[index])
            selected = free[counts[free] > 0][:quota]
            row[selected] = index
            counts[selected] -= 1
            free = free[row[free] == EMPTY_SLOT]
        if scale < full_scale:
            regular_share = sum(share for _, share in self._regular_shares)
            free = free[: _get_quota(round_index, scale * regular_share)]
        if len(free):
            columns = np.arange(len(free))
            row[np.sort(free)] = self._mix_sources([round_index], columns, len(free))[0]
        return row
