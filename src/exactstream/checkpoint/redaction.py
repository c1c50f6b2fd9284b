"""Erases corpus text from a checkpoint location. See journal/complete-takedown.md.

No log record is written, because it would fence a live run. A bad-row segment is instead replaced
by an object that names its checksum, and a reader uses that object once the segment is absent.
"""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.checkpoint import names
from exactstream.checkpoint.bad_rows import (
    LOSS_REMEDY,
    BadRowChunk,
    RedactedSegment,
    decode_bad_rows,
    encode_bad_rows,
    is_marked_as_lost,
)
from exactstream.checkpoint.encoding import compute_checksum, encode_object, read_object
from exactstream.checkpoint.long_rows import list_long_rows
from exactstream.checkpoint.status import RunStatus
from exactstream.errors import DamagedCheckpointError
from exactstream.order.state import BadRow
from exactstream.step_log.segments import Segment
from exactstream.storage import Store
from exactstream.threads import map_requests

REDACTED_MESSAGE = "[erased by a takedown]"


class Redaction(NamedTuple):
    """The result of `redact_location`.

    Attributes:
        changed_names: The objects that this call replaced or deleted.
        prefixes: The names whose earlier versions can hold text that any such call has erased.
    """

    changed_names: list[str]
    prefixes: list[str]


def redact_location(store: Store, is_erased: Callable[[BadRow], bool]) -> Redaction:
    """Erase the selected bad rows' messages, all saved rows, and all runs' final error messages.

    The last two do not record which rows they hold. The caller excludes other redactions.

    Raises:
        DamagedCheckpointError: A segment is unreadable. All other objects have been redacted.
    """

    def redact_object(name: str) -> Redaction:
        if name.startswith(names.STATUS_DIRECTORY):
            return _redact_status(store, name)
        if name.startswith(names.STEP_LOG_DIRECTORY):
            return _redact_log_segment(store, name, is_erased)
        try:
            return _redact_segment(store, name, is_erased, stored_names)
        except DamagedCheckpointError as error:
            if is_marked_as_lost(store, name) and names.REDACTED_PREFIX + name not in stored_names:
                return Redaction([], [name])  # An earlier version may have its text.
            errors.append(str(error))
            return Redaction([], [])

    errors: list[str] = []
    store.delete_objects(long_row_names := list_long_rows(store))
    cache_names = [*delete_row_caches(store), *long_row_names]
    directories = (
        names.BAD_ROW_DIRECTORY,
        names.REDACTED_PREFIX,
        names.STATUS_DIRECTORY,
        names.STEP_LOG_DIRECTORY,
    )
    stored_names = {info.name for prefix in directories for info in store.list_objects(prefix)}
    original_names = {name.removeprefix(names.REDACTED_PREFIX) for name in stored_names}
    own_names = sorted(filter(names.is_own_name, original_names))
    results = map_requests(redact_object, own_names, is_concurrent=store.has_high_latency)
    if errors:
        raise DamagedCheckpointError(
            f"{'; '.join(sorted(errors))}. A damaged object can quote an erased row. Restore it or "
            f"delete it, and repeat the takedown. {LOSS_REMEDY}, without `{names.REDACTED_PREFIX}`"
        )
    return Redaction(
        [*cache_names, *(name for result in results for name in result.changed_names)],
        [
            f"{names.ROW_CACHE_DIRECTORY}/",
            f"{names.LONG_ROW_DIRECTORY}/",
            *(name for r in results for name in r.prefixes),
        ],
    )


def delete_row_caches(store: Store) -> list[str]:
    """Delete the corpus text that runs of checkpoint format 2 left, and return the object names."""
    infos = store.list_objects(names.ROW_CACHE_DIRECTORY)
    cache_names = [info.name for info in infos if names.is_own_name(info.name)]
    store.delete_objects(cache_names)
    return cache_names


def _redact_status(store: Store, name: str) -> Redaction:
    try:
        status = read_object(store, name, RunStatus)
    except FileNotFoundError:  # A newer run has deleted it.
        return Redaction([], [])
    except DamagedCheckpointError:  # No resume reads it.
        store.delete_objects([name])
        return Redaction([name], [name])
    if status.error in (None, REDACTED_MESSAGE):
        return Redaction([], [name] if status.error else [])
    store.write_object(name, encode_object(replace(status, error=REDACTED_MESSAGE)))
    return Redaction([name], [name])


def _redact_log_segment(store: Store, name: str, is_erased: Callable[[BadRow], bool]) -> Redaction:
    """Overwrite it, since nothing holds its checksum and no order depends on a message."""
    if not name[-1].isdecimal():  # The lineage's index.
        return Redaction([], [])
    try:
        segment = read_object(store, name, Segment)
    except FileNotFoundError:  # Retention has deleted it.
        return Redaction([], [name])
    except DamagedCheckpointError:  # A resume then starts another lineage.
        store.delete_objects([name])
        return Redaction([name], [name])
    rows = [
        replace(p, row=replace(p.row, message=REDACTED_MESSAGE)) if is_erased(p.row) else p
        for p in segment.bad_rows
    ]
    if is_changed := rows != segment.bad_rows:
        store.write_object(name, encode_object(replace(segment, bad_rows=rows)))
    return Redaction([name] * is_changed, [name] * any(is_erased(p.row) for p in rows))


def _redact_segment(
    store: Store, name: str, is_erased: Callable[[BadRow], bool], stored_names: set[str]
) -> Redaction:
    redacted_name, changed_names = names.REDACTED_PREFIX + name, []
    has_replacement, segment = redacted_name in stored_names, None
    try:
        if has_replacement:
            segment = read_object(store, redacted_name, RedactedSegment)
    except FileNotFoundError:
        has_replacement = False
    except DamagedCheckpointError:
        if name not in stored_names:
            raise
    needs_repair = has_replacement and segment is None
    try:
        segment = segment or _read_original_segment(store, name)
    except FileNotFoundError:  # It was deleted after the listing. A version may have its text.
        return Redaction([], [name, redacted_name])
    rows = list(decode_bad_rows(segment.chunks))
    new_rows = [replace(row, message=REDACTED_MESSAGE) if is_erased(row) else row for row in rows]
    if new_rows != rows or needs_repair:
        segment = replace(segment, chunks=encode_bad_rows(new_rows))
        store.write_object(redacted_name, encode_object(segment))
        changed_names += [redacted_name] * has_replacement
    if name in stored_names and (has_replacement or new_rows != rows):
        read_object(store, redacted_name, RedactedSegment)  # It becomes the only copy.
        store.delete_objects([name])
        changed_names.append(name)
    return Redaction(changed_names, [name, redacted_name] * any(map(is_erased, rows)))


def _read_original_segment(store: Store, name: str) -> RedactedSegment:
    checksum = compute_checksum(store.read_object(name))
    return RedactedSegment(checksum, read_object(store, name, list[BadRowChunk], checksum))
