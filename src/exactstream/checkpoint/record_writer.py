"""Appends a started run's commit and expiry records, and detects that it has lost its location."""

import time
from functools import partial

from exactstream.checkpoint.fence import find_fence_request
from exactstream.checkpoint.log import (
    append_record,
    find_record,
    read_record,
    run_requests,
    write_hint,
)
from exactstream.checkpoint.names import FENCE_REQUEST_DIRECTORY, get_record_name
from exactstream.checkpoint.records import (
    CheckpointEntry,
    CommitRecord,
    ExpiryRecord,
    FenceRecord,
    LogRecord,
    RollbackRecord,
)
from exactstream.checkpoint.retained import RetainedCheckpoints, read_retained
from exactstream.checkpoint.retention import list_unused_manifests, select_expired
from exactstream.checkpoint.step_log.lineages import LogRetention
from exactstream.errors import CheckpointLocationLostError, RunSupersededError
from exactstream.storage import Store


def create_superseded_error(store: Store, record: LogRecord) -> RunSupersededError:
    cause = "a rollback" if isinstance(record, RollbackRecord) else "a newer run"
    if isinstance(record, FenceRecord):
        cause = "a newer run or a rollback"
    return RunSupersededError(
        f"this run was superseded by {cause} (record {record.number} of {store.location})"
    )


def create_location_error(store: Store, record_number: int) -> CheckpointLocationLostError:
    return CheckpointLocationLostError(
        f"{store.location} no longer has this run's commit log record "
        f"{get_record_name(record_number)}: it was unmounted, deleted or replaced. "
        "Restore the location, then restart the job"
    )


class RecordWriter:
    """Continues the log after `last`, with the `writer_id` of that record.

    Attributes:
        may_have_unused_manifests: True after an earlier run, or any failure in this one.
    """

    def __init__(self, store: Store, last: LogRecord) -> None:
        self.last = last
        self.may_have_unused_manifests = True
        self._store = store
        # A record whose append raised. It may exist, so it precedes any further record.
        self._unresolved: LogRecord | None = None
        self._retained: RetainedCheckpoints | None = None
        self._log_retention = LogRetention(store)
        self._hint_number = 0  # The last that this run has written.
        self._location_error: CheckpointLocationLostError | None = None
        self._fence_request_error: RunSupersededError | None = None

    @property
    def has_written_hint(self) -> bool:
        return self._hint_number > 0

    def append_commit(self, entries: list[CheckpointEntry]) -> None:
        last = self.last
        self.append_record(
            CommitRecord(
                last.number + 1,
                last.writer_id,
                time.time(),
                entries[-1],
                last.snapshot_number,
                last.exclusions,
                earlier=entries[:-1],
            )
        )

    def append_record(self, record: LogRecord) -> None:
        self._unresolved = record
        self.resolve_append()

    def resolve_append(self) -> None:
        """Repeat an append that has raised."""
        if (record := self._unresolved) is None:
            return
        # The check follows the append, so that it also detects an unmount just before the append.
        try:
            run_requests(self._store, partial(self._create_record, record), self.check_location)
        except CheckpointLocationLostError:
            # In a restored location, it would end the job that later reaches its number.
            stored = find_record(self._store, record.number)
            if stored and stored.writer_id == record.writer_id:
                self._store.delete_objects([get_record_name(record.number)])
            raise
        self.last, self._unresolved = record, None
        if self._retained:
            self._retained.apply_record(record)

    def maintain_location(self, retained_count: int | None) -> None:
        """Update the log's hint and delete the checkpoints beyond the retention."""
        if self._unresolved or self._location_error or self._fence_request_error:
            return
        if retained_count is not None and isinstance(self.last, CommitRecord):
            self._apply_retention(self.last, retained_count)
        else:
            self.write_hint()

    def write_hint(self) -> None:
        if self.last.number != self._hint_number:
            write_hint(self._store, self.last)
            self._hint_number = self.last.number

    def check_fence(self) -> None:
        """Raise if another writer has appended a record, or if the location is lost."""
        self.resolve_append()
        run_requests(self._store, self.check_location, self._check_next_record)

    def check_fence_request(self) -> None:
        """Raise if another writer waits for a pause in this run's commits to append its fence."""
        if not self._fence_request_error and (
            request := find_fence_request(self._store, self.last.writer_id)
        ):
            retained = self._retained  # None until retention may delete a checkpoint.
            if not (retained and request.target_id) or request.target_id in retained.retained:
                cause = "a rollback" if request.target_id else "a newer run"
                self._fence_request_error = RunSupersededError(
                    f"this run was superseded by {cause} "
                    f"(a request under {self._store.location}/{FENCE_REQUEST_DIRECTORY})"
                )
        if self._fence_request_error:
            raise self._fence_request_error

    def check_location(self) -> None:
        """Raise unless the location still has the record `last`.

        Stores create missing directories, so writes also succeed after an unmount or a deletion.
        """
        if not self._location_error:
            stored = find_record(self._store, self.last.number)
            if stored is None or stored.writer_id != self.last.writer_id:
                self._location_error = create_location_error(self._store, self.last.number)
        if self._location_error:
            raise self._location_error

    def _check_next_record(self) -> None:
        if record := find_record(self._store, self.last.number + 1):
            raise create_superseded_error(self._store, record)

    def _create_record(self, record: LogRecord) -> None:
        if not append_record(self._store, record):
            raise create_superseded_error(self._store, read_record(self._store, record.number))

    def _apply_retention(self, commit: CommitRecord, retained_count: int) -> None:
        store = self._store
        if self._retained is None:
            self._retained = read_retained(store, commit)
        needs_listing, self.may_have_unused_manifests = self.may_have_unused_manifests, True
        if expired := select_expired(self._retained.list_retained(), retained_count):
            ids = dict.fromkeys(entry.checkpoint_id for entry in expired)
            numbers = {key: n for key, n in self._retained.record_numbers.items() if key not in ids}
            self.append_record(
                ExpiryRecord(
                    commit.number + 1,
                    commit.writer_id,
                    time.time(),
                    commit.latest,
                    snapshot_number=commit.number + 1,
                    exclusions=commit.exclusions,
                    expired_ids=list(ids),
                    retained_numbers=list(numbers.values()),
                    retained_ids=list(numbers),
                )
            )
        names = {entry.manifest.name for entry in expired}
        if needs_listing:
            retained = self._retained.list_retained()
            names.update(list_unused_manifests(store, retained, commit.number))
        run_requests(store, self.write_hint, partial(store.delete_objects, sorted(names)))
        self.may_have_unused_manifests = False
        if expired:
            self._log_retention.delete_segments(self._retained.list_retained(), self.last.number)
