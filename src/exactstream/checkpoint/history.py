"""Queries over all the checkpoints of a location, and rollback."""

import secrets
import time
from collections.abc import Iterable, Iterator
from contextlib import closing

from exactstream.checkpoint.bad_rows import iterate_segments
from exactstream.checkpoint.fence import fence_run
from exactstream.checkpoint.log import (
    append_record,
    iterate_takeovers,
    read_last_record,
    read_record,
    read_records,
    write_hint,
)
from exactstream.checkpoint.manifest import Manifest, read_manifest
from exactstream.checkpoint.names import parse_record_number
from exactstream.checkpoint.records import (
    Checkpoint,
    CheckpointEntry,
    ExpiryRecord,
    LogRecord,
    RollbackRecord,
)
from exactstream.checkpoint.retained import RetainedCheckpoints as RetainedCheckpoints
from exactstream.checkpoint.retained import read_retained as read_retained
from exactstream.checkpoint.skips.definition import add_skipped_steps
from exactstream.errors import CheckpointError, ConfigurationError, DamagedCheckpointError
from exactstream.order.state import BadRow
from exactstream.storage import Location, StorageOptions, Store, open_store


class CheckpointHistory(RetainedCheckpoints):
    """Every checkpoint of a whole commit log, including the expired ones."""

    def __init__(self, records: Iterable[LogRecord]) -> None:
        self.entries: dict[str, CheckpointEntry] = {}  # In commit order.
        self.expired_ids: set[str] = set()
        super().__init__(records)

    def apply_record(self, record: LogRecord) -> None:
        super().apply_record(record)
        self.entries.update((entry.checkpoint_id, entry) for entry in record.list_entries())
        if isinstance(record, ExpiryRecord):
            self.expired_ids.update(record.expired_ids)

    def list_lineage(self, entry: CheckpointEntry | None = None) -> list[CheckpointEntry]:
        """Return `entry`, or else the latest checkpoint, and its ancestors, oldest first."""
        lineage = []
        entry = entry or (self.last_record.latest if self.last_record else None)
        while entry:
            lineage.append(entry)
            entry = self.entries[entry.parent_id] if entry.parent_id else None
        return lineage[::-1]


def read_entry(store: Store, last: LogRecord | None, checkpoint_id: str) -> CheckpointEntry:
    """Return a checkpoint as of `last`. Raise `CheckpointError` if it is unknown or expired."""
    if not isinstance(checkpoint_id, str):
        raise ConfigurationError(f"checkpoint_id must be a string, got {type(checkpoint_id)}")
    if last and (entry := last.find_entry(checkpoint_id)):
        return entry
    commit_number = _find_commit_number(store, last, checkpoint_id)
    if last and commit_number and last.snapshot_number < commit_number:  # It has not expired.
        # Later commits, of which a busy run has many, do not change its entry.
        takeovers = iterate_takeovers(store, last, commit_number)
        record = next((r for r in takeovers if r.find_entry(checkpoint_id)), None)
        if entry := (record or read_record(store, commit_number)).find_entry(checkpoint_id):
            return entry
    if entry := read_retained(store, last, commit_number or 1).retained.get(checkpoint_id):
        return entry
    if commit_number or any(r.find_entry(checkpoint_id) for r in read_records(store)):
        raise CheckpointError(
            f"checkpoint {checkpoint_id!r} in {store.location} was deleted because of "
            "retained_checkpoint_count"
        )
    raise CheckpointError(f"{store.location} has no saved checkpoint {checkpoint_id!r}")


def read_parent(store: Store, last: LogRecord, entry: CheckpointEntry) -> CheckpointEntry | None:
    """Return the parent of `entry`, even if it has expired."""
    if entry.parent_id is None:
        return None
    number = (parse_record_number(entry.parent_id) or 0) + 1
    if number <= last.number and (parent := read_record(store, number).find_entry(entry.parent_id)):
        return parent
    return CheckpointHistory(read_records(store)).entries[entry.parent_id]


def _find_commit_number(store: Store, last: LogRecord | None, checkpoint_id: str) -> int | None:
    """Return the commit record's number, if the ID is of format 2 and of this location."""
    number = (parse_record_number(checkpoint_id) or 0) + 1
    if last and number <= last.number and read_record(store, number).find_entry(checkpoint_id):
        return number
    return None


def read_checkpoint(
    store: Store, last: LogRecord | None, checkpoint_id: str
) -> tuple[CheckpointEntry, Manifest]:
    """Return a checkpoint with its manifest, or raise if no run could resume it."""
    entry = read_entry(store, last, checkpoint_id)
    try:
        return entry, read_manifest(store, entry)
    except DamagedCheckpointError:
        # A live run may have expired the checkpoint since `last` was read.
        read_entry(store, read_last_record(store), checkpoint_id)
        raise


def append_rollback(
    store: Store, checkpoint_id: str, skip_steps: range | None, run_number: int | None = None
) -> CheckpointEntry:
    if run_number is not None and not skip_steps:
        raise ConfigurationError(f"run_number={run_number!r} needs skip_steps with a step")
    if (last := read_last_record(store)) is None:
        raise CheckpointError(f"{store.location} has no saved checkpoint {checkpoint_id!r}")
    writer_id = secrets.token_hex(16)
    while True:
        entry, manifest = read_checkpoint(store, last, checkpoint_id)
        skip_run_number = None
        if skip_steps is not None:
            entry, skip_run_number = add_skipped_steps(
                store, last, entry, manifest, skip_steps, run_number
            )
        record = RollbackRecord(
            last.number + 1,
            writer_id,
            time.time(),
            entry,
            last.snapshot_number,
            last.exclusions,
            last.writer_id,
            skip_run_number=skip_run_number,
            selected_run_number=run_number,
        )
        if append_record(store, record):
            write_hint(store, record)
            return entry
        last = fence_run(store, read_record(store, record.number), writer_id, checkpoint_id)


def list_checkpoints(
    checkpoint_location: Location, *, storage_options: StorageOptions | None = None
) -> list[Checkpoint]:
    """Return the saved checkpoints in commit order. An unused location has none.

    Args:
        checkpoint_location: As passed to `Loader`. It is only read.
        storage_options: Retry and connection settings.

    Raises:
        DamagedCheckpointError: A log record that the list depends on is missing or altered.
    """
    with closing(open_store(checkpoint_location, storage_options)) as store:
        entries = read_retained(store, read_last_record(store)).list_retained()
    return [entry.to_checkpoint() for entry in entries]


def roll_back_to_checkpoint(
    checkpoint_location: Location,
    checkpoint_id: str,
    *,
    skip_steps: range | None = None,
    run_number: int | None = None,
    storage_options: StorageOptions | None = None,
) -> Checkpoint:
    """Make a saved checkpoint the latest. A live run is superseded.

    Args:
        checkpoint_location: As passed to `Loader`.
        checkpoint_id: As `list_checkpoints` returns it.
        skip_steps: Later runs deliver neither these steps nor, in that epoch, the rows that they
            had, whatever settings change. With unchanged settings, all other steps keep their rows.
            The next run takes the rows from the step log, or else reads up to these steps. The
            skips belong to this checkpoint and its descendants. An empty range cancels those ahead
            of it, unless it was saved after a change that moved their rows. A warning names those.
        run_number: The `Loader.run_number` of the run whose rows `skip_steps` means. The default
            is the last run that reached those steps.
        storage_options: Retry and connection settings.

    Raises:
        CheckpointError: The checkpoint is unknown, expired or damaged.
        ConfigurationError: `skip_steps` starts before the checkpoint, or `run_number` is needed
            because runs with different rows may each have been the last to reach those steps.

    Example:
        checkpoint = next(c for c in list_checkpoints("run") if c.step == 500)
        roll_back_to_checkpoint("run", checkpoint.checkpoint_id, skip_steps=range(510, 520))
    """
    with closing(open_store(checkpoint_location, storage_options)) as store:
        return append_rollback(store, checkpoint_id, skip_steps, run_number).to_checkpoint()


def iterate_bad_rows(
    checkpoint_location: Location, *, storage_options: StorageOptions | None = None
) -> Iterator[BadRow]:
    """Yield each bad row consumed up to the latest checkpoint, once per epoch.

    Args:
        checkpoint_location: As passed to `Loader`. It is only read.
        storage_options: Retry and connection settings.

    Raises:
        DamagedCheckpointError: A log record or bad-row segment is missing or altered.

    Example:
        Counter((row.path, row.error_type) for row in iterate_bad_rows("run"))
    """
    with closing(open_store(checkpoint_location, storage_options)) as store:
        yield from iterate_segments(store, CheckpointHistory(read_records(store)).list_lineage())
