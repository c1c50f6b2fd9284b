"""The append-only commit log: one conditionally created object per record, numbered from 1."""

import operator
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import pairwise
from typing import Any, cast

from exactstream.checkpoint import names
from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.names import get_record_name
from exactstream.checkpoint.records import CommitRecord, LogRecord, TakeoverRecord
from exactstream.errors import ConfigurationError, DamagedCheckpointError
from exactstream.storage import Store
from exactstream.storage.posix.store import check_new_location
from exactstream.storage.remote.listing_probe import write_listing_probe
from exactstream.threads import map_requests

# A killed run leaves the hint up to two records behind: a commit and an expiry. The last read
# keeps a single deleted record from looking like the end of the log.
_PROBED_RECORD_COUNT = 4


def run_requests(store: Store, *requests: Callable[[], Any]) -> list[Any]:
    """Run `requests` in order on a file system, and concurrently on an object store."""
    return map_requests(operator.call, requests, is_concurrent=store.has_high_latency)


def append_record(store: Store, record: LogRecord) -> bool:
    """Return whether `record` is in the log. False means that another has its number."""
    return store.create_object(get_record_name(record.number), encode_object(record))


def write_hint(store: Store, record: LogRecord) -> None:
    store.write_object(names.HINT_NAME, encode_object(record.number))


def find_record(store: Store, number: int) -> LogRecord | None:
    name = get_record_name(number)
    try:
        record = read_object(store, name, cast(type[LogRecord], LogRecord))
    except FileNotFoundError:
        return None
    if record.number != number:
        raise DamagedCheckpointError(f"{store.location}/{name} holds record {record.number}")
    return record


def read_record(store: Store, number: int) -> LogRecord:
    if (record := find_record(store, number)) is None:
        raise DamagedCheckpointError(
            f"the commit log record {store.location}/{get_record_name(number)} is missing"
        )
    return record


def read_last_record(store: Store) -> LogRecord | None:
    """Return a record that was the last at some time during the call; None for a new location.

    Raises:
        DamagedCheckpointError: Other objects show that the end of the log is missing.
    """
    if hint := _read_hint(store):
        return _probe_last_record(store, hint) or _list_last_record(store, hint)
    # The log is read last, so that it covers whatever a live run writes meanwhile.
    object_names = _list_dependent_objects(store)
    last = _list_last_record(store, 0)
    if last is None:
        check_new_location(store)
    last_number = last.number if last else 0
    later_names = [name for name in object_names if _requires_later_record(name, last_number)]
    if later_names and not _read_hint(store):
        copy_remedy = (
            f". If this is a copy of a job that was running, delete {later_names[-20:]} to resume "
            "from the last copied record"
        )
        raise DamagedCheckpointError(
            f"{store.location} has {later_names[-1]}, but neither a valid {names.HINT_NAME} nor "
            f"the commit log record {get_record_name(last_number + 1)}: it was copied or deleted "
            "in part. Restore the missing objects, or use an empty location for a new job"
            + (copy_remedy if last else "")
        )
    return last


def read_log_end(store: Store, known: LogRecord | None) -> LogRecord | None:
    """Like `read_last_record`, but with one request if `known` is the last record."""
    if known is None:
        return read_last_record(store)
    if find_record(store, known.number + 1) is None:
        return known
    return _probe_last_record(store, known.number + 1) or read_last_record(store)


def poll_last_record(store: Store) -> LogRecord | None:
    """Like `read_last_record` with a few requests, but a damaged log can look shorter."""
    return _search_last_record(store, _read_hint(store) or 0)


def confirm_new_location(store: Store) -> None:
    """Repeat `read_last_record` before the first record, if an error page can pass its checks."""
    with write_listing_probe(store) as has_probe:
        if has_probe:
            read_last_record(store)


def read_records(store: Store, numbers: Sequence[int] | None = None) -> list[LogRecord]:
    """Read the records with `numbers`. The default is the whole log, which can be long."""
    if numbers is None:
        last = read_last_record(store)
        numbers = range(1, last.number + 1 if last else 1)
    return map_requests(partial(read_record, store), numbers, is_concurrent=store.has_high_latency)


def iterate_takeovers(
    store: Store, last: LogRecord | None, stop_number: int
) -> Iterator[LogRecord]:
    """Yield the records after `stop_number`, newest first, with a few reads for each run.

    The records between a run's start and its last commit are omitted. None of them is a start or a
    rollback, which would have fenced that run.
    """
    record = last
    while record and record.number > stop_number:
        yield record
        entry = record.latest if isinstance(record, CommitRecord) else None
        number = entry.run_number if entry else record.number - 1
        record = read_record(store, number) if number > stop_number else None


def _read_hint(store: Store) -> int | None:
    try:
        return read_object(store, names.HINT_NAME, int)
    except (FileNotFoundError, DamagedCheckpointError):
        return None


def _probe_last_record(store: Store, hint: int) -> LogRecord | None:
    """Find the last record in one round of requests. Return None if it is too far from `hint`."""

    def probe_record(number: int) -> LogRecord | None:
        if (record := find_record(store, number)) is None and number == hint:
            raise DamagedCheckpointError(
                f"the commit log record {store.location}/{get_record_name(number)} is missing, "
                f"although {names.HINT_NAME} names it. Restore it. If this is a copy of a job that "
                f"was running, delete {names.HINT_NAME} to resume from the last copied record"
            )
        return record

    numbers = range(hint, hint + _PROBED_RECORD_COUNT + 1)
    records = map_requests(probe_record, numbers, is_concurrent=store.has_high_latency)
    for previous, record in pairwise(records):
        if previous and record:
            _check_continuity(store, previous, record)
    return None if any(records[-2:]) else next(filter(None, reversed(records)))


def _check_continuity(store: Store, previous: LogRecord, record: LogRecord) -> None:
    """A copy over a longer log brings its hint, which is at the end of the copied records."""
    writer_id = (
        record.previous_writer_id if isinstance(record, TakeoverRecord) else record.writer_id
    )
    if writer_id not in (None, previous.writer_id):
        raise DamagedCheckpointError(
            f"{store.location}/{get_record_name(record.number)} does not continue "
            f"{get_record_name(previous.number)}: a copy with another history was written over "
            "this location. Restore that copy into an empty location"
        )


def _list_last_record(store: Store, min_number: int) -> LogRecord | None:
    listed = (info.name.rpartition("/")[2] for info in store.list_objects(names.LOG_DIRECTORY))
    number = max([min_number, *(int(name) for name in listed if name.isdecimal())])
    # A listing can be stale, and a run can append several records during each request.
    return _search_last_record(store, number)


def _search_last_record(store: Store, number: int) -> LogRecord | None:
    """Find a record whose successor was absent during this call, in logarithmic time."""
    last, stride = read_record(store, number) if number else None, 1
    while following := find_record(store, number + stride):
        last, number, stride = following, number + stride, 2 * stride
    while stride := stride // 2:
        if following := find_record(store, number + stride):
            last, number = following, number + stride
    return last


def _list_dependent_objects(store: Store) -> list[str]:
    """List the objects that a run writes only after its start record."""
    directories = [
        names.FILE_TABLE_DIRECTORY,
        names.SETTINGS_DIRECTORY,
        *names.RUN_DIRECTORIES,
        names.SKIP_DIRECTORY,
        names.SKIPPED_ROW_DIRECTORY,
        names.ROW_CACHE_DIRECTORY,
        names.REDACTED_PREFIX + names.BAD_ROW_DIRECTORY,
        names.BAD_ROW_DIRECTORY,
        names.MANIFEST_DIRECTORY,
    ]
    listings = map_requests(store.list_objects, directories, is_concurrent=store.has_high_latency)
    return [info.name for infos in listings for info in infos if names.is_own_name(info.name)]


def _requires_later_record(name: str, last_number: int) -> bool:
    """Return whether the object shows that a log without a hint should not end at `last_number`."""
    if name.partition("/")[0] in names.RUN_DIRECTORIES:
        return int(name.rpartition("/")[2]) > last_number
    if name.startswith(f"{names.ROW_CACHE_DIRECTORY}/"):
        return last_number == 0
    # A run writes the hint before any object of a checkpoint, even of an uncommitted one.
    return (names.parse_record_number(name) or 0) >= last_number


def require_last_record(store: Store) -> LogRecord:
    """Like `read_last_record`, but raise `ConfigurationError` if the log is empty."""
    if (last := read_last_record(store)) is None:
        raise ConfigurationError(
            f"{store.location} has no commit log: no run has used it as checkpoint_location"
        )
    return last
