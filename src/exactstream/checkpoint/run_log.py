"""One run's use of the commit log: resume, start, commit and retention."""

import operator
import time
from collections.abc import Callable, Container, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from exactstream.checkpoint.bad_row_check import (
    SegmentSummary,
    check_last_segment,
    check_segment_names,
)
from exactstream.checkpoint.bad_rows import BadRowChunk
from exactstream.checkpoint.corpora import (
    CorpusFiles,
    JobExclusions,
    check_corpora,
    pin_sources,
    write_file_tables,
)
from exactstream.checkpoint.encoding import ObjectReference, PendingObjects, encode_object
from exactstream.checkpoint.exclusions import extend_exclusions, read_exclusions, write_exclusions
from exactstream.checkpoint.fence import fence_run, find_fence_request
from exactstream.checkpoint.history import RetainedCheckpoints, read_entry, read_retained
from exactstream.checkpoint.log import (
    append_record,
    confirm_new_location,
    find_record,
    iterate_takeovers,
    read_last_record,
    read_record,
    write_hint,
)
from exactstream.checkpoint.manifest import (
    Manifest,
    SettingsChange,
    add_manifest,
    create_settings_change,
    read_manifest,
)
from exactstream.checkpoint.names import (
    BAD_ROW_DIRECTORY,
    FENCE_REQUEST_DIRECTORY,
    create_checkpoint_id,
    get_record_name,
)
from exactstream.checkpoint.records import (
    CheckpointEntry,
    CommitRecord,
    ExpiryRecord,
    FenceRecord,
    LogRecord,
    RollbackRecord,
    StartRecord,
    create_missing_state_error,
    is_state_dict_metadata,
)
from exactstream.checkpoint.redaction import delete_row_caches
from exactstream.checkpoint.resumption import ResumePoint, Resumption
from exactstream.checkpoint.retention import list_unused_manifests, select_expired
from exactstream.checkpoint.rollback_guard import check_rollback_holds
from exactstream.checkpoint.row_id_check import RowIdCheck
from exactstream.checkpoint.skip_definition import upgrade_skips
from exactstream.checkpoint.skip_replay import ReplayResult
from exactstream.checkpoint.skips import SkipStore
from exactstream.checkpoint.takedowns import (
    UnwrittenObjects,
    check_takedowns,
    write_takedown_objects,
)
from exactstream.errors import (
    CheckpointLocationLostError,
    CheckpointOutcomeUnknownError,
    DamagedCheckpointError,
    RunSupersededError,
)
from exactstream.order.batch_sizes import find_next_schedule_step
from exactstream.order.invariants import check_state
from exactstream.order.resume import create_initial_state
from exactstream.order.state import JobSettings, JobState, get_job_epoch
from exactstream.storage import Store, check_conditional_create
from exactstream.threads import map_requests

__all__ = ["NO_CHECKPOINT", "ResumePoint", "RunLog", "RunLogSettings"]

NO_CHECKPOINT = ""  # As `requested_checkpoint_id`: start from step 0.
# How many checkpoints a live run may expire under a launch's reads before that launch ends it.
_MAX_EXPIRED_READ_COUNT = 3


@dataclass(frozen=True)
class RunLogSettings:
    """The arguments of `RunLog`: which checkpoint to resume, and what to store in new records."""

    settings: JobSettings
    world_size: int
    writer_id: str
    launch_time: float
    requested_checkpoint_id: str | None = None  # None selects the latest.
    retained_checkpoint_count: int | None = None
    corpora: Mapping[str, CorpusFiles] = field(default_factory=dict)
    supersede: bool = False  # Whether `read_resume_point` may end a live run.
    check_volume: Callable[[], None] | None = None  # Raises if a location only seems new.
    record_volume: Callable[[], None] | None = None  # Stores the evidence for `check_volume`.


class RunLog:
    """Appends one run's records to the commit log. Only the coordinator uses it.

    All methods block on storage, and must be called one at a time.
    """

    def __init__(self, store: Store, run: RunLogSettings) -> None:
        self.store = store
        self.run_number = 0
        self._run = run
        self._last: LogRecord | None = None
        # A record whose append raised. It may exist, so it precedes any further record.
        self._unresolved: LogRecord | None = None
        self._changes: list[SettingsChange] = []
        self._exclusions: JobExclusions = {}
        self._has_exclusions_for_replaced_build = False  # New ones, which no record has yet.
        self._resumption: Resumption | None = None
        self._uncommitted_chunks: list[BadRowChunk] = []
        self._segment_summary = SegmentSummary()
        self._attempt_count = 0
        self._retained: RetainedCheckpoints | None = None
        self._hint_number = 0  # The last that this run has written.
        self._has_written_file_tables = False
        self._takedown_objects: UnwrittenObjects = {}
        self._may_have_unused_manifests = True  # After an earlier run, or any failure in this one.
        self._location_error: CheckpointLocationLostError | None = None
        self._fence_request_error: RunSupersededError | None = None
        self._predecessor: LogRecord | None = None
        self._first_unused_start: StartRecord | None = None  # Of the same loader's earlier runs.
        self._refused_log: RunLog | None = None  # The loader's first, while none has started.

    def set_predecessor(self, previous: "RunLog") -> None:
        """Start only directly after the records of `previous`, the same loader's earlier run.

        A superseded loader could otherwise take the location back by starting another run.
        """
        self._predecessor = previous._last if previous.run_number else previous._predecessor
        self._refused_log = None if self._predecessor else previous._refused_log or previous
        if isinstance(self._predecessor, StartRecord):
            self._first_unused_start = previous._first_unused_start or self._predecessor

    def read_resume_point(self) -> ResumePoint:
        """Return where the run would start now. Raise if its settings contradict the checkpoint."""
        self._last = read_last_record(self.store)
        if self._last is None and self._run.check_volume:
            self._run.check_volume()
        return self._load_resume_point(is_starting=False)

    def start_run(self, point: ResumePoint) -> ResumePoint:
        """Fence all earlier runs. Return `point`, or a newer one if the log has grown since."""
        if self._refused_log and self._last:  # A restart does not make the launch a newer one.
            self._refused_log._advance_to_record(self._last, is_starting=True)
        if self._last is None:
            confirm_new_location(self.store)
        is_point_recent = False  # `point` was read before the wait for the other workers.
        while True:
            if self._run.requested_checkpoint_id is not None:
                check_rollback_holds(self.store, self._last, point.entry)
            elif point.entry and self._has_exclusions_for_replaced_build:
                self._check_state_is_final(point.entry)
            if self._resumption:
                self._resumption.skip_store.write_objects()
            record = StartRecord(
                self._next_number,
                self._run.writer_id,
                self._run.launch_time,
                point.entry,
                self._snapshot_number,
                write_exclusions(self.store, self._last, self._exclusions),
                self._changes[-1].settings,
                previous_writer_id=self._last.writer_id if self._last else None,
            )
            if self._append_start_record(record):
                break
            other = read_record(self.store, record.number)
            self._check_predecessor(other)
            if is_point_recent:
                last = fence_run(self.store, other, self._run.writer_id)
            else:  # A launch that the latest checkpoint refuses must not end a live run.
                last, is_point_recent = read_last_record(self.store) or other, True
            self._advance_to_record(last, is_starting=True)
            point = self._load_resume_point(is_starting=True)
        self._last, self.run_number = record, record.number
        return point

    def _append_start_record(self, record: StartRecord) -> bool:
        """Also probe conditional create. Each request waits behind the workers' first reads."""
        probed = self._last or record  # GCS allows one write per second to a name.
        name, data = get_record_name(probed.number), encode_object(probed)
        append = partial(append_record, self.store, record)
        probe = partial(check_conditional_create, self.store, name, data)
        if self._last and self.store.has_high_latency:
            requests: list[Callable[[], object]] = [append, probe]
            return bool(map_requests(operator.call, requests, is_concurrent=True)[0])
        if is_appended := append():
            probe()
        return is_appended

    def finish_replay(self, result: ReplayResult) -> ResumePoint:
        """Return the point after a replay. A run with a start record stores the skipped rows."""
        assert self._resumption
        self._resumption.add_result(result)
        if self.run_number:
            self._resumption.skip_store.write_objects()
        return self._resumption.create_point()

    def write_file_tables(self) -> None:
        """Store the sources' file tables and takedowns. If this fails, each commit tries again."""
        if not self._has_written_file_tables:
            write_file_tables(self.store, self._run.settings, self._run.corpora)
            write_takedown_objects(self.store, self._takedown_objects)
            if self._run.record_volume:
                self._run.record_volume()
            self._has_written_file_tables = True

    def delete_row_caches(self) -> None:
        delete_row_caches(self.store)

    def commit_checkpoint(
        self, state: JobState, metadata_json: str, chunks: list[BadRowChunk]
    ) -> CheckpointEntry:
        """Save a checkpoint. If this fails, `chunks` become part of the next one."""
        self._uncommitted_chunks += chunks
        self._resolve_append()
        check_state(state)
        if not self._hint_number:  # Without it, a manifest indicates a partly copied location.
            self._write_hint()
        self.write_file_tables()
        entry = self._write_checkpoint_objects(state, metadata_json)
        self._uncommitted_chunks = []
        try:
            self._append_record(
                CommitRecord(
                    self._next_number,
                    self._run.writer_id,
                    time.time(),
                    entry,
                    self._snapshot_number,
                    self._exclusion_reference,
                )
            )
        except (RunSupersededError, CheckpointLocationLostError):
            raise
        except Exception as error:  # Whatever failed, the append is retried and may succeed.
            raise CheckpointOutcomeUnknownError(
                f"the checkpoint at step {state.step} may or may not be saved: {error}"
            ) from error
        # The hint reveals the loss of a confirmed record. `maintain_location` retries a failure.
        with suppress(Exception):
            self._write_hint()
        return entry

    def maintain_location(self) -> None:
        """Update the log's hint and delete the checkpoints beyond the retention."""
        if self._unresolved or self._location_error or self._fence_request_error:
            return
        retained_count = self._run.retained_checkpoint_count
        if retained_count is not None and isinstance(self._last, CommitRecord):
            self._apply_retention(self._last, retained_count)
        else:
            self._write_hint()

    def check_fence(self) -> None:
        """Raise if another writer has appended a record, or if the location is lost."""
        self._resolve_append()
        self._run_requests(self._check_location, self._check_next_record)

    def _check_next_record(self) -> None:
        if record := find_record(self.store, self._next_number):
            raise self._create_superseded_error(record)

    def _check_fence_request(self) -> None:
        """Raise if another writer waits for a pause in this run's commits to append its fence."""
        if not self._fence_request_error and (
            request := find_fence_request(self.store, self._run.writer_id)
        ):
            retained = self._retained  # None until retention may delete a checkpoint.
            if not (retained and request.target_id) or request.target_id in retained.retained:
                cause = "a rollback" if request.target_id else "a newer run"
                self._fence_request_error = RunSupersededError(
                    f"this run was superseded by {cause} "
                    f"(a request under {self.store.location}/{FENCE_REQUEST_DIRECTORY})"
                )
        if self._fence_request_error:
            raise self._fence_request_error

    @property
    def _next_number(self) -> int:
        return self._last.number + 1 if self._last else 1

    @property
    def _snapshot_number(self) -> int:
        return self._last.snapshot_number if self._last else 0

    @property
    def _exclusion_reference(self) -> ObjectReference | None:
        return self._last.exclusions if self._last else None

    def _write_hint(self) -> None:
        if self._last and self._last.number != self._hint_number:
            write_hint(self.store, self._last)
            self._hint_number = self._last.number

    def _apply_retention(self, commit: CommitRecord, retained_count: int) -> None:
        if self._retained is None:
            self._retained = read_retained(self.store, commit)
        needs_listing, self._may_have_unused_manifests = self._may_have_unused_manifests, True
        if expired := select_expired(self._retained.list_retained(), retained_count):
            ids = dict.fromkeys(entry.checkpoint_id for entry in expired)
            numbers = [n for key, n in self._retained.record_numbers.items() if key not in ids]
            self._append_record(
                ExpiryRecord(
                    self._next_number,
                    self._run.writer_id,
                    time.time(),
                    commit.latest,
                    snapshot_number=self._next_number,
                    exclusions=commit.exclusions,
                    expired_ids=list(ids),
                    retained_numbers=numbers,
                )
            )
        names = {entry.manifest.name for entry in expired}
        if needs_listing:
            retained = self._retained.list_retained()
            names.update(list_unused_manifests(self.store, retained, commit.number))
        self._run_requests(self._write_hint, partial(self.store.delete_objects, sorted(names)))
        self._may_have_unused_manifests = False

    def _append_record(self, record: LogRecord) -> None:
        self._unresolved = record
        self._resolve_append()

    def _resolve_append(self) -> None:
        if (record := self._unresolved) is None:
            return
        # The check follows the append, so that it also detects an unmount just before the append.
        try:
            self._run_requests(partial(self._create_record, record), self._check_location)
        except CheckpointLocationLostError:
            # In a restored location, it would end the job that later reaches its number.
            stored = find_record(self.store, record.number)
            if stored and stored.writer_id == record.writer_id:
                self.store.delete_objects([get_record_name(record.number)])
            raise
        self._last, self._unresolved = record, None
        if self._retained:
            self._retained.apply_record(record)

    def _create_record(self, record: LogRecord) -> None:
        if not append_record(self.store, record):
            raise self._create_superseded_error(read_record(self.store, record.number))

    def _check_location(self) -> None:
        """Raise unless the location still has this run's last record.

        Stores create missing directories, so writes also succeed after an unmount or a deletion.
        """
        if self._last and not self._location_error:
            stored = find_record(self.store, self._last.number)
            if stored is None or stored.writer_id != self._last.writer_id:
                self._location_error = self._create_location_error(self._last)
        if self._location_error:
            raise self._location_error

    def _find_exclusion_record(self) -> LogRecord | None:
        """This loader's unused earlier runs may have applied its row IDs to another build."""
        if start := self._first_unused_start:
            return read_record(self.store, start.number - 1) if start.number > 1 else None
        return self._last

    def _check_row_ids(
        self,
        settings: JobSettings,
        recorded: JobExclusions,
        entry: CheckpointEntry | None = None,
        pinned_names: Container[str] = (),
    ) -> None:
        check = RowIdCheck(self.store, self._last, recorded, self._run.corpora)
        for source in settings.sources:
            if entry and source.name not in pinned_names:
                check.check_added_source(source, entry.run_number)
            if self._run.requested_checkpoint_id is not None:
                check.check_loaded_state(source)

    def _check_state_is_final(self, entry: CheckpointEntry) -> None:
        """`load_state_dict` may select another build, for which the row IDs are then meant."""
        if is_state_dict_metadata(entry.to_checkpoint().metadata):
            raise create_missing_state_error(entry.step)

    def _check_predecessor(self, last: LogRecord | None) -> None:
        predecessor = self._predecessor
        if predecessor and not (last and last.writer_id == predecessor.writer_id):
            if last and last.number > predecessor.number:
                raise self._create_superseded_error(last)
            raise self._create_location_error(predecessor)

    def _create_location_error(self, record: LogRecord) -> CheckpointLocationLostError:
        return CheckpointLocationLostError(
            f"{self.store.location} no longer has this run's commit log record "
            f"{get_record_name(record.number)}: it was unmounted, deleted or replaced. "
            "Restore the location, then restart the job"
        )

    def _run_requests(self, *requests: Callable[[], None]) -> None:
        """Run `requests` in order on a file system, and concurrently on an object store."""
        map_requests(operator.call, requests, is_concurrent=self.store.has_high_latency)

    def _create_superseded_error(self, record: LogRecord) -> RunSupersededError:
        cause = "a rollback" if isinstance(record, RollbackRecord) else "a newer run"
        if isinstance(record, FenceRecord):
            cause = "a newer run or a rollback"
        return RunSupersededError(
            f"this run was superseded by {cause} (record {record.number} of {self.store.location})"
        )

    def _advance_to_record(self, record: LogRecord, *, is_starting: bool) -> None:
        # Clocks only choose which of two simultaneous launches survives; either choice is safe.
        if is_starting:
            for other in iterate_takeovers(self.store, record, self._next_number - 1):
                if isinstance(other, StartRecord) and other.time > self._run.launch_time:
                    raise self._create_superseded_error(other)
        self._last = record

    def _load_resume_point(self, *, is_starting: bool) -> ResumePoint:
        expired_count = 0
        while (entry := self._select_entry()) is not None:
            try:
                manifest = self._read_checkpoint_objects(entry)
            except DamagedCheckpointError:
                # A live run may have expired the checkpoint since its record was read.
                record = read_last_record(self.store)
                if record is None or record.number < self._next_number:
                    raise
                self._advance_to_record(record, is_starting=is_starting)
                expired_count += 1
                if self._run.supersede and expired_count >= _MAX_EXPIRED_READ_COUNT:
                    record = fence_run(self.store, record, self._run.writer_id)
                    self._advance_to_record(record, is_starting=is_starting)
            else:
                return self._resume_manifest(entry, manifest)
        self._resumption, self._segment_summary = None, SegmentSummary()
        recorded = read_exclusions(self.store, self._find_exclusion_record())
        settings, self._exclusions = extend_exclusions(
            self.store, self._run.settings, recorded, self._run.corpora
        )
        self._check_takedowns(settings)
        self._check_row_ids(settings, recorded)
        self._changes = [SettingsChange(0, settings)]
        return ResumePoint(
            None, replace(create_initial_state(settings), exclusions=self._exclusions)
        )

    def _check_takedowns(self, settings: JobSettings) -> None:
        corpora = self._run.corpora
        self._takedown_objects = check_takedowns(self.store, settings, self._exclusions, corpora)

    def _read_checkpoint_objects(self, entry: CheckpointEntry) -> Manifest:
        manifests: list[Manifest] = []
        self._run_requests(
            lambda: manifests.append(read_manifest(self.store, entry)),
            partial(check_last_segment, self.store, entry),
            partial(self._check_segment_names, entry),
        )
        return manifests[0]

    def _check_segment_names(self, entry: CheckpointEntry) -> None:
        self._segment_summary = check_segment_names(self.store, entry)

    def _select_entry(self) -> CheckpointEntry | None:
        self._check_predecessor(self._last)
        requested_id = self._run.requested_checkpoint_id
        if requested_id is None:
            return self._last.latest if self._last else None
        if requested_id == NO_CHECKPOINT:
            return None
        return read_entry(self.store, self._last, requested_id)

    def _resume_manifest(self, entry: CheckpointEntry, manifest: Manifest) -> ResumePoint:
        settings, saved = self._run.settings, manifest.settings
        skip_store = SkipStore(self.store)
        phase = skip_store.add_defined_sources(entry.skips, manifest.state.phase)
        settings = pin_sources(settings, replace(manifest.state, phase=phase), self._run.corpora)
        skipped = skip_store.list_defined_sources(entry.skips)
        check_corpora(self.store, settings, saved, manifest.state, self._run.corpora, skipped)
        recorded = read_exclusions(
            self.store, self._find_exclusion_record(), manifest.state.exclusions
        )
        settings, self._exclusions = extend_exclusions(
            self.store, settings, recorded, self._run.corpora, manifest
        )
        self._check_takedowns(settings)
        self._check_row_ids(settings, recorded, entry, phase.settings_by_name)
        self._has_exclusions_for_replaced_build = any(
            pinned.fingerprint != source.fingerprint
            and source.name in self._exclusions
            and not self._exclusions[source.name].has_same_rows(recorded.get(source.name))
            for pinned, source in zip(settings.sources, self._run.settings.sources, strict=True)
        )
        self._changes = manifest.settings_changes
        if settings != saved:
            change = create_settings_change(self.store, entry, manifest, settings)
            self._changes = [*self._changes, change]
        entry = upgrade_skips(skip_store, entry, manifest, self._last, settings)
        self._resumption = Resumption(skip_store, entry, manifest, settings, self._exclusions)
        return self._resumption.create_point()

    def _write_checkpoint_objects(self, state: JobState, metadata_json: str) -> CheckpointEntry:
        # No other run or attempt uses these names, so a delayed write cannot replace an object.
        self._attempt_count += 1
        run, chunks, segment = self._run, self._uncommitted_chunks, None
        objects = PendingObjects()
        checkpoint_id = create_checkpoint_id(
            state.step, self._next_number - 1, self._attempt_count, run.writer_id
        )
        if chunks:
            segment = objects.add_object(f"{BAD_ROW_DIRECTORY}/{checkpoint_id}", chunks)
        state = replace(state, exclusions=self._exclusions)
        manifest = Manifest(state.phase.order_version, run.world_size, self._changes, state)
        reference, last_change = add_manifest(objects, checkpoint_id, manifest)
        try:
            self._run_requests(
                self._check_location,
                self._check_fence_request,
                partial(objects.write_objects, self.store),
            )
        except Exception:
            self._may_have_unused_manifests = True
            raise
        self._changes = [last_change]
        self._segment_summary = self._segment_summary.add_names([segment.name] if segment else [])
        parent = self._last.latest if self._last else None
        new_bad_row_count = sum(chunk.row_count + chunk.dropped_row_count for chunk in chunks)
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
            global_batch_size=run.settings.get_batch_size(state.step - 1),
            manifest=reference,
            bad_row_segment=segment,
            root_run_number=parent.root_run_number if parent else self.run_number,
            skips=self._resumption.list_checkpoint_skips(state) if self._resumption else (),
            has_ended=state.has_ended,
            earlier_bad_row_segment=parent.last_bad_row_segment if parent else None,
            bad_row_name_digest=self._segment_summary.digest,
            bad_row_object_count=self._segment_summary.name_count,
            schedule_step=find_next_schedule_step(run.settings, state),
        )
