"""Assigns the items of one step to ranks, from their records alone."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactstream.assignment.by_cost import Assignment, assign_by_cost
from exactstream.assignment.even import assign_evenly
from exactstream.assignment.settings import BalanceSettings
from exactstream.order.ownership import get_owner
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.steps import StepSummary


class AssignedStep(NamedTuple):
    """The batch of rank r is `indices[rank_offsets[r]:rank_offsets[r + 1]]`, of the records."""

    indices: IntArray
    microbatches: IntArray  # For each of `indices`.
    rank_offsets: IntArray
    summary: StepSummary


def assign_step(
    records: NDArray[Any], split_count: int, world_size: int, balance: BalanceSettings | None
) -> AssignedStep:
    """The result depends neither on the order of `records` nor on who has reported them.

    Within a microbatch, items are in slot order, or with `balance` the costliest come first, so
    that equal slices of all ranks' batches have similar costs.
    """
    slot_order = np.lexsort((records["fragment"], records["slot"]))
    records = records[slot_order]
    costs, owners = records["cost"], get_owner(records["slot"] % split_count, world_size)
    if balance:
        ranks, microbatches, microbatch_count = assign_by_cost(
            np.ascontiguousarray(costs),
            records["token_count"].astype(np.int64),
            owners,
            world_size,
            has_equal_counts=balance.unit is None,
            max_microbatch_tokens=balance.max_microbatch_tokens,
        )
    else:
        assignment = Assignment(assign_evenly(owners, world_size), np.zeros_like(owners), 1)
        ranks, microbatches, microbatch_count = assignment
    bins = ranks * microbatch_count + microbatches
    order = np.lexsort((-costs, bins))
    counts = np.bincount(ranks, minlength=world_size)
    bin_costs = np.bincount(bins, costs, world_size * microbatch_count).reshape(world_size, -1)
    summary = StepSummary(
        item_count=len(records),
        max_rank_item_count=int(counts.max()),
        microbatch_count=microbatch_count,
        target_count=int(records["target_count"].sum(dtype=np.int64)),
        next_target_count=int(records["next_target_count"].sum(dtype=np.int64)),
        mean_cost=float(costs.sum()) / world_size,
        max_cost=float(bin_costs.max(axis=0).sum()),
    )
    return AssignedStep(slot_order[order], microbatches[order], compute_offsets(counts), summary)
