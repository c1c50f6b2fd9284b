"""Collects what a skip's replay must find again, from the branch's checkpoints."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import iterate_segments
from exactstream.checkpoint.log import read_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.names import parse_record_number
from exactstream.checkpoint.records import CheckpointEntry, CommitRecord, LogRecord, TakeoverRecord
from exactstream.checkpoint.skips.branch import Branch
from exactstream.checkpoint.skips.skipped_rows import ListedBadRows, SkipDefinition, summarize_order
from exactstream.errors import DamagedCheckpointError
from exactstream.order.row_ranges import encode_ascending
from exactstream.order.state import DROPPED_STAGE
from exactstream.storage import Store


def define_checked_skip(
    store: Store, last: LogRecord, branch: Branch, start: int, stop: int
) -> SkipDefinition:
    """Return `branch.define_skip` with its `bad_rows` and `later_order`."""
    row_ids: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
    definition, stop_step = branch.define_skip(start, stop), 0
    later_entry = later_order = None
    with suppress(DamagedCheckpointError):  # A rollback must be able to abandon damaged objects.
        for entry in _iterate_checkpoints(store, last, branch):
            rows = list(iterate_segments(store, [entry]))
            if entry.bad_row_segment and not rows:  # It is marked as lost.
                break
            for row in rows:
                if row.stage != DROPPED_STAGE:
                    row_ids[row.source, row.epoch].append(row.row_id)
            if entry.step > max(stop_step, definition.runs[-1].step):
                later_entry = entry
            if (stop_step := entry.step) >= stop:
                break
    if later_entry and later_entry.bad_row_name_digest is not None:  # It has format 4 or later.
        with suppress(DamagedCheckpointError):  # It may also have expired.
            manifest = read_manifest(store, later_entry)
            later_order = summarize_order(manifest.settings, manifest.state)
    groups = tuple((*key, encode_ascending(np.unique(row_ids[key]))) for key in sorted(row_ids))
    return replace(definition, bad_rows=ListedBadRows(stop_step, groups), later_order=later_order)


def _iterate_checkpoints(
    store: Store, last: LogRecord, branch: Branch
) -> Iterator[CheckpointEntry]:
    """Yield the checkpoints of `branch` after its first, oldest first."""
    entry, *resumed_entries = branch.entries
    for target in (*resumed_entries, None):
        number = target.run_number if target else branch.run_number
        if number == entry.run_number:
            number = max(number, parse_record_number(entry.checkpoint_id) or 0)
        while number < last.number and not (target and target.checkpoint_id == entry.checkpoint_id):
            if isinstance(record := read_record(store, number := number + 1), TakeoverRecord):
                break
            for child in record.list_entries() if isinstance(record, CommitRecord) else ():
                is_reached = target and target.checkpoint_id == entry.checkpoint_id
                if child.parent_id == entry.checkpoint_id and not is_reached:
                    yield (entry := child)
        if target and target.checkpoint_id != entry.checkpoint_id:
            return
