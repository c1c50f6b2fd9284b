"""Multifit: searches the least capacities into which "best fit decreasing" packs the items.

It suits bins with few items, where the greedy rule leaves gaps that no item fills. The search runs
on a sample of the items and ranks, so that all items are usually packed only once.
"""

from bisect import bisect_left, bisect_right, insort
from functools import partial
from itertools import islice
from typing import NamedTuple

import numpy as np

from exactstream.assignment.microbatches import arrange_bins
from exactstream.assignment.problem import Problem, is_near
from exactstream.order.shuffle import IntArray

_SAMPLE_BIN_COUNT = 96
_MIN_SAMPLE_RANK_COUNT = 24
_MAX_GROUP_BIN_COUNT = 4096  # Bounds the sorted list, whose insertions take linear time.
_MAX_SCANNED_BIN_COUNT = 64
# The tried excess of the time over its lower bound, in millionths: from 0 to about 100%.
_SLACKS = [0, *(500 * 11**index // 10**index for index in range(80))]


class _Shape(NamedTuple):
    """How a time is divided among the levels, and how the packing starts.

    Attributes:
        pinned: The capacities of the first levels. The others share the remaining time equally.
        is_seeded: Whether each bin first gets one of the costliest items. Best fit alone pairs
            such items, which is worse if it leaves gaps that are too small for any other.
    """

    level_count: int
    pinned: tuple[int, ...] = ()
    is_seeded: bool = False

    def list_capacities(self, time: int) -> list[int]:
        free_count = self.level_count - len(self.pinned)
        return [*self.pinned, *[(time - sum(self.pinned)) // free_count] * free_count]


def fit_items(problem: Problem, level_count: int, max_time: int) -> IntArray | None:
    """Return each item's bin, or None if no packing is found that may take under `max_time`."""
    sample, bound = _take_sample(problem, level_count), problem.compute_lower_bound()
    times = [bound + bound * slack // 10**6 for slack in _SLACKS]
    stop, best_shape = bisect_left(times, max_time), None
    for shape in _list_shapes(problem, level_count):
        is_feasible = partial(_check_sample, problem, sample, shape)
        if stop and is_feasible(times[stop - 1]):
            stop, best_shape = bisect_left(times, True, hi=stop - 1, key=is_feasible), shape
            if is_near(times[stop], bound):
                break
    if best_shape is None:
        return None
    best_bins, best_time = None, max_time
    for time in times[stop : stop + 9 : 4]:  # The sample can be easier than all items.
        if (bins := _pack_items(problem, best_shape, time, may_overflow=True)) is not None:
            bins = arrange_bins(problem, bins)
            if (actual_time := problem.compute_time(bins)) < best_time:
                best_bins, best_time = bins, actual_time
        if is_near(best_time, time + (time - bound) // 6):
            break
    return best_bins


def _check_sample(problem: Problem, sample: Problem, shape: _Shape, time: int) -> bool:
    """Return whether the sample fits into `time`, scaled by the ratio of the mean loads."""
    capacities = shape.list_capacities(time)
    if capacities[-1] <= 0 or max(capacities) < problem.costs[-1]:
        return False
    time *= int(sample.costs.sum()) * problem.world_size
    time //= int(problem.costs.sum()) * sample.world_size
    return _pack_items(sample, shape, time, may_overflow=False) is not None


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


def _list_shapes(problem: Problem, level_count: int) -> list[_Shape]:
    """Return the shapes to try, of which the first have equal levels.

    A level that is just as high as the costliest items holds them without a gap, and lets the
    other levels be lower than those items.
    """
    tops = problem.costs[:: -problem.world_size][: level_count - 1].tolist()
    mean_load = int(problem.costs.sum()) // (problem.world_size * level_count)
    tall_tops = tops[: max(1, sum(top > mean_load for top in tops))]
    options = [
        tall_tops,
        tops[:1] * (level_count - 1),
        [(tops[0] + t) // 2 for t in tops],
        tops[:1],
    ]
    shapes = [_Shape(level_count, is_seeded=level_count == 1), _Shape(level_count)]
    return list(dict.fromkeys(shapes + [_Shape(level_count, tuple(pinned)) for pinned in options]))


def _pack_items(
    problem: Problem, shape: _Shape, time: int, *, may_overflow: bool
) -> IntArray | None:
    """Return each item's bin. With `may_overflow`, only `max_tokens` can make this fail."""
    residuals = np.repeat(shape.list_capacities(time), problem.world_size)
    free_tokens, bins = (
        np.full(len(residuals), problem.max_tokens or 0),
        np.empty_like(problem.costs),
    )
    seed_count = min(len(residuals), len(bins)) if shape.is_seeded else 0
    stop = len(bins) - seed_count
    bins[stop:] = np.arange(seed_count)
    residuals[:seed_count] -= problem.costs[stop:]
    free_tokens[:seed_count] -= problem.token_counts[stop:]
    group_count = min(stop, -(-len(residuals) // _MAX_GROUP_BIN_COUNT))
    for group in range(group_count):
        items, members = slice(group, stop, group_count), slice(group, None, group_count)
        costs, group_residuals = problem.costs[items], residuals[members].tolist()
        if problem.max_tokens:
            indices = _pack_with_token_limit(
                costs,
                problem.token_counts[items],
                group_residuals,
                free_tokens[members].tolist(),
                may_overflow,
            )
        else:
            indices = _pack_by_cost(costs, group_residuals, may_overflow)
        if len(indices) < len(costs):
            return None
        bins[items] = np.array(indices[::-1]) * group_count + group
    return bins


def _pack_by_cost(costs: IntArray, residuals: list[int], may_overflow: bool) -> list[int]:
    """Return the bins of the items, costliest first, up to the first that does not fit."""
    bin_count, bins = len(residuals), []
    keys = sorted(residual * bin_count + index for index, residual in enumerate(residuals))
    for cost in (costs[::-1] * bin_count).tolist():
        if (position := bisect_left(keys, cost)) == bin_count:
            if not may_overflow:
                break
            position -= 1
        insort(keys, (key := keys.pop(position)) - cost)
        bins.append(key % bin_count)
    return bins


def _pack_with_token_limit(
    costs: IntArray,
    token_counts: IntArray,
    residuals: list[int],
    free_tokens: list[int],
    may_overflow: bool,
) -> list[int]:
    """Like `_pack_by_cost`. A bin's key is the cost up to which every item fits in both ways."""
    bin_count, bins = len(residuals), []
    token_limits = np.maximum.accumulate(token_counts).tolist()
    cost_limits = [*(costs - 1).tolist(), max(residuals)]  # By the first item with too many tokens.
    limits = (cost_limits[bisect_right(token_limits, residual)] for residual in free_tokens)
    keys = sorted(
        residual * bin_count + index for index, residual in enumerate(map(min, residuals, limits))
    )
    for cost, token_count in zip(costs[::-1].tolist(), token_counts[::-1].tolist(), strict=True):
        if (position := bisect_left(keys, cost * bin_count)) == bin_count:
            positions = islice(range(bin_count - 1, -1, -1), _MAX_SCANNED_BIN_COUNT * may_overflow)
            fitting = (p for p in positions if free_tokens[keys[p] % bin_count] >= token_count)
            if (position := next(fitting, -1)) < 0:
                break
        bins.append(index := keys.pop(position) % bin_count)
        residuals[index] = residual = residuals[index] - cost
        free_tokens[index] = free_token_count = free_tokens[index] - token_count
        limit = cost_limits[bisect_right(token_limits, free_token_count)]
        insort(keys, (residual if residual < limit else limit) * bin_count + index)
    return bins
