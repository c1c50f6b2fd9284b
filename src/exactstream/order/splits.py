"""The split table: which position ranges each split holds, and how they move between splits."""

from collections import deque
from collections.abc import Iterable, Sequence
from itertools import accumulate, chain, pairwise

import numpy as np

from exactstream.order.shuffle import IntArray, compute_offsets

Ranges = tuple[tuple[int, int], ...]


def divide_evenly(total: int, part_count: int) -> list[int]:
    quotient, remainder = divmod(total, part_count)
    return [quotient + 1] * remainder + [quotient] * (part_count - remainder)


def divide_proportionally(total: int, rates: Sequence[int]) -> list[int]:
    """Round each part down, and give the remainder to the first parts."""
    total_rate = sum(rates)
    parts = [total * rate // total_rate for rate in rates]
    remainder = total - sum(parts)
    return [part + (index < remainder) for index, part in enumerate(parts)]


def create_ranges(positions: Iterable[int]) -> Ranges:
    """Return the fewest ranges that list `positions` in their order."""
    ranges: list[tuple[int, int]] = []
    for position in positions:
        start = ranges.pop()[0] if ranges and ranges[-1][1] == position else position
        ranges.append((start, position + 1))
    return tuple(ranges)


def create_split_table(position_count: int, split_count: int) -> list[Ranges]:
    bounds = accumulate(divide_evenly(position_count, split_count), initial=0)
    return [((start, stop),) if start < stop else () for start, stop in pairwise(bounds)]


def count_positions(ranges: Ranges) -> int:
    if len(ranges) == 1:  # Each checkpoint asks this of every split.
        return ranges[0][1] - ranges[0][0]
    return sum(stop - start for start, stop in ranges)


def list_positions(ranges: Sequence[tuple[int, int]]) -> IntArray:
    starts, stops = np.array(ranges, np.int64).reshape(-1, 2).T
    offsets = compute_offsets(stops - starts)
    shifts: IntArray = (starts - offsets[:-1]).repeat(stops - starts)
    return shifts + np.arange(len(shifts))


def slice_ranges(ranges: Ranges, start_index: int, stop_index: int) -> Ranges:
    """Return the positions at indices `start_index` to `stop_index` of a split."""
    result = []
    for start, stop in ranges:
        first, last = start + max(start_index, 0), min(start + stop_index, stop)
        if first < last:
            result.append((first, last))
        start_index -= stop - start
        stop_index -= stop - start
    return tuple(result)


def move_suffixes(table: Sequence[Ranges], length_changes: Sequence[int]) -> list[Ranges]:
    """Cut the suffixes of shrinking splits and append them to growing ones, in split order."""
    result = list(table)
    surplus: deque[tuple[int, int]] = deque()
    for split_id, change in enumerate(length_changes):
        if change < 0:
            length = count_positions(table[split_id])
            result[split_id] = slice_ranges(table[split_id], 0, length + change)
            surplus.extend(slice_ranges(table[split_id], length + change, length))
    for split_id, deficit in enumerate(length_changes):
        while deficit > 0:
            start, stop = surplus.popleft()
            if stop - start > deficit:
                surplus.appendleft((start + deficit, stop))
                stop = start + deficit
            result[split_id] += ((start, stop),)
            deficit -= stop - start
    return result


def is_partition(table: Sequence[Ranges], position_count: int) -> bool:
    """Return whether `table` holds each of `range(position_count)` exactly once."""
    expected_start = 0
    for start, stop in sorted(chain.from_iterable(table)):
        if start != expected_start or stop <= start:
            return False
        expected_start = stop
    return expected_start == position_count
