"""Compares what a run has computed with what the log has for the same items."""

from exactstream.order.item_changes import ItemChanges
from exactstream.order.shuffle import IntArray
from exactstream.step_log.log import StepLog


def describe_difference(
    log: StepLog, changes: ItemChanges, start_item: int, stop_item: int
) -> str | None:
    """Describe the first item of this range for which the sorted `changes` contradict `log`."""
    logged, differences = log.get_changes(start_item, stop_item), []
    own_rows, logged_rows = (
        {(p.row.source, p.row.epoch, p.row.row_id): p for p in side.bad_rows}
        for side in (changes, logged)
    )
    for key in own_rows.keys() ^ logged_rows.keys():
        passed = own_rows.get(key) or logged_rows[key]
        row, error_type = passed.row, passed.row.error_type
        change = (
            f"now fails with {error_type}"
            if key in own_rows
            else f"no longer fails with {error_type}"
        )
        description = f"row {row.row_index} of {row.path!r} in source {row.source!r} {change}"
        differences.append((passed.item_number, 0, description))
    record_item, filter_item, fragment_item = map(_find_first_difference, changes[:3], logged[:3])
    if filter_item is not None:
        differences.append((filter_item, 1, "the filter rejects other rows"))
    for item in (item for item in (record_item, fragment_item) if item is not None):
        split_id = log.get_slots(item, item + 1).item() % log.split_count
        differences.append((item, 2, f"split {split_id} has other rows or tokens"))
    if not differences:
        return None
    item, _, description = min(differences)
    step = log.find_item_step(item)
    return description if log.settings.is_elastic else f"in step {step}, {description}"


def _find_first_difference(first: IntArray, second: IntArray) -> int | None:
    """Return the least item number of a row that only one of two sorted matrices has."""
    count = min(len(first), len(second))
    offsets = (first[:count] != second[:count]).any(axis=1).nonzero()[0]
    offset = offsets.item(0) if len(offsets) else count
    return min((m.item(offset, 0) for m in (first, second) if offset < len(m)), default=None)
