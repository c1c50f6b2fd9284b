"""How evenly steps divide among ranks."""

import math

import numpy as np

from exactstream.order.ownership import get_owner

MIN_UTILIZATION = 0.75  # Below this, the loader and `plan` warn.


def compute_balance(batch_size: int, split_count: int, world_size: int) -> tuple[int, int, float]:
    """Return the smallest batch, the largest batch and the utilization, over all full steps."""
    starts = np.arange(0, split_count, math.gcd(batch_size, split_count))
    round_counts, stops = np.divmod(starts + batch_size, split_count)
    # As a function of the rank, the batch size changes only at the owners of these splits.
    ranks = get_owner(np.stack(np.broadcast_arrays(0, split_count, starts, stops)), world_size)
    owned_count, owned_before_start, owned_before_stop = (
        -((ranks - split_id) // world_size) for split_id in (split_count, starts, stops)
    )
    row_counts = round_counts * owned_count + owned_before_stop - owned_before_start
    utilization = batch_size / world_size / row_counts.max(axis=0).mean()
    return int(row_counts.min()), int(row_counts.max()), float(utilization)
