"""Counts what one epoch of one source delivered, and compares it with the expected rows."""

import sys
from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np

from exactstream.verification.entry_buckets import divide_buckets
from exactstream.verification.missing_rows import MISSING_ROWS, select_rows, take_first_rows
from exactstream.verification.parallel import BYTES_PER_VALUE, Workspace
from exactstream.verification.report import (
    EpochSummary,
    Examples,
    Violation,
    ViolationKind,
    create_violations,
)
from exactstream.verification.row_counter import (
    CountedEntries,
    EpochInputs,
    RowProblem,
    RowTotals,
    count_rows,
)
from exactstream.verification.stored_table import Column

_TASKS_PER_PROCESS = 16  # Bounds the results that wait to be added.


class DeliveryCounter:
    """Call `add_entries` for all runs, then `count_epochs`, then the other methods."""

    def __init__(self, source_name: str, epoch: int) -> None:
        self.summary = EpochSummary(source_name, epoch, False, 0, 0)
        self.entries: list[CountedEntries] = []
        self.totals = RowTotals()
        self.unlogged_rows: Column = np.empty(0, MISSING_ROWS)  # Attributed to unlogged skips.
        self.stop_step: int | None = None  # The step after the batch with `is_last_in_epoch`.
        self.first_step, self.last_step = sys.maxsize, -1

    def __str__(self) -> str:
        return f"source {self.summary.source!r}, epoch {self.summary.epoch}"

    def add_entries(self, entries: CountedEntries, *, is_moved: bool) -> None:
        self.entries.append(entries)
        self.totals.add_problem(RowProblem.UNKNOWN, entries.group.unknown_row_ids)
        if not is_moved:
            self.first_step = min(self.first_step, entries.group.first_step)
            self.last_step = max(self.last_step, entries.group.last_step)

    def update_summary(self, epoch_count: float | None) -> None:
        summary, counts = self.summary, self.totals.counts
        summary.delivered_row_count, summary.skipped_row_count = (
            counts["delivered"],
            counts["skipped"],
        )
        summary.good_row_count, summary.bad_row_count = counts["good"], counts["bad"]
        summary.omitted_row_count = counts["selected"] - counts["good"] - counts["bad"]
        summary.changed_row_count = counts["changed"]
        duplicates = self.totals.problems.get(RowProblem.DUPLICATE, Examples())
        summary.duplicate_row_count = duplicates.value_count
        if epoch_count and epoch_count < summary.epoch + 1:
            row_count = counts["selected"]
            count = max(1, round(epoch_count * row_count)) - summary.epoch * row_count
            summary.partial_row_count = count if count >= 0 and epoch_count % 1 else None

    def find_missing_rows(
        self, dropped_row_ids: Sequence[int] | Column = (), *, has_foreign_ids: bool = False
    ) -> Column:
        """Return the `MISSING_ROWS` that lack at least one unit.

        Only the order determines the rows of a partial epoch. There, the result has the partly
        delivered and the dropped rows, and as many others as the counts prove to be missing.
        It takes the shortest, whose units are the fewest that so many rows can lack.
        With `has_foreign_ids`, a dropped row ID may belong to another source or epoch.
        """
        rows, summary = self.totals.missing_rows, self.summary
        if summary.partial_row_count is None:
            return rows
        lengths = rows["unit_count"]
        absent = rows["row_count"] * (rows["missing_unit_count"] == lengths)
        dropped = absent * np.isin(rows["row_id"], dropped_row_ids)
        other_count = summary.good_row_count + summary.omitted_row_count - int(absent.sum())
        unaccounted_count = summary.partial_row_count - other_count
        summary.min_bad_row_count = max(0, unaccounted_count - int(dropped.sum()))
        missing_count = max(0, summary.min_bad_row_count - summary.bad_row_count)
        if has_foreign_ids:
            min_count = max(0, unaccounted_count - summary.bad_row_count)
            dropped = take_first_rows(dropped, lengths, min_count)
        others = take_first_rows(absent - dropped, lengths, missing_count)
        return select_rows(rows, rows["row_count"] - absent + dropped + others)

    def check_delivered_rows(self) -> Iterator[Violation]:
        """Yield the violations other than gaps."""
        for problem in RowProblem:
            kind, description = problem.value
            row_ids = self.totals.problems.get(problem, Examples())
            yield from create_violations(kind, f"{self}: {description}", row_ids)
        count, limit = self.totals.counts["started"], self.summary.partial_row_count
        if limit is not None and count > limit + self.totals.counts["foreign"]:
            message = f"{self}: {count} rows delivered, but epoch_count allows {limit}"
            yield Violation(ViolationKind.EXCLUDED_ROW_DELIVERED, message)


def count_epochs(epochs: dict[DeliveryCounter, EpochInputs], workspace: Workspace) -> None:
    """Complete the `totals` of each counter, in parallel by ranges of row IDs."""
    counters, inputs = list(epochs), list(epochs.values())
    tasks = [
        (index, buckets)
        for index, epoch in enumerate(inputs)
        for buckets in divide_buckets(_estimate_bucket_costs(epoch), workspace.task_size)
    ]
    byte_count = sum(len(epoch.default_rows.results) for epoch in inputs) * BYTES_PER_VALUE
    call_size = _TASKS_PER_PROCESS * workspace.process_count
    for start in range(0, len(tasks), call_size):
        selected = tasks[start : start + call_size]
        results = workspace.map_tasks(partial(_count_buckets, inputs), selected, byte_count)
        for (index, _), totals in zip(selected, results, strict=True):
            counters[index].totals.add_totals(totals, inputs[index].dropped_row_ids)


def _estimate_bucket_costs(epoch: EpochInputs) -> Column:
    """Memory grows with the rows of each variant, and when packing with the entries."""
    variant_count = len({*epoch.variants, *(entries.expected for entries in epoch.entries)})
    bucket_count = -(-len(epoch.default_rows.results) // epoch.bucket_size)
    row_costs = np.full(bucket_count, epoch.bucket_size * (1 + variant_count // 8))
    entry_counts = sum(np.diff(e.group.bucket_offsets).astype(np.int64) for e in epoch.entries)
    costs: Column = np.maximum(row_costs, entry_counts)
    return costs


def _count_buckets(epochs: list[EpochInputs], task: tuple[int, range]) -> RowTotals:
    return count_rows(epochs[task[0]], task[1])
