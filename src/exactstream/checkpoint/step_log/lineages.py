"""Chooses the lineage of a launch, and applies retention and forks to the step logs.

A lineage ID starts with the number of a commit log record that precedes its first segment. No
launch after a later expiry record starts that lineage again, so retention may then shorten it.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress

import msgspec
import xxhash
from msgspec.structs import replace

from exactstream.checkpoint.encoding import encode_object
from exactstream.checkpoint.manifest import Manifest
from exactstream.checkpoint.names import (
    STEP_LOG_DIRECTORY,
    get_lineage_index_name,
    get_segment_name,
    is_own_name,
)
from exactstream.checkpoint.records import CheckpointEntry, LogRecord, Skip
from exactstream.checkpoint.skips.skipped_rows import list_saved_skips
from exactstream.checkpoint.step_log.lineage_store import (
    LineageStore,
    SnapshotEntry,
    find_snapshot_number,
    iterate_segments,
)
from exactstream.errors import DamagedCheckpointError
from exactstream.order.batch_sizes import apply_targets
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState
from exactstream.step_log.segments import SNAPSHOT_INTERVAL
from exactstream.storage import Store


def _describe_order(settings: JobSettings, withheld_skips: Iterable[Skip]) -> object:
    """Return what two runs of one lineage have in common."""
    skips = sorted({(skip.start, skip.stop, skip.key) for skip in withheld_skips})
    return replace(apply_targets(settings), default_split_count=0), skips


def open_lineage(
    store: Store,
    last: LogRecord | None,
    settings: JobSettings,
    state: JobState,
    resumed: tuple[CheckpointEntry, Manifest] | None = None,
    withheld_skips: Sequence[Skip] = (),
) -> LineageStore:
    """Return the lineage of a launch that starts from `state`, as of the record `last`."""
    order = _describe_order(settings, withheld_skips)
    key = (order, resumed and resumed[0].checkpoint_id, state.split_count, state.phase)
    digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(key))
    new_id = f"{last.snapshot_number if last else 0}-{digest}"
    if resumed and (lineage_id := resumed[0].lineage_id):
        entry, manifest = resumed
        if order == _describe_order(manifest.settings, list_saved_skips(entry, manifest.state)):
            return LineageStore(store, lineage_id, settings, state, entry.item_number, new_id)
    return LineageStore(store, new_id, settings, state)


def copy_lineage(source: Store, entry: CheckpointEntry, target: Store, new_id: str) -> bool:
    """Copy the segments from a snapshot up to `entry`. Return False if `source` lacks them."""
    if not entry.lineage_id:
        return False
    number, index = find_snapshot_number(source, entry.lineage_id, entry.item_number), []
    with suppress(DamagedCheckpointError):
        for segment in iterate_segments(source, entry.lineage_id, number):
            target.write_object(get_segment_name(new_id, segment.number), encode_object(segment))
            if segment.snapshot:
                step = segment.snapshot.state.step
                index.append(SnapshotEntry(segment.number, segment.start_item, step))
            if segment.stop_item >= entry.item_number:
                target.write_object(get_lineage_index_name(new_id), encode_object(index))
                return True
    return False


class LogRetention:
    """Deletes the segments that no retained checkpoint needs."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._first_numbers: dict[str, int] | None = None  # Those of the last finished deletion.

    def delete_segments(self, retained: Sequence[CheckpointEntry], expiry_number: int) -> None:
        """`retained` are the checkpoints of the expiry record, in commit order."""
        if not retained[-1].lineage_id:  # The live run's lineage is then unknown.
            return
        first_items: dict[str, int] = {}
        lineage_ids = {entry.checkpoint_id: entry.lineage_id for entry in retained}
        for entry in retained:
            if key := entry.lineage_id:
                has_origin = lineage_ids.get(entry.parent_id or "", key) != key
                first_items[key] = min(first_items.get(key, entry.item_number), entry.item_number)
                first_items[key] *= not has_origin
        # A coordinator's log can end with the segment that has the item before a checkpoint. One
        # further interval remains for a group that rewinds to just before it.
        numbers = {
            key: find_snapshot_number(self._store, key, max(0, item - 1)) - SNAPSHOT_INTERVAL
            for key, item in first_items.items()
        }
        if numbers != self._first_numbers:
            names = (info.name for info in self._store.list_objects(STEP_LOG_DIRECTORY))
            unused = [n for n in names if is_own_name(n) and _is_unused(n, numbers, expiry_number)]
            self._store.delete_objects(unused)
            self._first_numbers = numbers


def _is_unused(name: str, first_numbers: dict[str, int], expiry_number: int) -> bool:
    _, lineage_id, number = name.split("/")
    if lineage_id in first_numbers:
        return number.isdecimal() and int(number) < first_numbers[lineage_id]
    return int(lineage_id.partition("-")[0]) < expiry_number
