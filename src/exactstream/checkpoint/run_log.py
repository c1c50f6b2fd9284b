"""One run's use of the commit log: resume, start, commit and retention."""

import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from exactstream.checkpoint.bad_rows import BadRowChunk
from exactstream.checkpoint.encoding import encode_object, write_referenced_object
from exactstream.checkpoint.history import History
from exactstream.checkpoint.log import (
    append_record,
    find_record,
    get_record_name,
    read_last_record,
    read_record,
    read_records,
    write_hint,
)
from exactstream.checkpoint.manifest import (
    MANIFEST_DIRECTORY,
    Manifest,
    SettingsChange,
    check_state,
    get_manifest_name,
    read_manifest,
)
from exactstream.checkpoint.records import (
    STATE_DICT_METADATA,
    CheckpointEntry,
    CommitRecord,
    ExpiryRecord,
    LogRecord,
    RollbackRecord,
    StartRecord,
)
from exactstream.checkpoint.rollback_guard import check_rollback_holds
from exactstream.errors import (
    CheckpointOutcomeUnknownError,
    ConfigurationError,
    DamagedCheckpointError,
    RunSupersededError,
)
from exactstream.order.resume import create_initial_state, create_resumed_state
from exactstream.order.state import ORDER_VERSION, JobSettings, JobState, get_job_epoch
from exactstream.storage import Store, check_conditional_create

NO_CHECKPOINT = ""  # As `requested_checkpoint_id`: start from step 0.


class FileTable(NamedTuple):
    """Access to a source's file list, which is stored once so that a changed file can be named."""

    encode: Callable[[], bytes]
    describe_difference: Callable[[bytes], str]


@dataclass(frozen=True)
class RunDescription:
    settings: JobSettings
    world_size: int
    writer_id: str
    launch_time: float
    requested_checkpoint_id: str | None = None  # None selects the latest.
    retained_checkpoint_count: int | None = None
    file_tables: Mapping[str, FileTable] = field(default_factory=dict)


class ResumePoint(NamedTuple):
    entry: CheckpointEntry | None
    state: JobState


class RunLog:
    """All methods block on storage, and must be called one at a time."""

    def __init__(self, store: Store, run: RunDescription) -> None:
        self.store = store
        self.run_number = 0
        self._run = run
        self._last: LogRecord | None = None
        # A record whose append raised. It may exist, so it precedes any further record.
        self._unresolved: LogRecord | None = None
        self._changes: list[SettingsChange] = []
        self._uncommitted_chunks: list[BadRowChunk] = []
        self._attempt_count = 0
        self._history: History | None = None

    def read_resume_point(self) -> ResumePoint:
        """Return where the run would start now. Raise if its settings contradict the checkpoint."""
        self._last = read_last_record(self.store)
        return self._load_resume_point(is_starting=False)

    def start_run(self, point: ResumePoint) -> ResumePoint:
        """Fence all earlier runs. Return `point`, or a newer one if the log has grown since."""
        while True:
            if self._run.requested_checkpoint_id is not None:
                check_rollback_holds(self.store, self._last, point.entry)
            record = StartRecord(
                self._next_number, self._run.writer_id, self._run.launch_time, point.entry
            )
            if append_record(self.store, record):
                break
            self._pass_record(read_record(self.store, record.number), is_starting=True)
            point = self._load_resume_point(is_starting=True)
        check_conditional_create(self.store, get_record_name(record.number), encode_object(record))
        self._last, self.run_number = record, record.number
        return point

    def write_file_tables(self) -> None:
        for source in self._run.settings.sources:
            if table := self._run.file_tables.get(source.name):
                name = _get_file_table_name(source.fingerprint)
                try:
                    self.store.get_object_size(name)
                except FileNotFoundError:
                    self.store.write_object(name, table.encode())

    def commit_checkpoint(
        self, state: JobState, metadata_json: str, chunks: list[BadRowChunk]
    ) -> CheckpointEntry:
        """Save a checkpoint. If this fails, `chunks` become part of the next one."""
        self._uncommitted_chunks += chunks
        self._resolve_append()
        check_state(state)
        entry = self._write_checkpoint_objects(state, metadata_json)
        self._uncommitted_chunks = []
        try:
            self._append_record(
                CommitRecord(self._next_number, self._run.writer_id, time.time(), entry)
            )
        except RunSupersededError:
            raise
        except Exception as error:  # Whatever failed, the append is retried and may succeed.
            raise CheckpointOutcomeUnknownError(
                f"the checkpoint at step {state.step} may or may not be saved: {error}"
            ) from error
        return entry

    def maintain_location(self) -> None:
        """Update the log's hint and delete the checkpoints beyond the retention."""
        if self._last is None or self._unresolved:
            return
        write_hint(self.store, self._last)
        retained_count = self._run.retained_checkpoint_count
        if retained_count is None or not isinstance(self._last, CommitRecord):
            return
        if self._history is None:
            self._history = History(read_records(self.store)[: self._last.number])
        if expired := _select_expired_ids(self._history.list_retained(), retained_count):
            writer_id, latest = self._run.writer_id, self._last.latest
            self._append_record(
                ExpiryRecord(self._next_number, writer_id, time.time(), latest, expired)
            )
            write_hint(self.store, self._last)
        # A crash or a storage error may have interrupted the deletion of any earlier expiry.
        stored_names = {info.name for info in self.store.list_objects(MANIFEST_DIRECTORY)}
        expired_names = map(get_manifest_name, self._history.expired_ids)
        self.store.delete_objects(sorted(stored_names.intersection(expired_names)))

    def check_fence(self) -> None:
        """Raise `RunSupersededError` if another writer has appended a record."""
        self._resolve_append()
        if record := find_record(self.store, self._next_number):
            raise self._create_superseded_error(record)

    @property
    def _next_number(self) -> int:
        return self._last.number + 1 if self._last else 1

    def _append_record(self, record: LogRecord) -> None:
        self._unresolved = record
        self._resolve_append()

    def _resolve_append(self) -> None:
        if (record := self._unresolved) is None:
            return
        if not append_record(self.store, record):
            raise self._create_superseded_error(read_record(self.store, record.number))
        self._last, self._unresolved = record, None
        if self._history:
            self._history.apply_record(record)

    def _create_superseded_error(self, record: LogRecord) -> RunSupersededError:
        cause = "a rollback" if isinstance(record, RollbackRecord) else "a newer run"
        return RunSupersededError(
            f"this run was superseded by {cause} (record {record.number} of {self.store.location})"
        )

    def _pass_record(self, record: LogRecord, *, is_starting: bool) -> None:
        # Clocks only choose which of two simultaneous launches survives; either choice is safe.
        if is_starting and isinstance(record, StartRecord) and record.time > self._run.launch_time:
            raise self._create_superseded_error(record)
        self._last = record

    def _load_resume_point(self, *, is_starting: bool) -> ResumePoint:
        while (entry := self._select_entry()) is not None:
            try:
                manifest = read_manifest(self.store, entry)
            except DamagedCheckpointError:
                # A live run may have expired the checkpoint since its record was read.
                if (record := find_record(self.store, self._next_number)) is None:
                    raise
                self._pass_record(record, is_starting=is_starting)
            else:
                return ResumePoint(entry, self._resume_manifest(manifest))
        self._changes = [SettingsChange(0, self._run.settings)]
        return ResumePoint(None, create_initial_state(self._run.settings))

    def _select_entry(self) -> CheckpointEntry | None:
        requested_id = self._run.requested_checkpoint_id
        if requested_id is None:
            return self._last.latest if self._last else None
        if requested_id == NO_CHECKPOINT:
            return None
        return History(read_records(self.store)).get_entry(requested_id, self.store.location)

    def _resume_manifest(self, manifest: Manifest) -> JobState:
        settings, saved = self._run.settings, manifest.settings_changes[-1].settings
        self._check_files(manifest.state)
        self._changes = manifest.settings_changes
        if settings != saved:
            self._changes = [*self._changes, SettingsChange(manifest.state.step, settings)]
        return create_resumed_state(settings, saved, manifest.state)

    def _check_files(self, state: JobState) -> None:
        """Name the changed file. Without a stored file table, only the fingerprints are named."""
        saved = {s.settings.name: s.settings.fingerprint for s in state.phase.sources}
        for source in self._run.settings.sources:
            fingerprint = saved.get(source.name, source.fingerprint)
            table = self._run.file_tables.get(source.name)
            if table and fingerprint != source.fingerprint:
                try:
                    stored = self.store.read_object(_get_file_table_name(fingerprint))
                except FileNotFoundError:
                    continue
                raise ConfigurationError(
                    f"source {source.name!r}: corpus fingerprint mismatch: checkpoint has "
                    f"{fingerprint!r}, loader has {source.fingerprint!r}: "
                    f"{table.describe_difference(stored)}"
                )

    def _write_checkpoint_objects(self, state: JobState, metadata_json: str) -> CheckpointEntry:
        # No other run or attempt uses these names, so a delayed write cannot replace an object.
        self._attempt_count += 1
        run, chunks, segment = self._run, self._uncommitted_chunks, None
        suffix = f"{self.run_number}-{self._attempt_count}-{run.writer_id[:6]}"
        checkpoint_id = f"{state.step:08d}-{suffix}"
        if chunks:
            segment = write_referenced_object(self.store, f"bad-rows/{checkpoint_id}", chunks)
        manifest = Manifest(ORDER_VERSION, run.world_size, self._changes, state)
        reference = write_referenced_object(self.store, get_manifest_name(checkpoint_id), manifest)
        parent = self._last.latest if self._last else None
        new_bad_row_count = sum(chunk.row_count for chunk in chunks)
        return CheckpointEntry(
            checkpoint_id=checkpoint_id,
            step=state.step,
            epoch=get_job_epoch(run.settings, state.phase),
            metadata_json=metadata_json,
            parent_id=parent.checkpoint_id if parent else None,
            commit_time=time.time(),
            bad_row_count=new_bad_row_count + (parent.bad_row_count if parent else 0),
            skipped_steps=parent.skipped_steps if parent else (),
            run_number=self.run_number,
            world_size=run.world_size,
            global_batch_size=run.settings.global_batch_size,
            manifest=reference,
            bad_row_segment=segment,
        )


def _select_expired_ids(entries: list[CheckpointEntry], retained_count: int) -> list[str]:
    """`state_dict` commits before the model is written, so a restart may need the parent."""
    latest = entries[-1].to_checkpoint()
    required_id = latest.parent_id if latest.metadata == STATE_DICT_METADATA else None
    return [e.checkpoint_id for e in entries[:-retained_count] if e.checkpoint_id != required_id]


def _get_file_table_name(fingerprint: str) -> str:
    return f"corpora/{fingerprint}"
