"""Checks that each rank of a run has received the items that the assignment gives it."""

from collections.abc import Iterator
from functools import partial

import numpy as np

from exactstream.assignment.records import ITEM_RECORD, create_packed_records
from exactstream.assignment.steps import assign_step
from exactstream.order.ownership import get_owner
from exactstream.verification.entries import Entries, RunEntries, map_entries
from exactstream.verification.parallel import Workspace
from exactstream.verification.report import Violation, ViolationKind, create_violations
from exactstream.verification.runs import LoggedRun
from exactstream.verification.stored_table import Column


def check_assignment(run: LoggedRun, workspace: Workspace) -> Iterator[Violation]:
    """Repeat the assignment of each step that all ranks have logged."""
    check_entries = partial(_check_entries, _list_assigned_steps(run))
    results = map_entries(check_entries, run.entries, run.step_range, workspace)
    if wrong_ranks := sorted({rank for ranks, _ in results for rank in ranks}):
        description = f"{run}: ranks with an item of a wrong split, or out of order"
        yield from create_violations(ViolationKind.SPLIT_OWNER, description, wrong_ranks)
    else:
        description = f"{run}: steps that break the assignment of items to ranks"
        wrong_steps = [step for _, steps in results for step in steps]
        yield from create_violations(ViolationKind.ASSIGNMENT, description, wrong_steps)


def _list_assigned_steps(run: LoggedRun) -> Column:
    steps = run.steps[: run.complete_step_count]
    if not run.entries.has_field("slots"):  # Such logs come from releases in which no item moved.
        return steps[:0]
    if run.settings.balance:
        return steps
    is_assigned = np.zeros(len(steps), bool)
    minima = maxima = run.read_batch_column("row_count")[: len(steps)]
    for log in run.logs.values():
        row_counts = log.batches.read_column("row_count", 0, len(steps))
        minima, maxima = np.minimum(minima, row_counts), np.maximum(maxima, row_counts)
        is_assigned |= log.batches.read_column("is_assigned", 0, len(steps), bool)
    return steps[is_assigned | (maxima - minima > 1)]


def _check_entries(assigned_steps: Column, entries: Entries) -> tuple[list[int], list[int]]:
    """Return the ranks whose own logs are wrong, or else the steps with a wrong assignment."""
    run, ranks = entries.run, entries.list_ranks()
    split_ids, slots = entries.read_column("split_ids"), entries.read_column("slots")
    has_wrong_slot = slots % run.split_count != split_ids
    if not run.settings.balance:
        has_wrong_slot |= slots < entries.read_previous_values("slots")
    is_wrong = has_wrong_slot & entries.find_logged_values("slots")
    may_move = entries.read_batch_column("is_assigned").astype(bool)
    is_wrong |= ~may_move & (get_owner(split_ids, run.world_size) != ranks)
    start, stop = assigned_steps.searchsorted([entries.steps.start, entries.steps.stop])
    if is_wrong.any() or start == stop:
        return np.unique(ranks[is_wrong]).tolist(), []
    steps = entries.read_batch_column("step")
    columns = [ranks, slots, *map(entries.read_column, ("fragment_indices", "token_counts"))]
    order = np.lexsort((ranks, steps))
    selected = assigned_steps[start:stop]
    bounds = [steps[order].searchsorted(selected + shift).tolist() for shift in (0, 1)]
    return [], [
        step
        for step, first, last in zip(selected.tolist(), *bounds, strict=True)
        if first < last and not _is_right(run, [column[order[first:last]] for column in columns])
    ]


def _is_right(run: RunEntries, columns: list[Column]) -> bool:
    """`columns` have the entries of one step, by rank and in the order of each batch."""
    balance, sequence_length = run.settings.balance, run.settings.sequence_length
    ranks, slots, fragment_indices, lengths = columns
    is_item = (fragment_indices == 0) | bool(balance and balance.unit == "fragment")
    ranks = ranks[is_item]
    if balance and balance.has_row_cost:  # The logs lack the costs.
        return bool(balance.unit or np.ptp(np.bincount(ranks, minlength=run.world_size)) <= 1)
    if balance and sequence_length:
        records = create_packed_records(slots, fragment_indices, lengths, sequence_length, balance)
    else:
        records = np.zeros(len(ranks), ITEM_RECORD)
        records["slot"], records["cost"] = slots[is_item], 1
    if balance and records["token_count"].max() > (balance.max_microbatch_tokens or np.inf):
        return False
    expected = assign_step(records, run.split_count, run.world_size, balance)
    expected_ranks = np.arange(run.world_size).repeat(np.diff(expected.rank_offsets))
    is_in_order = np.array_equal(expected.indices, np.arange(len(records)))
    return is_in_order and np.array_equal(expected_ranks, ranks)
