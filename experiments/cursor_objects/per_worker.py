"""The rejected design: each worker makes its cursors durable, and the commit names every object.

A report is valid only with the reference of a finished write. The merged cursors stay in the
manifest, so that a resume reads one object at any earlier worker count.
"""

import msgspec

from exactstream.checkpoint.encoding import (
    ObjectReference,
    read_referenced_object,
    write_referenced_object,
)
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.checkpoint.run_log import RunLog
from exactstream.coordination.coordinator.collector import MergedCheckpoint
from exactstream.coordination.messages import CheckpointKey, CursorReport
from exactstream.storage import Store


def _get_prefix(run_number: int, key: CheckpointKey) -> str:
    return f"cursors/{run_number}-{key[0]}-{key[1]}"


def write_cursor_object(
    store: Store, run_number: int, rank: int, report: CursorReport
) -> ObjectReference:
    name = f"{_get_prefix(run_number, report.key)}/{rank}"
    return write_referenced_object(store, name, report.cursors)


def commit_cursor_objects(
    run_log: RunLog, merged: MergedCheckpoint, references: list[ObjectReference]
) -> CheckpointEntry:
    """The manifest has no field for `references`, so they cost one more object here."""
    name = f"{_get_prefix(run_log.run_number, merged.key)}/references"
    reference = write_referenced_object(run_log.store, name, references)
    metadata_json = msgspec.json.encode(reference).decode()
    return run_log.commit_checkpoint(merged.state, metadata_json, merged.bad_row_chunks)


def list_cursor_objects(store: Store, entry: CheckpointEntry) -> list[ObjectReference]:
    reference = msgspec.json.decode(entry.metadata_json, type=ObjectReference)
    return read_referenced_object(store, reference, list[ObjectReference])
