"""Keeps items with their owners, by changes that leave all loads as they are."""

import numpy as np

from exactstream.assignment.problem import Problem, sum_by_bin
from exactstream.order.shuffle import IntArray


def match_owners(problem: Problem, bins: IntArray) -> IntArray:
    """Return equivalent bins, in which more tokens stay with their owners."""
    levels, ranks = np.divmod(bins, problem.world_size)
    bins = levels * problem.world_size + _renumber_ranks(problem, ranks)[ranks]
    return _swap_equal_items(problem, bins)


def _renumber_ranks(problem: Problem, ranks: IntArray) -> IntArray:
    """Match ranks to owners greedily, by descending tokens in common."""
    world_size = problem.world_size
    pairs, pair_indices = np.unique(ranks * world_size + problem.owners, return_inverse=True)
    weights = sum_by_bin(pair_indices, problem.token_counts + 1, len(pairs))
    pair_ranks, pair_owners = np.divmod(pairs[np.argsort(-weights, kind="stable")], world_size)
    numbers, is_free = [-1] * world_size, [True] * world_size
    for rank, owner in zip(pair_ranks.tolist(), pair_owners.tolist(), strict=True):
        if is_free[owner] and numbers[rank] < 0:
            numbers[rank], is_free[owner] = owner, False
    result = np.array(numbers, np.int64)
    result[result < 0] = np.flatnonzero(is_free)
    return result


def _swap_equal_items(problem: Problem, bins: IntArray) -> IntArray:
    """Redistribute the bins among the items of each cost, so that most get one of their owner."""
    is_first = np.diff(problem.costs, prepend=0) != 0
    if problem.max_tokens:
        is_first |= np.diff(problem.token_counts, prepend=0) != 0
    items = np.flatnonzero(~(is_first & np.append(is_first[1:], True)))
    if not len(items):
        return bins
    class_keys = is_first.cumsum()[items] * problem.world_size
    slot_keys, item_keys = (
        class_keys + bins[items] % problem.world_size,
        class_keys + problem.owners[items],
    )
    slot_order, item_order = (np.argsort(keys, kind="stable") for keys in (slot_keys, item_keys))
    slot_keys, slot_bins = slot_keys[slot_order], bins[items[slot_order]]
    item_keys, items = item_keys[item_order], items[item_order]
    # The nth item of a class and owner gets the nth slot of that class on that rank, if it exists.
    repeats = np.arange(len(items)) - item_keys.searchsorted(item_keys)
    slots = slot_keys.searchsorted(item_keys) + repeats
    is_matched = slots < slot_keys.searchsorted(item_keys, "right")
    bins = bins.copy()
    bins[items[is_matched]] = slot_bins[slots[is_matched]]
    bins[items[~is_matched]] = np.delete(slot_bins, slots[is_matched])
    return bins
