"""Checks at a resume that a location still has the bad-row objects of a checkpoint's ancestry."""

from collections.abc import Collection, Iterator
from functools import reduce
from operator import xor
from typing import NamedTuple

import xxhash

from exactstream.checkpoint import names
from exactstream.checkpoint.bad_rows import LOSS_REMEDY, read_segment
from exactstream.checkpoint.encoding import ObjectReference
from exactstream.checkpoint.history import CheckpointHistory
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.errors import DamagedCheckpointError
from exactstream.storage import Store

_REMEDY = f"Restore it, or roll back to a checkpoint before the one in its name. {LOSS_REMEDY}"
_MAX_IMMEDIATE_NAME_COUNT = 2400
_NAMES_PER_RANGE = 800  # A page has 1,000, so a range with somewhat more still takes one request.


class SegmentSummary(NamedTuple):
    """The XOR of the hashes of segment names, which a commit extends without the earlier names."""

    digest: int = 0
    name_count: int = 0
    unchecked_entry: CheckpointEntry | None = None  # If set, the other fields await its check.

    def add_names(self, segment_names: Collection[str]) -> "SegmentSummary":
        hashes = map(xxhash.xxh32_intdigest, map(str.encode, segment_names))
        return SegmentSummary(
            reduce(xor, hashes, self.digest), self.name_count + len(segment_names)
        )


def check_last_segment(store: Store, entry: CheckpointEntry) -> None:
    """Raise if a copy of a live location has the record of `entry`, but not its bad rows."""
    if segment := entry.last_bad_row_segment:
        _check_segment(store, segment)


def defer_long_check(store: Store, entry: CheckpointEntry) -> SegmentSummary:
    """Like `check_segment_names`, but leave a long listing to the run's `CheckpointWriter`."""
    if entry.bad_row_object_count > _MAX_IMMEDIATE_NAME_COUNT:
        return SegmentSummary(unchecked_entry=entry)
    return check_segment_names(store, entry)


def check_segment_names(store: Store, entry: CheckpointEntry) -> SegmentSummary:
    """Raise if a segment of an ancestor is missing. Return the summary of all stored segments.

    A listing that matches `entry.bad_row_name_digest` proves that none is. Otherwise this reads the
    whole log, as it does after a late write of a superseded run and for an earlier format.
    """
    if not (entry.bad_row_count or entry.bad_row_object_count):
        return SegmentSummary()
    last_number = names.parse_record_number(entry.manifest.name) or 0
    stored_names: set[str] = set()
    later_names: set[str] = set()
    earlier = SegmentSummary()
    for listed_names in _iterate_listings(store, entry):
        new_names = {name.removeprefix(names.REDACTED_PREFIX) for name in listed_names}
        earlier_names = []
        for name in new_names - stored_names:
            if (number := names.parse_record_number(name)) is not None:
                stored_names.add(name)
                if number <= last_number:
                    earlier_names.append(name)
                else:
                    later_names.add(name)
        if (earlier := earlier.add_names(earlier_names)).digest == entry.bad_row_name_digest:
            return earlier.add_names(later_names)
    try:
        lineage = CheckpointHistory(read_records(store)).list_lineage(entry)
    except DamagedCheckpointError:  # A resume needs no earlier record.
        lineage = []
    for segment in filter(None, (ancestor.bad_row_segment for ancestor in lineage)):
        if segment.name not in stored_names:
            _check_segment(store, segment)  # A listing can be stale.
            stored_names.add(segment.name)
    return SegmentSummary().add_names(stored_names)


def _iterate_listings(store: Store, entry: CheckpointEntry) -> Iterator[list[str]]:
    """Yield listings of segment names, the fastest first. The digest reveals an incomplete one."""
    # A takedown moves segments from the first directory to the second.
    directories = (names.BAD_ROW_DIRECTORY, names.REDACTED_PREFIX + names.BAD_ROW_DIRECTORY)
    if (range_count := -(-entry.bad_row_object_count // _NAMES_PER_RANGE)) > 1:
        steps = (entry.step * index // range_count for index in range(1, range_count))
        boundaries = {f"{directories[0]}/{names.format_step(step)}" for step in steps}
        yield store.poll_names(directories[0], sorted(boundaries))
        yield store.poll_names(directories[1])
    for directory in directories:
        yield [info.name for info in store.list_objects(directory)]


def _check_segment(store: Store, segment: ObjectReference) -> None:
    try:
        read_segment(store, segment)
    except DamagedCheckpointError as error:
        raise DamagedCheckpointError(f"{error}. {_REMEDY}") from None
