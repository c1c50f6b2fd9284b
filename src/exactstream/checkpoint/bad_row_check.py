"""Checks at a resume that a location still has the bad-row objects of a checkpoint's ancestry."""

from collections.abc import Iterable
from functools import reduce
from operator import xor

import xxhash

from exactstream.checkpoint import names
from exactstream.checkpoint.bad_rows import LOSS_REMEDY, read_segment
from exactstream.checkpoint.history import CheckpointHistory
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.errors import DamagedCheckpointError
from exactstream.storage import Store

_REMEDY = f"Restore it, or roll back to a checkpoint before the one in its name. {LOSS_REMEDY}"


def compute_name_digest(segment_names: Iterable[str]) -> int:
    """Return the XOR of the names' hashes, which a commit extends without the earlier names."""
    return reduce(xor, (xxhash.xxh32_intdigest(name.encode()) for name in segment_names), 0)


def check_last_segment(store: Store, entry: CheckpointEntry) -> None:
    """Raise if a copy of a live location has the record of `entry`, but not its bad rows."""
    if segment := entry.last_bad_row_segment:
        try:
            read_segment(store, segment)
        except DamagedCheckpointError as error:
            raise DamagedCheckpointError(f"{error}. {_REMEDY}") from None


def check_segment_names(store: Store, entry: CheckpointEntry) -> int:
    """Raise if a segment of an ancestor is missing. Return the digest of all stored segments.

    A listing that matches `entry.bad_row_name_digest` proves that none is. Otherwise this reads the
    whole log, as it does after a late write of a superseded run and for an earlier format.
    """
    if not entry.bad_row_count:
        return 0
    last_number = names.parse_record_number(entry.manifest.name) or 0
    stored_names: set[str] = set()
    for prefix in ("", names.REDACTED_PREFIX):  # A takedown moves segments in this direction.
        infos = store.list_objects(prefix + names.BAD_ROW_DIRECTORY)
        stored_names.update(i.name.removeprefix(prefix) for i in infos if names.is_own_name(i.name))
        earlier = (n for n in stored_names if (names.parse_record_number(n) or 0) <= last_number)
        if compute_name_digest(earlier) == entry.bad_row_name_digest:
            return compute_name_digest(stored_names)
    try:
        lineage = CheckpointHistory(read_records(store)).list_lineage(entry)
    except DamagedCheckpointError:  # A resume needs no earlier record.
        lineage = []
    for segment in filter(None, (ancestor.bad_row_segment for ancestor in lineage)):
        if segment.name not in stored_names:
            try:
                read_segment(store, segment)  # A listing can be stale.
            except DamagedCheckpointError as error:
                raise DamagedCheckpointError(f"{error}. {_REMEDY}") from None
            stored_names.add(segment.name)
    return compute_name_digest(stored_names)
