"""One run's use of the commit log: resume, start, commit and retention."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import cast

from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import BadRowChunk
from exactstream.checkpoint.checkpoint_writer import CheckpointRequest, CheckpointWriter
from exactstream.checkpoint.encoding import encode_object
from exactstream.checkpoint.exclusions import write_exclusions
from exactstream.checkpoint.fence import fence_run
from exactstream.checkpoint.history import read_entry
from exactstream.checkpoint.log import (
    append_record,
    confirm_new_location,
    iterate_takeovers,
    read_last_record,
    read_record,
    run_requests,
)
from exactstream.checkpoint.long_rows import list_long_rows
from exactstream.checkpoint.names import get_record_name
from exactstream.checkpoint.record_writer import create_location_error, create_superseded_error
from exactstream.checkpoint.records import (
    CheckpointEntry,
    LogRecord,
    RequestedStep,
    StartRecord,
    create_missing_state_error,
    is_state_dict_metadata,
)
from exactstream.checkpoint.redaction import delete_row_caches
from exactstream.checkpoint.resume.bad_row_check import SegmentSummary
from exactstream.checkpoint.resume.corpora import CorpusFiles, write_file_tables
from exactstream.checkpoint.resume.logged_resume import advance_point
from exactstream.checkpoint.resume.reader import ResumeReader, read_checkpoint_objects
from exactstream.checkpoint.resume.resumption import ResumePoint
from exactstream.checkpoint.resume.rollback_guard import check_rollback_holds
from exactstream.checkpoint.skips.replay import ReplayResult
from exactstream.checkpoint.takedowns import TakedownTiming, write_takedown_objects
from exactstream.checkpoint.weight_requests import delete_weight_answers, read_weight_requests
from exactstream.errors import CheckpointOutcomeUnknownError, DamagedCheckpointError
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState
from exactstream.storage import Store, check_conditional_create

__all__ = ["NO_CHECKPOINT", "ResumePoint", "RunLog", "RunLogSettings"]

NO_CHECKPOINT = ""  # As `requested_checkpoint_id`: start from step 0.
# How many checkpoints a live run may expire under a launch's reads before that launch ends it.
_MAX_EXPIRED_READ_COUNT = 3
_MAX_EARLY_TABLE_COUNT = 32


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
    requested_step: RequestedStep | None = None  # Only for a `RunLog`.
    takedown_timing: TakedownTiming = TakedownTiming.IMMEDIATE
    is_read_only: bool = False


class LogUser:
    """What a static run and an elastic launch share. All methods block on storage."""

    def __init__(self, store: Store, run: RunLogSettings) -> None:
        self.store = store
        self._run = run
        self._last: LogRecord | None = None  # The record that the next start record follows.
        self._requested_id = run.requested_checkpoint_id
        has_loaded_state = run.requested_checkpoint_id is not None
        self._reader = ResumeReader(
            store, run.settings, run.corpora, has_loaded_state, run.takedown_timing
        )
        self._segment_summary = SegmentSummary()  # As of the resumed checkpoint.
        self._has_written_file_tables = False

    def write_file_tables(self) -> None:
        """Store the sources' file tables and takedowns. If this fails, each commit tries again."""
        if not self._has_written_file_tables:
            write_file_tables(self.store, self._run.settings, self._run.corpora)
            write_takedown_objects(self.store, self._reader.takedown_objects)
            if self._run.record_volume:
                self._run.record_volume()
            self._has_written_file_tables = True

    def write_early_tables(self) -> None:
        """Leave many new tables to the first commit, since they would delay the first reads."""
        reader = self._reader
        is_large = len(self._run.settings.sources) > _MAX_EARLY_TABLE_COUNT
        if not is_large or reader.resumption or reader.exclusions or reader.takedown_objects:
            self.write_file_tables()

    def add_weight_requests(self, point: ResumePoint) -> ResumePoint:
        if not self._run.settings.is_mixture:
            return point
        requests = read_weight_requests(self.store, point.state.phase.live_weights.number)
        return point._replace(weight_requests=tuple(requests)) if requests else point

    def delete_row_caches(self) -> None:
        """A worker may have been killed after an upload of tokens that a takedown has missed."""
        delete_row_caches(self.store)
        if self._run.corpora and self._run.settings.packing and self._reader.has_removed_rows:
            self.store.delete_objects(list_long_rows(self.store))

    @property
    def _next_number(self) -> int:
        return self._last.number + 1 if self._last else 1

    def _read_last_record(self) -> LogRecord | None:
        if (last := read_last_record(self.store)) is None and self._run.check_volume:
            self._run.check_volume()
        return last

    def _create_start_record(self, entry: CheckpointEntry | None) -> StartRecord:
        """Write the objects to which the record refers."""
        self._reader.write_skip_objects()
        last = self._last
        return StartRecord(
            self._next_number,
            self._run.writer_id,
            self._run.launch_time,
            entry,
            last.snapshot_number if last else 0,
            write_exclusions(self.store, last, self._reader.exclusions),
            self._reader.changes[-1].settings,
            previous_writer_id=last.writer_id if last else None,
        )

    def _append_start_record(self, record: StartRecord) -> bool:
        """Also probe conditional create. Each request waits behind the workers' first reads."""
        probed = self._last or record  # GCS allows one write per second to a name.
        name, data = get_record_name(probed.number), encode_object(probed)
        append = partial(append_record, self.store, record)
        probe = partial(check_conditional_create, self.store, name, data)
        if self._last and self.store.has_high_latency:
            return bool(run_requests(self.store, append, probe)[0])
        if is_appended := append():
            probe()
        return is_appended

    def _advance_to_record(self, record: LogRecord, *, is_starting: bool) -> None:
        # Clocks only choose which of two simultaneous launches survives; either choice is safe.
        if is_starting:
            for other in iterate_takeovers(self.store, record, self._next_number - 1):
                if isinstance(other, StartRecord) and other.launch_time > self._run.launch_time:
                    raise create_superseded_error(self.store, other)
        self._last = record

    def _select_entry(self) -> CheckpointEntry | None:
        if (requested_id := self._requested_id) is None:
            return self._last.latest if self._last else None
        if requested_id == NO_CHECKPOINT:
            return None
        return read_entry(self.store, self._last, requested_id)

    def _load_resume_point(self, *, is_starting: bool) -> ResumePoint:
        expired_count = 0
        while (entry := self._select_entry()) is not None:
            try:
                manifest, self._segment_summary = read_checkpoint_objects(
                    self.store, entry, may_defer=True
                )
            except DamagedCheckpointError:
                # A live run may have expired the checkpoint since its record was read.
                record = read_last_record(self.store)
                if record is None or record.number < self._next_number:
                    raise
                self._advance_to_record(record, is_starting=is_starting)
                expired_count += 1
                if self._run.supersede and expired_count >= _MAX_EXPIRED_READ_COUNT:
                    record = self._fence_run(record)
                    self._advance_to_record(record, is_starting=is_starting)
            else:
                return self._reader.read_saved_point(self._last, entry, manifest)
        self._segment_summary = SegmentSummary()
        return self._reader.read_initial_point(self._last)

    def _fence_run(self, record: LogRecord) -> LogRecord:
        return fence_run(self.store, record, self._run.writer_id)


class RunLog(LogUser):
    """Appends one run's records to the commit log. Only the coordinator uses it.

    Its methods must be called one at a time.
    """

    def __init__(self, store: Store, run: RunLogSettings) -> None:
        super().__init__(store, run)
        self.run_number = 0
        self._writer: CheckpointWriter | None = None
        self._uncommitted_chunks: list[BadRowChunk] = []
        self._predecessor: LogRecord | None = None
        self._position: RequestedStep | None = None  # Of the last point, if it is no checkpoint.
        self._refused_log: RunLog | None = None  # The loader's first, while none has started.

    def set_predecessor(self, previous: "RunLog") -> None:
        """Start only directly after the records of `previous`, the same loader's earlier run.

        A superseded loader could otherwise take the location back by starting another run.
        """
        writer = previous._writer
        self._predecessor = writer.records.last if writer else previous._predecessor
        self._refused_log = None if self._predecessor else previous._refused_log or previous
        if isinstance(start := self._predecessor, StartRecord):
            self._reader.first_unused_start = previous._reader.first_unused_start or start

    def read_resume_point(self) -> ResumePoint:
        """Return where the run would start now. Raise if its settings contradict the checkpoint."""
        self._last = self._read_last_record()
        point = self._load_resume_point(is_starting=False)
        return self.add_weight_requests(point) if self._run.is_read_only else point

    def start_run(self, point: ResumePoint) -> ResumePoint:
        """Fence all earlier runs. Return `point`, or a newer one if the log has grown since."""
        if self._refused_log and self._last:  # A restart does not make the launch a newer one.
            self._refused_log._advance_to_record(self._last, is_starting=True)
        if self._last is None:
            confirm_new_location(self.store)
        is_point_recent = False  # `point` was read before the wait for the other workers.
        while True:
            self._reader.finish_takedown_check()
            if self._run.requested_checkpoint_id is not None:
                check_rollback_holds(self.store, self._last, point.entry)
            elif point.entry and self._reader.has_exclusions_for_replaced_build:
                self._check_state_is_final(point.entry)
            record = replace(self._create_start_record(point.entry), position=self._position)
            is_appended, started = run_requests(
                self.store,
                partial(self._append_start_record, record),
                partial(self.add_weight_requests, point),
            )
            if is_appended:
                point = self._reopen_weight_requests(cast(ResumePoint, started))
                break
            other = read_record(self.store, record.number)
            self._check_predecessor(other)
            if is_point_recent:
                last = self._fence_run(other)
            else:  # A launch that the latest checkpoint refuses must not end a live run.
                last, is_point_recent = read_last_record(self.store) or other, True
            self._advance_to_record(last, is_starting=True)
            point = self._load_resume_point(is_starting=True)
        self.run_number = record.number
        self._writer = CheckpointWriter(
            self.store,
            self._reader,
            record,
            self._run.world_size,
            self._reader.changes,
            self._segment_summary,
        )
        return point

    def finish_replay(self, result: ReplayResult) -> ResumePoint:
        """Return the point after a replay. A run with a start record stores the skipped rows."""
        resumption = self._reader.resumption
        assert resumption
        resumption.add_result(result)
        if self.run_number:
            self.store_skipped_rows()
        return self.add_weight_requests(resumption.create_point())

    def store_skipped_rows(self) -> None:
        self._reader.write_skip_objects()

    def commit_checkpoint(
        self, state: JobState, metadata_json: str, chunks: list[BadRowChunk]
    ) -> CheckpointEntry:
        return self.commit_checkpoints([CheckpointRequest(state, metadata_json, chunks)])[0]

    def commit_checkpoints(self, requests: list[CheckpointRequest]) -> list[CheckpointEntry]:
        """Save all or none. If this fails, their bad rows become part of the next checkpoint."""
        writer, first = self._get_writer(), requests[0]
        requests = [first._replace(chunks=self._uncommitted_chunks + first.chunks), *requests[1:]]
        self._uncommitted_chunks = []
        try:
            writer.prepare_commit()
            self.write_file_tables()
            return writer.commit_checkpoints(requests, writer.records.last.latest)
        except Exception as error:
            if not isinstance(error, CheckpointOutcomeUnknownError):
                self._uncommitted_chunks = [c for request in requests for c in request.chunks]
            raise

    def maintain_location(self) -> None:
        """Update the log's hint and delete the checkpoints beyond the retention."""
        self._get_writer().records.maintain_location(self._run.retained_checkpoint_count)

    def check_fence(self) -> None:
        """Raise if another writer has appended a record, or if the location is lost."""
        self._get_writer().check_fence()

    def _get_writer(self) -> CheckpointWriter:
        assert self._writer, "the run has not started"
        return self._writer

    def _load_resume_point(self, *, is_starting: bool) -> ResumePoint:
        point, last = super()._load_resume_point(is_starting=is_starting), self._last
        if requested := self._run.requested_step:
            if start := self._reader.first_unused_start:  # Those runs have delivered no step.
                last = read_record(self.store, start.number - 1) if start.number > 1 else None
            saved, self._position = point, None
            point, self._uncommitted_chunks = advance_point(self.store, last, point, requested)
            if point is not saved and (lineage := point.lineage):
                self._position = replace(
                    requested, lineage_id=lineage.lineage_id, item_number=lineage.item_number
                )
        return point

    def _reopen_weight_requests(self, point: ResumePoint) -> ResumePoint:
        """This loader's unused runs may have applied changes to steps before the loaded one."""
        start, saved_step = self._reader.first_unused_start, point.entry.step if point.entry else 0
        if not (start and point.lineage and point.state.step > saved_step):
            return point
        numbers = [
            change.number
            for change, answer in point.weight_requests
            if answer and answer.run_number >= start.number
            if answer.lineage_id != point.lineage.lineage_id
        ]
        delete_weight_answers(self.store, numbers)
        return self.add_weight_requests(point) if numbers else point

    def _check_state_is_final(self, entry: CheckpointEntry) -> None:
        """`load_state_dict` may select another build, for which the row IDs are then meant."""
        if is_state_dict_metadata(entry.to_checkpoint().metadata):
            raise create_missing_state_error(entry.step)

    def _check_predecessor(self, last: LogRecord | None) -> None:
        predecessor = self._predecessor
        if predecessor and not (last and last.writer_id == predecessor.writer_id):
            if last and last.number > predecessor.number:
                raise create_superseded_error(self.store, last)
            raise create_location_error(self.store, predecessor.number)

    def _select_entry(self) -> CheckpointEntry | None:
        self._check_predecessor(self._last)
        return super()._select_entry()
