"""Assigns a source to each item of a mixture in order version 2.

Item `n` of the job comes from split `n % split_count` and lies in *column* `n % period`. The
sources' shares are laid end to end over the columns. A column inside one share always has that
source. A column that several shares overlap alternates among them in proportion. So a source
lives on about `weight * split_count` splits, and every `period` items hold each source's share.

An elastic step need not hold whole periods, and would then lack the sources of the columns that it
misses. Item `n` then lies in column `n * stride % period`, which spreads out each share.

From order version 4 on, the alternation after a change of the shares starts from the sources'
errors so far. Frequent changes would otherwise add up their rounding errors.
"""

import math
from collections import Counter
from functools import lru_cache
from itertools import accumulate
from operator import sub

import numpy as np
from numpy.typing import NDArray

from exactstream.order.shuffle import IntArray, compute_offsets, derive_keys

_MAX_ITEM = 1 << 61
_STRIDE_SEARCH_RADIUS = 64


def divide_turns(
    turns: IntArray, left_share: int | IntArray, total: int | IntArray, offset: int | IntArray = 0
) -> tuple[NDArray[np.bool_], IntArray]:
    """Divide numbered turns between two sides as Bresenham's line does.

    Return whether each turn goes to the left side, and its number among that side's turns.
    """
    products = turns % total * left_share + offset
    left_counts = turns // total * left_share + products // total
    is_left = products % total + left_share >= total
    return is_left, np.where(is_left, left_counts, turns - left_counts)


@lru_cache(maxsize=64)
def choose_column_stride(period: int) -> int:
    """Return a stride with which any consecutive items cover the columns evenly.

    The sum of the continued fraction's terms of `stride / period` bounds their discrepancy. It is
    smallest near the golden ratio.
    """
    center, radius = (math.isqrt(5 * period**2) - period) // 2, _STRIDE_SEARCH_RADIUS
    strides = range(max(1, center - radius), min(period, center + radius) + 1)
    coprime_strides = (stride for stride in strides if math.gcd(stride, period) == 1)
    return min(coprime_strides, key=lambda stride: _sum_quotients(period, stride))


def _sum_quotients(numerator: int, denominator: int) -> int:
    total = 0
    while denominator:
        total += numerator // denominator
        numerator, denominator = denominator, numerator % denominator
    return total


class Mixer:
    """Assigns slots to the sources of a mixture, in proportion to their shares.

    A pure function of its arguments. `period` divides the split count and is coprime to `stride`.
    """

    def __init__(
        self,
        shares: tuple[tuple[int, int], ...],
        split_count: int,
        period: int,
        first_item: int = 0,
        errors: tuple[int, ...] = (),
        stride: int = 1,
    ) -> None:
        """`shares` has a source index and a positive integer weight for each active source.

        The mix starts at `first_item`. `errors` has the `SourcePhase.share_error` of all sources.
        """
        self._source_indices = np.array([index for index, _ in shares], np.int64)
        self._share_indices = {index: number for number, (index, _) in enumerate(shares)}
        self._split_count = split_count
        self._period, self._stride = period, stride
        self._column_items = np.arange(period) * pow(stride, -1, period) % period  # The first ones.
        self._round_turn_count = split_count // period  # Of each column.
        self._column_width = sum(share for _, share in shares)
        self._bounds = compute_offsets(np.array([share for _, share in shares], np.int64)) * period
        column_starts = np.arange(period) * self._column_width
        self._first_shares = self._bounds.searchsorted(column_starts, "right") - 1
        self._stop_shares = self._bounds.searchsorted(column_starts + self._column_width)
        self._first_item = first_item
        self._shared_columns = np.flatnonzero(self._stop_shares - self._first_shares > 1)
        self._offsets = np.zeros(len(shares), np.int64)  # For the division before each share.
        if first_item:
            self._set_offsets(list(accumulate(errors, initial=0)))

    def compute_errors(self, stop_item: int) -> dict[int, int]:
        """Return what the items from `first_item` to `stop_item` add to each source's error."""
        errors: Counter[int] = Counter()
        for column in self._shared_columns.tolist():
            turns = self._list_turn_bounds(column, stop_item)
            turns += reversed(self._list_turn_bounds(column, self._first_item))  # Negative ranges.
            turn_count = sum(turns[1::2]) - sum(turns[::2])
            pending = [(self._first_shares.item(column), self._stop_shares.item(column), turns)]
            while pending:
                first, stop, turns = pending.pop()
                middle, left_share, total = self._divide_shares(column, first, stop)
                if stop - first == 1:
                    item_count = sum(turns[1::2]) - sum(turns[::2])
                    error = turn_count * total - item_count * self._column_width
                    errors[self._source_indices.item(first)] += error
                    continue
                left = [(turn * left_share + self._offsets.item(middle)) // total for turn in turns]
                pending += [(first, middle, left), (middle, stop, list(map(sub, turns, left)))]
        return errors

    def select_sources(self, items: IntArray) -> IntArray:
        """Return the source index for each item number of a one-dimensional array."""
        rounds, split_ids = np.divmod(items, self._split_count)
        turns = self._rotate_turns(rounds, split_ids // self._period, 1)
        columns = split_ids * self._stride % self._period
        firsts, stops = self._first_shares[columns], self._stop_shares[columns]
        # Halve the shares of each column until one is left.
        while len(shared := np.flatnonzero(stops - firsts > 1)):
            first, stop = firsts[shared], stops[shared]
            middle, column_starts = (first + stop) // 2, columns[shared] * self._column_width
            start = np.maximum(self._bounds[first], column_starts)
            total = np.minimum(self._bounds[stop], column_starts + self._column_width) - start
            left_share = self._bounds[middle] - start
            is_left, turns[shared] = divide_turns(
                turns[shared], left_share, total, self._offsets[middle]
            )
            firsts[shared] = np.where(is_left, first, middle)
            stops[shared] = np.where(is_left, middle, stop)
        sources: IntArray = self._source_indices[firsts]
        return sources

    def compute_split_rates(self, source_index: int) -> tuple[IntArray, IntArray]:
        """Return the source's splits and their relative item rates, by descending rate and ID."""
        columns, widths = self._get_columns(source_index)
        period_starts = np.arange(0, self._split_count, self._period)
        split_ids = (period_starts[:, None] + self._column_items[columns]).ravel()
        rates = np.tile(widths, self._round_turn_count)
        order = np.lexsort((split_ids, -rates))
        return split_ids[order], rates[order]

    def list_items(self, source_index: int, first_item: int, item_count: int) -> IntArray:
        """Return the numbers of the source's next `item_count` items, from `first_item` on."""
        columns, widths = self._get_columns(source_index)
        first_turn = first_item // self._split_count * self._round_turn_count
        margin = 2 * self._round_turn_count  # The first and the last round count only in part.
        is_whole = widths == self._column_width
        turns = first_turn + np.arange(item_count // max(1, int(is_whole.sum())) + margin)
        whole_items = self._column_items[columns[is_whole]]
        parts = [(self._locate_turns(turns)[:, None] + whole_items).ravel()]
        for column in columns[~is_whole].tolist():
            turns = self._list_turns(source_index, column, first_turn, item_count + margin)
            parts.append(self._locate_turns(turns) + self._column_items[column])
        items = np.concatenate(parts)
        return np.sort(items[items >= first_item])[:item_count]

    def _divide_shares(self, column: int, first: int, stop: int) -> tuple[int, int, int]:
        """Return the middle of some shares, and the widths in `column` before it and of all."""
        column_start, middle = column * self._column_width, (first + stop) // 2
        start = max(self._bounds.item(first), column_start)
        total = min(self._bounds.item(stop), column_start + self._column_width) - start
        return middle, self._bounds.item(middle) - start, total

    def _set_offsets(self, error_sums: list[int]) -> None:
        """Give each division, at its first turn, the remainder that its left side is owed.

        `error_sums[i]` is the error of all sources before the source `i`.
        """
        columns, first_item = self._shared_columns, self._first_item
        items = first_item + (self._column_items[columns] - first_item) % self._period
        rounds, split_ids = np.divmod(items, self._split_count)
        turns = self._rotate_turns(rounds, split_ids // self._period, 1)
        for column, turn in zip(columns.tolist(), turns.tolist(), strict=True):
            pending = [
                (self._first_shares.item(column), self._stop_shares.item(column), turn, 0, 0)
            ]
            while pending:
                first, stop, turn, first_error, stop_error = pending.pop()
                if stop - first == 1:
                    continue
                middle, left_share, total = self._divide_shares(column, first, stop)
                error = error_sums[self._source_indices.item(middle)]
                owed = (error - first_error) * total - (stop_error - first_error) * left_share
                remainder = max(0, min(total - 1, owed // self._column_width))
                self._offsets[middle] = offset = (remainder - turn * left_share) % total
                left_count = (turn * left_share + offset) // total
                pending.append((first, middle, left_count, first_error, error))
                pending.append((middle, stop, turn - left_count, error, stop_error))

    def _list_turn_bounds(self, column: int, stop_item: int) -> list[int]:
        """Return the starts and stops of the turn ranges of a column's items before `stop_item`."""
        turn_count = self._round_turn_count
        item_count = -((self._column_items.item(column) - stop_item) // self._period)
        round_index, count = divmod(item_count, turn_count)
        start = self._rotate_turns(np.array([round_index]), np.array([0]), 1).item()
        wrapped_count = max(0, start + count - (round_index + 1) * turn_count)
        return [0, round_index * turn_count + wrapped_count, start, start + count - wrapped_count]

    def _get_columns(self, source_index: int) -> tuple[IntArray, IntArray]:
        """Return the columns that the source's share overlaps, and the width of each overlap."""
        share_index, width = self._share_indices[source_index], self._column_width
        start, stop = self._bounds[share_index : share_index + 2].tolist()
        columns = np.arange(start // width, -(-stop // width))
        return columns, np.minimum(stop, (columns + 1) * width) - np.maximum(start, columns * width)

    def _rotate_turns(self, rounds: IntArray, offsets: IntArray, direction: int) -> IntArray:
        """Without a new rotation in each round, a column's splits could get unequal mixes."""
        turn_count = self._round_turn_count
        rotations = (derive_keys(0, rounds) % np.uint64(turn_count)).view(np.int64)
        return rounds * turn_count + (offsets + direction * rotations) % turn_count

    def _locate_turns(self, turns: IntArray) -> IntArray:
        """Return the item number of each of the turns of column 0."""
        rounds, offsets = np.divmod(turns, self._round_turn_count)
        return self._rotate_turns(rounds, offsets, -1) * self._period

    def _list_turns(
        self, source_index: int, column: int, first_turn: int, turn_count: int
    ) -> IntArray:
        """Return the source's next turns in a shared column, by inverting `divide_turns`."""
        first, stop = self._first_shares.item(column), self._stop_shares.item(column)
        levels = []
        while stop - first > 1:
            middle, left_share, total = self._divide_shares(column, first, stop)
            offset = self._offsets.item(middle)
            left_count = (first_turn * left_share + offset) // total
            if self._share_indices[source_index] < middle:
                levels.append((left_share, total, total - 1 - offset))
                first_turn, stop = left_count, middle
            else:
                levels.append((total - left_share, total, offset))
                first_turn, first = first_turn - left_count, middle
        turns = first_turn + np.arange(turn_count)
        for share, total, rounding in reversed(levels):
            turns = np.minimum(turns, _MAX_ITEM // self._period * share // total)
            turns = turns // share * total + (turns % share * total + rounding) // share
        return turns


get_mixer = lru_cache(maxsize=8)(Mixer)
