"""Improves an assignment by exchanging a few items between pairs of bins.

In each round, the bins that are furthest above their level's target meet bins below theirs. Each
bin offers up to four items, and all 256 exchanges of all pairs are evaluated at once.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.assignment.problem import COST_BITS, Problem, is_near, sort_stably, sum_by_bin
from exactstream.order.shuffle import IntArray

_OFFER_SIZE = 4
_MAX_ROUND_COUNT = 24
_MAX_IDLE_ROUND_COUNT = 3  # Consecutive rounds that do not shorten the time.
_MAX_GAP = (2 * _OFFER_SIZE + 1) << COST_BITS  # No exchange closes a larger one.
_COUNT_WEIGHT = 2 * _MAX_GAP  # Added to each cost, it rules out exchanges that change a count.
_OFFER_SLOTS = np.arange(_OFFER_SIZE)[:, None]


def improve_bins(problem: Problem, bins: IntArray, bound: int) -> IntArray:
    """Return bins that take at most the same time. Stop near `bound`."""
    best_bins, best_time = bins, problem.compute_time(bins)
    if problem.world_size == 1 or is_near(best_time, bound):
        return bins
    targets, idle_count = _compute_targets(problem, bins, bound), 0
    for round_index in range(_MAX_ROUND_COUNT):
        bins = _exchange_items(problem, bins, targets, round_index)
        time = problem.compute_time(bins)
        idle_count = idle_count + 1 if time + time // 5000 >= best_time else 0
        if time < best_time:
            best_bins, best_time = bins, time
        if idle_count == _MAX_IDLE_ROUND_COUNT or is_near(best_time, bound):
            break
    return best_bins


def _compute_targets(problem: Problem, bins: IntArray, bound: int) -> IntArray:
    """Return each bin's target: its level's mean load, or the level's costliest item.

    A level of the second kind has spare capacity, by which the targets of the others are lowered.
    """
    loads = problem.compute_loads(bins)
    means, floors = loads.sum(axis=1) // problem.world_size, np.zeros(len(loads), np.int64)
    np.maximum.at(floors, bins // problem.world_size, problem.costs)
    targets: IntArray = np.maximum(means, floors)
    if free_count := np.count_nonzero(means > floors):
        targets = np.maximum(floors, means - (targets.sum() - bound) // free_count)
    return targets.repeat(problem.world_size)


def _exchange_items(
    problem: Problem, bins: IntArray, targets: IntArray, round_index: int
) -> IntArray:
    bin_count = len(targets)
    excesses = sum_by_bin(bins, problem.costs, bin_count) - targets
    order = np.argsort(excesses, kind="stable")
    high_count = int(np.count_nonzero(2 * excesses > excesses[order[-1]]))
    high_count = max(1, min(high_count, bin_count // 2))
    partner_count = max(1, min(max(bin_count // 2, 64), bin_count - high_count) // high_count)
    high_bins = order[::-1][:high_count]
    low_bins = np.roll(order[: high_count * partner_count], round_index * round_index)
    # Below, the last axis has the high bins, and the one before it their possible partners.
    offers = _choose_offers(bins, bin_count, np.append(high_bins, low_bins), round_index)
    offers = offers.reshape(_OFFER_SIZE, -1, high_count)
    low_bins = low_bins.reshape(-1, high_count)
    gaps = np.clip(excesses[high_bins] - excesses[low_bins], 0, _MAX_GAP).astype(np.int32)
    weights = problem.costs + problem.has_equal_counts * _COUNT_WEIGHT
    sums = _sum_subsets(np.append(2 * weights, 0).astype(np.int32)[offers])
    new_gaps = np.abs((gaps + sums[:, 1:])[None] - sums[:, None, :1])
    if problem.max_tokens:
        free_tokens = problem.max_tokens - sum_by_bin(bins, problem.token_counts, bin_count)
        dtype = np.int32 if problem.max_tokens < 1 << 28 else np.int64
        tokens = _sum_subsets(np.append(problem.token_counts, 0).astype(dtype)[offers])
        given, taken = tokens[:, None, :1], tokens[None, :, 1:]
        is_over = given > taken + free_tokens[low_bins].astype(dtype)
        is_over |= taken > given + free_tokens[high_bins].astype(dtype)
        new_gaps |= is_over * np.int32(_MAX_GAP)
    new_gaps = new_gaps.reshape(-1, *gaps.shape)
    gains = gaps - new_gaps.min(axis=0)
    columns = np.flatnonzero(gains.max(axis=0) > 0)
    rows = gains.argmax(axis=0)[columns]
    given_sets, taken_sets = np.divmod(new_gaps[:, rows, columns].argmin(axis=0), 1 << _OFFER_SIZE)
    new_bins = np.append(bins, 0)
    for items, subsets, destinations in (
        (offers[:, 0, columns], given_sets, low_bins[rows, columns]),
        (offers[:, rows + 1, columns], taken_sets, high_bins[columns]),
    ):
        new_bins[items] = np.where(subsets >> _OFFER_SLOTS & 1, destinations, new_bins[items])
    return new_bins[:-1]


def _choose_offers(bins: IntArray, bin_count: int, members: IntArray, shift: int) -> IntArray:
    """Return items from across the costs of each bin of `members`. `len(bins)` pads an offer."""
    counts = np.bincount(bins, minlength=bin_count)
    starts, counts = (counts.cumsum() - counts)[members], counts[members]
    spans = np.maximum(counts, _OFFER_SIZE)
    offsets = (_OFFER_SLOTS * spans // _OFFER_SIZE + shift * (spans // 11 + 1)) % spans
    items = np.append(sort_stably(bins), len(bins))
    return items[np.where(offsets < counts, starts + offsets, len(bins))]


def _sum_subsets(values: NDArray[Any]) -> NDArray[Any]:
    """Return the sums along the first axis, indexed by the bit mask of the subset."""
    sums = np.zeros((1 << len(values), *values.shape[1:]), values.dtype)
    for index, value in enumerate(values):
        np.add(sums[: 1 << index], value, out=sums[1 << index : 2 << index])
    return sums
