"""The default assignment: item counts that differ by at most one, with the fewest moves."""

import numpy as np

from exactstream.order.ragged import number_occurrences
from exactstream.order.shuffle import IntArray


def assign_evenly(owners: IntArray, world_size: int) -> IntArray:
    """Return each item's rank. An owner with too many gives away its last ones."""
    counts = np.bincount(owners, minlength=world_size)
    min_count, extra_count = divmod(len(owners), world_size)
    quotas = np.full(world_size, min_count)
    quotas[np.argsort(-counts, kind="stable")[:extra_count]] += 1
    ranks = owners.copy()
    is_moved = number_occurrences(owners) >= quotas[owners]
    ranks[is_moved] = np.arange(world_size).repeat(np.maximum(quotas - counts, 0))
    return ranks
