"""Assigns the items of a step to ranks and microbatches, so that the step takes the least time.

The result is the same on every machine: costs become integers, and all sorts are stable. Several
heuristics compete, those that move the fewest items first. See journal/assignment-by-cost.md.
"""

from functools import cache
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactstream.assignment.best_fit import fit_items
from exactstream.assignment.greedy import assign_longest_first, reassign_surplus
from exactstream.assignment.locality import match_owners
from exactstream.assignment.microbatches import fill_empty_bins, split_ranks
from exactstream.assignment.problem import COST_BITS, Problem, add_tolerance, is_near, sum_by_bin
from exactstream.assignment.swaps import improve_bins
from exactstream.order.shuffle import IntArray

_MAX_ENUMERATED_COUNT = 4096  # Up to so many possible assignments are all compared.
_MAX_ENUMERATED_SIZE = 12  # Of the items and of the ranks.
_MANY_ITEMS_PER_BIN = 8  # With fewer, the ranks' totals say little about their microbatches.
_MAX_ITEMS_PER_FITTED_BIN = 64
_MAX_BINS_TO_SWAP_AFTER_FIT = 256  # With more, best fit leaves too many bins at their capacity.
_MAX_SPLIT_COUNT = 3  # The level counts that are tried for one assignment to ranks.
_LEVELS_PER_TIME = 500  # A further microbatch must save this fraction of the time.


class Assignment(NamedTuple):
    """Where the items of a step are trained.

    Attributes:
        ranks: The rank of each item.
        microbatches: The index of each item's microbatch on that rank.
        microbatch_count: The same for all ranks. 1 without `max_microbatch_tokens`.
    """

    ranks: IntArray
    microbatches: IntArray
    microbatch_count: int


def assign_by_cost(
    costs: NDArray[np.float64],
    token_counts: IntArray,
    owners: IntArray,
    world_size: int,
    *,
    has_equal_counts: bool,
    max_microbatch_tokens: int | None,
) -> Assignment:
    """Minimize the sum, over the microbatch indices, of the costliest rank's microbatch.

    No rank is empty if there are `world_size` items, and no microbatch if there are
    `world_size * microbatch_count`. Times within 0.1% count as equal, so that fewer tokens move,
    and each further microbatch must save 0.2%.

    Args:
        costs: The time of each item, in any unit.
        token_counts: The size of each item.
        owners: The rank that has each item already.
        has_equal_counts: Whether the ranks' item counts may differ by at most one.
        max_microbatch_tokens: The limit of each microbatch's sum of `token_counts`.

    Raises:
        ValueError: A cost is negative or not finite, or an item exceeds `max_microbatch_tokens`.
    """
    if not len(costs):
        return Assignment(np.empty(0, np.int64), np.empty(0, np.int64), 1)
    integer_costs = _quantize_costs(costs)
    token_counts, owners = np.asarray(token_counts, np.int64), np.asarray(owners, np.int64)
    max_tokens = max_microbatch_tokens
    if max_tokens is not None and token_counts.max() > max_tokens:
        raise ValueError(
            f"an item has {token_counts.max()} tokens, over max_microbatch_tokens={max_tokens}"
        )
    if max_tokens is not None and token_counts.sum() <= max_tokens:
        max_tokens = None
    is_small = max(len(costs), world_size) <= _MAX_ENUMERATED_SIZE and not max_tokens
    if is_small and world_size ** len(costs) <= _MAX_ENUMERATED_COUNT:
        options, masks = _enumerate_assignments(len(costs), world_size, has_equal_counts)
        times = (masks @ integer_costs).max(axis=0)
        options = options[times <= add_tolerance(times.min())]
        ranks = options[((options != owners) @ (token_counts + 1)).argmin()]
        return Assignment(ranks, np.zeros(len(ranks), np.int64), 1)
    order = np.lexsort((token_counts, integer_costs))
    problem = Problem(
        integer_costs[order],
        token_counts[order],
        owners[order],
        order,
        world_size,
        has_equal_counts,
        max_tokens,
    )
    bins = np.empty(len(order), np.int64)
    bins[order] = _Search(problem).find_bins()
    return Assignment(bins % world_size, bins // world_size, problem.count_levels(bins))


def _quantize_costs(costs: NDArray[np.float64]) -> IntArray:
    """Return positive costs, so that items of cost 0 are spread too. IEEE 754 fixes the result."""
    costs = np.asarray(costs, np.float64)
    min_cost, max_cost = costs.min(), costs.max()
    if not 0 <= min_cost <= max_cost < np.inf:
        raise ValueError(f"costs must be finite and at least 0, got {min_cost} to {max_cost}")
    return (costs / (max_cost or 1.0) * (1 << COST_BITS)).astype(np.int64) + 1


@cache
def _enumerate_assignments(
    item_count: int, world_size: int, has_equal_counts: bool
) -> tuple[IntArray, IntArray]:
    """Return the ranks of all valid assignments, and the items' mask by rank and assignment."""
    options = np.array(list(product(range(world_size), repeat=item_count)), np.int64)
    masks = (options == np.arange(world_size)[:, None, None]).astype(np.int64)
    is_valid = _check_counts(masks.sum(axis=2), has_equal_counts)
    return options[is_valid], np.ascontiguousarray(masks[:, is_valid])


def _check_counts(counts: IntArray, has_equal_counts: bool) -> NDArray[np.bool_]:
    """Return whether the item counts, with the ranks on the first axis, are permitted."""
    least, most = counts.min(axis=0), counts.max(axis=0)
    is_valid: NDArray[np.bool_] = (most - least <= 1) | ((least > 0) & (not has_equal_counts))
    return is_valid


class _Search:
    """Runs the heuristics until one is near the lower bound, and keeps the best bins."""

    def __init__(self, problem: Problem) -> None:
        self._problem = problem
        self._bound = problem.compute_lower_bound()
        self._min_level_count = problem.min_level_count
        self._items_per_bin = len(problem.costs) / (self._min_level_count * problem.world_size)
        self._bins = problem.owners
        self._score = 1 << 62  # The time of `_bins`, plus the charge for their levels.
        self._needs_matching = False  # Whether `_bins` were made without regard to the owners.

    def find_bins(self) -> IntArray:
        for try_heuristic in (self._try_owners, self._try_surplus, self._try_fit, self._try_greedy):
            try_heuristic()
            if is_near(self._score, self._bound):
                break
        return match_owners(self._problem, self._bins) if self._needs_matching else self._bins

    def _try_owners(self) -> None:
        """Move nothing. The test for balance saves the time of splitting hopeless ranks."""
        problem, owners, world_size = self._problem, self._problem.owners, self._problem.world_size
        if _check_counts(np.bincount(owners, minlength=world_size), problem.has_equal_counts):
            most_tokens = sum_by_bin(owners, problem.token_counts, world_size).max()
            has_capacity = most_tokens <= self._min_level_count * (
                problem.max_tokens or most_tokens
            )
            if has_capacity or is_near(problem.compute_time(owners), self._bound):
                self._evaluate_bins(split_ranks(problem, owners), needs_matching=False)

    def _try_surplus(self) -> None:
        if self._items_per_bin >= _MANY_ITEMS_PER_BIN:
            self._evaluate_ranks(reassign_surplus(self._problem), needs_matching=False)

    def _try_fit(self) -> None:
        problem = self._problem
        if problem.has_equal_counts or self._items_per_bin > _MAX_ITEMS_PER_FITTED_BIN:
            return
        for level_count in range(self._min_level_count, self._min_level_count + 3):
            max_time = self._score - self._charge_levels(level_count)
            if (bins := fit_items(problem, level_count, max_time)) is not None:
                if bins.max() < _MAX_BINS_TO_SWAP_AFTER_FIT:
                    bins = improve_bins(problem, bins, self._bound)
                self._evaluate_bins(bins, needs_matching=True)
            elif level_count > self._min_level_count:
                return
            if not problem.max_tokens:
                return

    def _try_greedy(self) -> None:
        problem = self._problem
        is_large = self._min_level_count * problem.world_size >= _MAX_BINS_TO_SWAP_AFTER_FIT
        is_fitted = is_large and self._needs_matching
        if is_fitted and problem.max_tokens and (np.diff(problem.token_counts) >= 0).all():
            return  # Best fit is weak only if cheap items can have many tokens.
        options = [assign_longest_first(problem)]
        if not problem.has_equal_counts and 2 * problem.costs[0] > problem.costs[-1]:
            # With similar costs, the ranks with more items must get the cheap ones.
            options.append(assign_longest_first(problem._replace(has_equal_counts=True)))
        ranks = min(options, key=problem.compute_time)
        if not is_fitted or problem.compute_time(ranks) < self._score + self._score // 200:
            self._evaluate_ranks(ranks, needs_matching=True)

    def _evaluate_ranks(self, ranks: IntArray, *, needs_matching: bool) -> None:
        problem = self._problem
        if self._min_level_count == 1 or self._items_per_bin >= _MANY_ITEMS_PER_BIN:
            ranks = improve_bins(problem._replace(max_tokens=None), ranks, self._bound)
        min_time, level_count = problem.compute_time(ranks), 1
        for _ in range(_MAX_SPLIT_COUNT):  # Tight microbatches leave no room to balance them.
            bins, old_score = split_ranks(problem, ranks, level_count), self._score
            if (level_count := problem.count_levels(bins)) > 1:
                bins = improve_bins(problem, fill_empty_bins(problem, bins), self._bound)
            self._evaluate_bins(bins, needs_matching=needs_matching)
            level_count += 1 + level_count // 8
            best_score = min_time + self._charge_levels(level_count)
            if level_count == 2 or self._score == old_score or 100 * self._score < 102 * best_score:
                return

    def _evaluate_bins(self, bins: IntArray, *, needs_matching: bool) -> None:
        problem = self._problem
        bins = fill_empty_bins(problem, bins)
        score = problem.compute_time(bins) + self._charge_levels(problem.count_levels(bins))
        # Among results that ignore the owners, there is no reason to prefer the earlier one.
        if score < self._score if self._needs_matching else not is_near(self._score, score):
            self._bins, self._score, self._needs_matching = bins, score, needs_matching

    def _charge_levels(self, level_count: int) -> int:
        return (level_count - self._min_level_count) * self._bound // _LEVELS_PER_TIME
