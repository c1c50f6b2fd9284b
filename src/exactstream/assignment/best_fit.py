"""Multifit: searches the least capacities into which "best fit decreasing" packs the items.

It suits bins with few items, where the greedy rule leaves gaps that no item fills. The search runs
on a sample of the items and ranks, so that all items are usually packed only once.
"""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterator
from itertools import islice

import numpy as np

from exactstream.assignment.microbatches import arrange_bins
from exactstream.assignment.problem import Problem, is_near
from exactstream.order.shuffle import IntArray

_SAMPLE_BIN_COUNT = 96
_MIN_SAMPLE_RANK_COUNT = 24
_MAX_GROUP_BIN_COUNT = 4096  # Bounds the sorted list, whose insertions take linear time.
_MAX_SCANNED_BIN_COUNT = 64
# The tried excess of the time over its lower bound, in millionths: from 0 to about 100%.
_SLACKS = [0, *(400 * 13**index // 10**index for index in range(31))]


def fit_items(problem: Problem, level_count: int, max_time: int) -> IntArray | None:
    """Return each item's bin, or None if no packing is found that may take under `max_time`."""
    sample, bound = _take_sample(problem, level_count), problem.compute_lower_bound()
    times = [bound + bound * slack // 10**6 for slack in _SLACKS]
    stop = bisect_left(times, max_time)
    largest_cost, best = int(problem.costs[-1]), None
    scale = (
        int(sample.costs.sum()) * problem.world_size,
        int(problem.costs.sum()) * sample.world_size,
    )

    for pinned in _list_pinned_capacities(problem, level_count):

        def is_feasible(time: int, pinned: list[int] = pinned) -> bool:
            if (time - sum(pinned)) // (level_count - len(pinned)) < (
                1 if pinned else largest_cost
            ):
                return False
            capacities = _list_capacities(time * scale[0] // scale[1], pinned, level_count)
            return _pack_items(sample, capacities, may_overflow=False) is not None

        if stop and is_feasible(times[stop - 1]):
            stop, best = bisect_left(times, True, hi=stop - 1, key=is_feasible), pinned
            if is_near(times[stop], bound):
                break
    if best is None:
        return None
    results: list[tuple[int, int, IntArray]] = []
    for time in times[stop : stop + 5 : 2]:  # The sample can be easier than all items.
        bins = _pack_items(problem, _list_capacities(time, best, level_count), may_overflow=True)
        if bins is not None:
            bins = arrange_bins(problem, bins)
            results.append((problem.compute_time(bins), len(results), bins))
            if is_near(min(results)[0], time + (time - bound) // 3):
                break
    return min(results)[2] if results else None


def _take_sample(problem: Problem, level_count: int) -> Problem:
    """Return a problem with fewer ranks, whose items are evenly spaced quantiles."""
    rank_count = max(_MIN_SAMPLE_RANK_COUNT, _SAMPLE_BIN_COUNT // level_count)
    item_count = len(problem.costs) * rank_count // problem.world_size
    if problem.world_size < 2 * rank_count or not item_count:
        return problem
    items = (2 * np.arange(item_count) + 1) * len(problem.costs) // (2 * item_count)
    return problem._replace(
        costs=problem.costs[items], token_counts=problem.token_counts[items], world_size=rank_count
    )


def _list_pinned_capacities(problem: Problem, level_count: int) -> Iterator[list[int]]:
    """Yield the capacities of the first levels. The other levels share the remaining time.

    Levels need not be equal. One that is just as high as the costliest items holds them without
    a gap, and lets the other levels be lower than those items.
    """
    tops = problem.costs[:: -problem.world_size][: level_count - 1].tolist()
    mean_load = int(problem.costs.sum()) // (problem.world_size * level_count)
    tall_count = max(1, sum(top > mean_load for top in tops))
    options: list[list[int]] = [[], tops[:tall_count], tops[:1] * (level_count - 1), tops[:1]]
    return (pinned for index, pinned in enumerate(options) if pinned not in options[:index])


def _list_capacities(time: int, pinned: list[int], level_count: int) -> list[int]:
    free_count = level_count - len(pinned)
    return pinned + [(time - sum(pinned)) // free_count] * free_count


def _pack_items(problem: Problem, capacities: list[int], *, may_overflow: bool) -> IntArray | None:
    """Return each item's bin. With `may_overflow`, only `max_tokens` can make this fail."""
    rooms, bins = np.repeat(capacities, problem.world_size), np.empty_like(problem.costs)
    group_count = min(len(bins), -(-len(rooms) // _MAX_GROUP_BIN_COUNT))
    for group in range(group_count):
        part = slice(group, None, group_count)
        items = problem._replace(costs=problem.costs[part], token_counts=problem.token_counts[part])
        pack = _pack_with_token_limit if problem.max_tokens else _pack_by_cost
        if len(indices := pack(items, rooms[part].tolist(), may_overflow)) < len(items.costs):
            return None
        bins[part] = np.array(indices[::-1]) * group_count + group
    return bins


def _pack_by_cost(problem: Problem, rooms: list[int], may_overflow: bool) -> list[int]:
    """Return the bins of the items, costliest first, up to the first that does not fit."""
    bin_count, bins = len(rooms), []
    keys = sorted(room * bin_count + index for index, room in enumerate(rooms))
    for cost in (problem.costs[::-1] * bin_count).tolist():
        if (position := bisect_left(keys, cost)) == bin_count:
            if not may_overflow:
                break
            position -= 1
        insort(keys, (key := keys.pop(position)) - cost)
        bins.append(key % bin_count)
    return bins


def _pack_with_token_limit(problem: Problem, rooms: list[int], may_overflow: bool) -> list[int]:
    """Like `_pack_by_cost`. A bin's key is the cost up to which every item fits in both ways."""
    assert problem.max_tokens
    costs, bin_count, bins = problem.costs.tolist(), len(rooms), []
    token_limits = np.maximum.accumulate(problem.token_counts).tolist()
    cost_limits = [*(problem.costs - 1).tolist(), max(rooms)]  # By the first item over the tokens.
    token_rooms = [problem.max_tokens] * bin_count
    keys = sorted(room * bin_count + index for index, room in enumerate(rooms))
    for cost, token_count in zip(costs[::-1], problem.token_counts[::-1].tolist(), strict=True):
        if (position := bisect_left(keys, cost * bin_count)) == bin_count:
            positions = islice(range(bin_count - 1, -1, -1), _MAX_SCANNED_BIN_COUNT * may_overflow)
            fitting = (p for p in positions if token_rooms[keys[p] % bin_count] >= token_count)
            if (position := next(fitting, -1)) < 0:
                break
        bins.append(index := keys.pop(position) % bin_count)
        rooms[index] = room = rooms[index] - cost
        token_rooms[index] = token_room = token_rooms[index] - token_count
        limit = cost_limits[bisect_right(token_limits, token_room)]
        insort(keys, (room if room < limit else limit) * bin_count + index)
    return bins
