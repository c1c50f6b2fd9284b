"""What the assignment knows about an item, and how its cost follows from its tokens."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.assignment.settings import BalanceSettings
from exactstream.order.shuffle import IntArray

# It names a slot and no step or rank, so it stays valid when the batch size or world size changes.
ITEM_RECORD = np.dtype(
    [
        ("slot", "<i8"),
        ("fragment", "<i4"),  # Its index in the slot's sequence, or 0 for a whole item.
        ("token_count", "<i8"),
        ("target_count", "<i4"),
        ("next_target_count", "<i1"),
        ("cost", "<f8"),
    ]
)


def compute_cost(lengths: NDArray[Any], attention_cost: float) -> NDArray[np.float64]:
    sizes: NDArray[np.float64] = lengths.astype(np.float64)
    return sizes + attention_cost * sizes * sizes


def create_packed_records(
    slots: IntArray,
    fragment_indices: IntArray,
    lengths: IntArray,
    sequence_length: int,
    balance: BalanceSettings,
) -> NDArray[Any]:
    """Return a record for each fragment or sequence, without its targets.

    The arrays describe fragments. Unless they are the unit, those of a sequence are adjacent.
    """
    if balance.unit == "fragment":
        records = np.zeros(len(slots), ITEM_RECORD)
        records["slot"], records["fragment"] = slots, fragment_indices
        records["token_count"] = lengths
        records["cost"] = compute_cost(lengths, balance.attention_cost)
        return records
    starts = np.flatnonzero(fragment_indices == 0)
    padding_counts = sequence_length - np.add.reduceat(lengths, starts)
    square_sums = np.add.reduceat(lengths**2, starts) + padding_counts**2
    records = np.zeros(len(starts), ITEM_RECORD)
    records["slot"], records["token_count"] = slots[starts], sequence_length
    records["cost"] = sequence_length + balance.attention_cost * square_sums
    return records
