"""Ends a run that commits faster than a launch or a rollback can prepare its own record."""

import time
from contextlib import suppress

from msgspec import Struct

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.log import append_record, read_last_record
from exactstream.checkpoint.names import FENCE_REQUEST_DIRECTORY
from exactstream.checkpoint.records import FenceRecord, LogRecord, TakeoverRecord
from exactstream.checkpoint.retained import read_retained
from exactstream.errors import DamagedCheckpointError
from exactstream.storage import Store


class FenceRequest(Struct, frozen=True):
    """Asks one run to stop committing, unless it has expired `target_id`, a rollback's target."""

    target_id: str | None


def find_fence_request(store: Store, writer_id: str) -> FenceRequest | None:
    """Safety never depends on a request, so an unreadable one counts as absent."""
    try:
        return read_object(store, _get_request_name(writer_id), FenceRequest)
    except (OSError, DamagedCheckpointError):
        return None


def fence_run(
    store: Store, record: LogRecord, writer_id: str, target_id: str | None = None
) -> LogRecord:
    """Return the end of the log, after `record` has taken the number that `writer_id` tried.

    If a run's commit took it, end that run first. A fence record needs no preparation, but the run
    may still take each number first. A `FenceRequest`, which needs no number, then stops it.
    The run continues if it has expired `target_id`, the checkpoint of a rollback.
    """
    request_name, has_written_request = _get_request_name(record.writer_id), False
    while True:
        last = read_last_record(store) or record
        if isinstance(record, TakeoverRecord) or last.writer_id != record.writer_id:
            break
        if target_id and _has_expired(store, last, record, target_id):
            break
        fence = FenceRecord(
            last.number + 1,
            writer_id,
            time.time(),
            last.latest,
            last.snapshot_number,
            last.exclusions,
            last.writer_id,
        )
        if append_record(store, fence):
            last = fence
            break
        # Each attempt writes it again, because a concurrent caller may replace or delete it.
        with suppress(OSError):
            store.write_object(request_name, encode_object(FenceRequest(target_id)))
            has_written_request = True
    if has_written_request:
        with suppress(OSError):  # It applies to no other run.
            store.delete_objects([request_name])
    return last


def _has_expired(store: Store, last: LogRecord, record: LogRecord, checkpoint_id: str) -> bool:
    """Return whether a checkpoint that was retained before `record` has expired up to `last`."""
    has_new_expiry = last.snapshot_number >= record.number
    return has_new_expiry and checkpoint_id not in read_retained(store, last).retained


def _get_request_name(writer_id: str) -> str:
    return f"{FENCE_REQUEST_DIRECTORY}/{writer_id}"
