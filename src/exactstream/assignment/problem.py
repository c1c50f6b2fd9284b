"""The items of one step, and the measures of their assignment.

A *bin* is one microbatch of one rank, and has the index `microbatch * world_size + rank`. Its
*load* is the sum of its items' costs. A *level* is the bins with the same microbatch index.
"""

from typing import NamedTuple

import numpy as np

from exactstream.order.shuffle import IntArray

COST_BITS = 22  # The costliest item has about `1 << COST_BITS`, and the cheapest at least 1.


class Problem(NamedTuple):
    """The arguments of `assign_by_cost`, with integer costs, and the items by ascending cost.

    Attributes:
        positions: The index of each item in the arguments.
    """

    costs: IntArray
    token_counts: IntArray
    owners: IntArray
    positions: IntArray
    world_size: int
    has_equal_counts: bool
    max_tokens: int | None

    @property
    def min_level_count(self) -> int:
        if not self.max_tokens:
            return 1
        return max(1, -(-int(self.token_counts.sum()) // (self.max_tokens * self.world_size)))

    def count_levels(self, bins: IntArray) -> int:
        return int(bins.max()) // self.world_size + 1

    def compute_loads(self, bins: IntArray) -> IntArray:
        """Return the loads by level and rank."""
        bin_count = self.count_levels(bins) * self.world_size
        return sum_by_bin(bins, self.costs, bin_count).reshape(-1, self.world_size)

    def compute_time(self, bins: IntArray) -> int:
        return int(self.compute_loads(bins).max(axis=1).sum())

    def compute_lower_bound(self) -> int:
        """Return a load that some rank reaches in every assignment."""
        item_count, world_size = len(self.costs), self.world_size
        sums = np.append(0, self.costs.cumsum())
        # Some rank has k + 1 of the costliest k * world_size + 1 items.
        starts = np.arange(item_count - 1, -1, -world_size)
        bounds = [
            sums[-1] // world_size,
            (sums[starts + 1 + np.arange(len(starts))] - sums[starts]).max(),
        ]
        count, remainder = divmod(item_count, world_size)
        if self.has_equal_counts and count:
            bounds.append(self.costs[-1] + sums[count - 1])
            bounds.append(sums[remainder * (count + 1)] // max(1, remainder))
        return int(max(bounds))


def add_tolerance(time: int) -> int:
    """Return a time that is 0.1% longer, which is far below any cost model's error."""
    return time + time // 1000


def is_near(time: int, reference_time: int) -> bool:
    return time <= add_tolerance(reference_time)


def sum_by_bin(bins: IntArray, values: IntArray, bin_count: int) -> IntArray:
    """The sums are exact, because they stay below 2**53."""
    return np.bincount(bins, values, bin_count).astype(np.int64)


def sort_stably(values: IntArray) -> IntArray:
    """Return the stable order of non-negative values. NumPy has a radix sort for 16 bits."""
    is_small = len(values) and values.max() < 1 << 16
    return np.argsort(values.astype(np.uint16) if is_small else values, kind="stable")
