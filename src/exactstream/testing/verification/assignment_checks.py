"""Checks that each rank of a run has received the items that the assignment gives it."""

from collections.abc import Iterator

import numpy as np

from exactstream.assignment.records import ITEM_RECORD, create_packed_records
from exactstream.assignment.steps import assign_step
from exactstream.order.ownership import get_owner
from exactstream.testing.verification.log_reader import Column
from exactstream.testing.verification.report import Violation, ViolationKind, create_violations
from exactstream.testing.verification.runs import LoggedRun, LogSlice, iterate_slices

_ENTRIES_PER_CHUNK = 1 << 22  # Bounds the memory.
_STEP, _RANK = range(2)


def check_assignment(run: LoggedRun) -> Iterator[Violation]:
    """Repeat the assignment of each step that all ranks have logged."""
    wrong_ranks = sorted(rank for rank in run.logs if _has_wrong_items(run, rank))
    description = f"{run}: ranks with an item of a wrong split, or out of order"
    yield from create_violations(ViolationKind.SPLIT_OWNER, description, wrong_ranks)
    # Logs without slots come from releases in which no item moved.
    if wrong_ranks or not any(len(log.entries.slots) for log in run.logs.values()):
        return
    steps, batches = run.steps[: run.complete_step_count], [g.batches for g in run.logs.values()]
    if not run.settings.balance:
        counts = np.array([columns.row_count[: len(steps)] for columns in batches], np.int64)
        is_assigned = np.any([columns.is_assigned[: len(steps)] for columns in batches], axis=0)
        steps = steps[is_assigned | (np.ptp(counts, axis=0) > 1)]
    wrong_steps = [int(e[0, _STEP]) for e in _iterate_steps(run, steps) if not _is_right(run, e)]
    description = f"{run}: steps that break the assignment of items to ranks"
    yield from create_violations(ViolationKind.ASSIGNMENT, description, wrong_steps)


def _has_wrong_items(run: LoggedRun, rank: int) -> bool:
    """Check what a rank's own log shows, also in steps that other ranks have not logged."""
    log = run.logs[rank]
    split_ids, slots = log.entries.split_ids.astype(np.int64), log.entries.slots.astype(np.int64)
    may_move = log.batches.is_assigned.astype(bool).repeat(np.diff(log.entry_offsets))
    if (get_owner(split_ids, run.world_size) != rank)[~may_move].any():
        return True
    is_in_order = run.settings.balance or (np.diff(slots) >= 0).all()
    return bool(len(slots)) and not (is_in_order and (slots % run.split_count == split_ids).all())


def _iterate_steps(run: LoggedRun, steps: Column) -> Iterator[Column]:
    """Yield a matrix with the entries of each of `steps`, by rank and in the order of its batch."""
    ranks = {id(log): rank for rank, log in run.logs.items()}
    step_count = 1 + _ENTRIES_PER_CHUNK // run.settings.global_batch_size
    for chunk_index in np.unique(steps // step_count).tolist():
        chunk = steps[steps // step_count == chunk_index]
        slices = iterate_slices(run, range(chunk[0], chunk[-1] + 1))
        if parts := [_list_entries(part, ranks[id(part.log)], chunk) for part in slices]:
            entries = np.concatenate(parts)
            entries = entries[np.lexsort((entries[:, _RANK], entries[:, _STEP]))]
            groups = np.split(entries, np.flatnonzero(np.diff(entries[:, _STEP])) + 1)
            yield from filter(len, groups)


def _list_entries(log_slice: LogSlice, rank: int, steps: Column) -> Column:
    logged, entry_steps = log_slice.log.entries, log_slice.get_steps()
    columns = map(
        log_slice.get_entries, (logged.slots, logged.fragment_indices, logged.token_counts)
    )
    entries = np.stack([entry_steps, np.full(len(entry_steps), rank), *columns], 1, dtype=np.int64)
    return entries[np.isin(entry_steps, steps)]


def _is_right(run: LoggedRun, entries: Column) -> bool:
    balance, sequence_length = run.settings.balance, run.settings.sequence_length
    _, ranks, slots, fragment_indices, lengths = entries.T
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
