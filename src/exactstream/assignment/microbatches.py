"""Turns ranks into microbatches, and microbatches into ranks."""

from bisect import bisect_left, insort
from heapq import heappop, heappush
from itertools import pairwise

import numpy as np

from exactstream.assignment.problem import Problem, sort_stably, sum_by_bin
from exactstream.order.shuffle import IntArray

_MAX_SCANNED_BIN_COUNT = 32


def split_ranks(problem: Problem, ranks: IntArray, min_level_count: int = 1) -> IntArray:
    """Return bins that keep the items on `ranks`, in the fewest levels that best fit finds."""
    world_size, max_tokens = problem.world_size, problem.max_tokens
    most_tokens = int(sum_by_bin(ranks, problem.token_counts, world_size).max())
    if not max_tokens or most_tokens <= max_tokens:
        return ranks
    order = sort_stably(ranks)[::-1]  # By rank, and then by descending cost.
    costs, token_counts = problem.costs[order].tolist(), problem.token_counts[order].tolist()
    positions = problem.positions[order].tolist()
    offsets = [0, *np.bincount(ranks)[::-1].cumsum().tolist()]
    parts = [slice(*bounds) for bounds in pairwise(offsets)]
    level_count, levels = max(min_level_count, -(-most_tokens // max_tokens)), list[int]()
    tight_levels: dict[int, list[int]] = {}  # By the start of a rank's part.
    remaining_parts = iter(parts)
    while part := next(remaining_parts, None):
        result = _spread_items(costs[part], token_counts[part], level_count, max_tokens)
        if result is None:
            if part.start not in tight_levels:
                tight_levels[part.start] = min(
                    _pack_tokens(token_counts[part], max_tokens),
                    _cut_in_order(token_counts[part], positions[part], max_tokens),
                    key=max,
                )
            if max(result := tight_levels[part.start]) >= level_count:
                level_count, levels, remaining_parts = max(result) + 1, [], iter(parts)
                continue
        levels += result
    bins = np.empty_like(ranks)
    bins[order] = np.array(levels) * world_size + ranks[order]
    # Each rank's costliest microbatch comes first, so that it meets those of the other ranks.
    loads = sum_by_bin(bins, problem.costs, level_count * world_size).reshape(-1, world_size)
    new_levels = np.argsort(np.argsort(-loads, axis=0, kind="stable"), axis=0, kind="stable")
    bins = new_levels.ravel()[bins] * world_size + ranks
    return bins


def arrange_bins(problem: Problem, bins: IntArray) -> IntArray:
    """Renumber any bins so that each level has similar loads, and each rank a similar total."""
    world_size = problem.world_size
    loads = problem.compute_loads(bins).ravel()
    totals, new_bins = np.zeros(world_size, np.int64), np.empty_like(loads)
    for level, members in enumerate(np.argsort(-loads, kind="stable").reshape(-1, world_size)):
        ranks = np.argsort(totals, kind="stable")
        totals[ranks] += loads[members]
        new_bins[members] = level * world_size + ranks
    return new_bins[bins]


def fill_empty_bins(problem: Problem, bins: IntArray) -> IntArray:
    """Remove the empty levels, and give each empty bin the cheapest item that another can spare.

    With fewer items than bins, only the empty ranks get one.
    """
    world_size = problem.world_size
    levels, ranks = bins // world_size, bins % world_size
    new_levels: IntArray = (np.bincount(levels) > 0).cumsum(dtype=np.int64) - 1
    bins = new_levels[levels] * world_size + ranks
    bin_count = problem.count_levels(bins) * world_size
    units = bins if len(bins) >= bin_count else ranks
    counts = np.bincount(units, minlength=bin_count if len(bins) >= bin_count else world_size)
    if counts.all() or counts.max() == 1:
        return bins
    group_count = world_size if problem.has_equal_counts else 1  # Items stay in their group.
    empty_bins: dict[int, list[int]] = {}
    for index in np.flatnonzero(counts == 0)[::-1].tolist():
        empty_bins.setdefault(index % group_count, []).append(index)
    bins, spare_counts = bins.copy(), (counts - 1).tolist()
    for item, unit in enumerate(units.tolist()):
        if spare_counts[unit] and (targets := empty_bins.get(unit % group_count)):
            spare_counts[unit] -= 1
            bins[item] = targets.pop()
    return bins


def _spread_items(
    costs: list[int], token_counts: list[int], level_count: int, max_tokens: int
) -> list[int] | None:
    """Put each item into the least loaded level with room for its tokens, or return None."""
    if len(costs) <= level_count:
        return list(range(len(costs)))
    heap, levels = [(0, level, max_tokens) for level in range(level_count)], []
    for cost, token_count in zip(costs, token_counts, strict=True):
        skipped = []
        while (entry := heappop(heap))[2] < token_count:
            skipped.append(entry)
            if not heap or len(skipped) == _MAX_SCANNED_BIN_COUNT:
                return None
        load, level, free_token_count = entry
        levels.append(level)
        heappush(heap, (load + cost, level, free_token_count - token_count))
        for entry in skipped:
            heappush(heap, entry)
    return levels


def _cut_in_order(token_counts: list[int], positions: list[int], max_tokens: int) -> list[int]:
    """Return levels that follow `positions`. This joins the fragments of full sequences again."""
    levels, level, free_count = [0] * len(token_counts), 0, max_tokens
    for item in sorted(range(len(levels)), key=positions.__getitem__):
        if token_counts[item] > free_count:
            level, free_count = level + 1, max_tokens
        levels[item], free_count = level, free_count - token_counts[item]
    return levels


def _pack_tokens(token_counts: list[int], max_tokens: int) -> list[int]:
    """Return the levels of "best fit decreasing" by tokens."""
    levels, free_counts = [0] * len(token_counts), list[tuple[int, int]]()
    for item in sorted(range(len(levels)), key=token_counts.__getitem__, reverse=True):
        position = bisect_left(free_counts, (token_counts[item], 0))
        free_count, levels[item] = (
            free_counts.pop(position) if position < len(free_counts) else (max_tokens, position)
        )
        insort(free_counts, (free_count - token_counts[item], levels[item]))
    return levels
