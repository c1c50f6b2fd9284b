"""Assigns items to ranks by the rule "costliest first, to the least loaded"."""

from heapq import heapify, heappop, heapreplace

import numpy as np

from exactstream.assignment.problem import Problem, sort_stably, sum_by_bin
from exactstream.order.shuffle import IntArray


def assign_longest_first(problem: Problem) -> IntArray:
    """Return each item's rank, whatever its owner."""
    loads = np.zeros(problem.world_size, np.int64)
    quotas = _compute_quotas(problem, np.arange(problem.world_size))
    return _place_items(problem.costs, loads, quotas if problem.has_equal_counts else None)


def reassign_surplus(problem: Problem) -> IntArray:
    """Return each item's rank, which is its owner unless that has over its share."""
    costs, owners, world_size = problem.costs, problem.owners, problem.world_size
    counts = np.bincount(owners, minlength=world_size)
    order = sort_stably(owners)  # By owner, and then by ascending cost.
    starts = (counts.cumsum() - counts)[owners[order]]
    if problem.has_equal_counts:
        quotas = _compute_quotas(problem, sort_stably(counts))
        is_kept = (np.arange(len(costs)) - starts) < quotas[owners[order]]
    else:  # A rank gives up its cheapest items, which fit anywhere.
        surpluses = sum_by_bin(owners, costs, world_size) - costs.sum() // world_size
        sums = costs[order].cumsum() - costs[order]
        is_kept = sums - sums[starts] >= surpluses[owners[order]]
    kept, moved = order[is_kept], np.sort(order[~is_kept])
    loads = sum_by_bin(owners[kept], costs[kept], world_size)
    open_counts = np.maximum(0, quotas - counts) if problem.has_equal_counts else None
    ranks = owners.copy()
    ranks[moved] = _place_items(costs[moved], loads, open_counts)
    return ranks


def _compute_quotas(problem: Problem, rank_order: IntArray) -> IntArray:
    """Return each rank's item count. The last ranks of `rank_order` get one more."""
    count, remainder = divmod(len(problem.costs), problem.world_size)
    quotas = np.full(problem.world_size, count)
    quotas[rank_order[problem.world_size - remainder :]] += 1
    return quotas


def _place_items(costs: IntArray, loads: IntArray, quotas: IntArray | None) -> IntArray:
    """Return the ranks of further items. `costs` ascend. `quotas` has each rank's share of them."""
    rank_count, keys = len(loads), []
    if quotas is None:
        heap = (loads * rank_count + np.arange(rank_count)).tolist()  # Faster than tuples.
        heapify(heap)
        keys = [heapreplace(heap, heap[0] + cost) for cost in (costs[::-1] * rank_count).tolist()]
    elif len(costs):
        # Each open slot counts as the cheapest item, so ranks with more slots get cheaper items.
        slot_cost = costs[0] - 1  # Equal items still alternate between the ranks.
        first_keys = (loads + quotas * slot_cost) * rank_count + np.arange(rank_count)
        heap, slot_counts = first_keys[quotas > 0].tolist(), quotas.tolist()
        heapify(heap)
        for cost in ((costs[::-1] - slot_cost) * rank_count).tolist():
            slot_counts[rank := heap[0] % rank_count] -= 1
            keys.append(heapreplace(heap, heap[0] + cost) if slot_counts[rank] else heappop(heap))
    return np.array(keys[::-1], np.int64) % rank_count
