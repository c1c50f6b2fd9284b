"""The rows that an epoch lacks, in memory that does not grow with their number.

A table of `MISSING_ROWS` has one record for each group of rows that the checks need not tell apart.
"""

import numpy as np

from exactstream.verification.report import MAX_EXAMPLE_COUNT, Examples
from exactstream.verification.stored_table import Column

MISSING_ROWS = np.dtype(
    [
        ("row_id", np.int64),  # The group's lowest.
        ("row_count", np.int64),
        ("unit_count", np.uint32),  # Of each row, like the next field.
        ("missing_unit_count", np.uint32),
        ("is_constant", bool),  # Whether all runs of the epoch give the row the same content.
        ("is_listed", bool),  # In the bad-row list.
    ]
)


def merge_groups(rows: Column, dropped_row_ids: Column) -> Column:
    """Merge equal groups, except those of `dropped_row_ids` and the first few, as examples."""
    indices = np.flatnonzero(~np.isin(rows["row_id"], dropped_row_ids))[MAX_EXAMPLE_COUNT:]
    if not len(indices):
        return rows
    keys = [rows[name][indices] for name in (MISSING_ROWS.names or ())[2:]]
    order = np.lexsort(keys)
    is_first = np.append(True, np.any([np.diff(key[order]) != 0 for key in keys], axis=0))
    indices, row_counts = indices[order], rows["row_count"].copy()
    totals = np.add.reduceat(row_counts[indices], np.flatnonzero(is_first))
    row_counts[indices] = 0
    row_counts[indices[is_first]] = totals
    return select_rows(rows, row_counts)


def select_rows(rows: Column, row_counts: Column) -> Column:
    """Keep `row_counts` rows of each group."""
    selected = rows[row_counts > 0]
    selected["row_count"] = row_counts[row_counts > 0]
    return selected


def take_first_rows(row_counts: Column, sort_keys: Column, row_count: int) -> Column:
    """Return how many rows of each group are among the `row_count` with the lowest `sort_keys`."""
    order, taken_counts = sort_keys.argsort(kind="stable"), np.zeros_like(row_counts)
    taken_counts[order] = np.diff(row_counts[order].cumsum().clip(max=row_count), prepend=0)
    return taken_counts


def count_rows(rows: Column) -> int:
    return int(rows["row_count"].sum())


def count_missing_units(rows: Column) -> int:
    return int(rows["row_count"] @ rows["missing_unit_count"])


def count_droppable_units(rows: Column, max_row_count: int) -> int:
    """Return the most units that `max_row_count` of `rows` can lose by a change.

    If a row's tokens change after its first ones were skipped, the loader drops the others.
    """
    unit_counts = rows["unit_count"].astype(np.int64)
    changed_counts = rows["row_count"] * ~rows["is_constant"]
    return int(take_first_rows(changed_counts, -unit_counts, max_row_count) @ (unit_counts - 1))


def list_examples(rows: Column) -> Examples:
    return Examples(count_rows(rows), tuple(rows["row_id"][:MAX_EXAMPLE_COUNT]))
