"""Sorts a lineage's entries by source, epoch and *bucket*, which is a range of row IDs."""

from collections.abc import Iterator, Sequence
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from exactstream.errors import DataError
from exactstream.verification.entries import Entries, RunEntries
from exactstream.verification.parallel import BYTES_PER_VALUE, Workspace
from exactstream.verification.report import Examples
from exactstream.verification.stored_table import Column, StoredTable

_MAX_BUCKET_COUNT = 4096
_MIN_BUCKETS_PER_TASK = 16


class EntryGroup(NamedTuple):
    """The entries of one source's epoch in some steps of one span.

    Attributes:
        bucket_offsets: Each bucket's first row of `table`, and the end of the last one.
        unknown_row_ids: Those out of range, which are in no bucket.
    """

    span_index: int
    source_name: str
    epoch: int
    first_step: int
    last_step: int
    table: StoredTable
    bucket_offsets: Column
    unknown_row_ids: Examples

    def read_columns(self, buckets: range, names: Sequence[str]) -> Column:
        """Return a matrix with one row for each of `names`."""
        start, stop = self.bucket_offsets[[buckets.start, buckets.stop]].tolist()
        return np.stack([self.table.read_column(name, start, stop) for name in names])


def compute_bucket_size(row_count: int, workspace: Workspace) -> int:
    """Return the rows in each bucket of a source with `row_count` rows."""
    return max(1, workspace.task_size // _MIN_BUCKETS_PER_TASK, -(-row_count // _MAX_BUCKET_COUNT))


def sort_entries(
    spans: Sequence[tuple[RunEntries, range]], row_counts: dict[str, int], workspace: Workspace
) -> list[EntryGroup]:
    """Return the groups in the order of `spans`. `row_counts` has the size of each source."""
    tasks = [
        (span_index, part)
        for span_index, (run, steps) in enumerate(spans)
        for part in run.divide_steps(steps, workspace.task_size)
    ]
    results = workspace.map_tasks(
        partial(_store_groups, [run for run, _ in spans], row_counts, workspace),
        tasks,
        sum(run.count_entries(steps) for run, steps in spans) * BYTES_PER_VALUE,
    )
    return [group for groups in results for group in groups]


def divide_buckets(bucket_costs: Column, task_size: int) -> Iterator[range]:
    """Yield ranges of buckets that each cost about `task_size`."""
    task_indices = (bucket_costs.cumsum() - bucket_costs) // task_size
    starts = np.flatnonzero(np.diff(task_indices, prepend=-1)).tolist()
    return (range(start, stop) for start, stop in pairwise([*starts, len(bucket_costs)]))


def _store_groups(
    runs: list[RunEntries],
    row_counts: dict[str, int],
    workspace: Workspace,
    task: tuple[int, range],
) -> list[EntryGroup]:
    span_index, run = task[0], runs[task[0]]
    if not len(entries := Entries(run, task[1])):
        return []
    row_ids, steps = entries.read_column("row_ids"), entries.read_batch_column("step")
    groups, orders, offset = [], [], 0
    for name, epoch, indices in _group_entries(entries):
        row_count, group_steps, ids = row_counts[name], steps[indices], row_ids[indices]
        bucket_size = compute_bucket_size(row_count, workspace)
        is_known = (ids >= 0) & (ids < row_count)
        buckets = (ids[is_known] // bucket_size).astype(np.uint16)  # For a radix sort.
        orders.append(indices[is_known][buckets.argsort(kind="stable")])
        counts = np.bincount(buckets, minlength=-(-row_count // bucket_size))
        offsets = np.append(offset, offset + counts.cumsum()).astype(np.uint32)
        bounds = int(group_steps.min()), int(group_steps.max())
        groups.append((name, epoch, *bounds, offsets, Examples.from_values(ids[~is_known])))
        offset += len(buckets)
    order = np.concatenate(orders)
    columns = {"row_ids": row_ids[order]}
    columns["has_digest"] = entries.find_logged_values("digests")[order].view(np.uint8)
    for name in ("digests", "token_offsets", "token_counts"):
        if run.has_field(name):
            columns[name] = entries.read_column(name)[order]
    table = StoredTable.write_columns(workspace.directory, columns)
    return [EntryGroup(span_index, *group[:4], table, *group[4:]) for group in groups]


def _group_entries(entries: Entries) -> Iterator[tuple[str, int, Column]]:
    """Yield each source's name and epoch, with the indices of its entries."""
    sources, source_ids = entries.run.settings.sources, entries.read_column("source_ids")
    if (is_wrong := (source_ids < 0) | (source_ids >= len(sources))).any():
        path = entries.run.logs[entries.list_ranks()[is_wrong][0]].path
        raise DataError(f"worker log {path} has a source ID out of range")
    keys = entries.read_source_epochs() * len(sources) + source_ids
    order = keys.argsort(kind="stable")
    for indices in np.split(order, np.flatnonzero(np.diff(keys[order])) + 1):
        epoch, source_id = divmod(int(keys[indices[0]]), len(sources))
        yield sources[source_id].name, epoch, indices
