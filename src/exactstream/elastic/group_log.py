"""An elastic coordinator's use of the commit log. Each group is a run. See journal/group-log.md."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

import xxhash
from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.checkpoint_writer import CheckpointRequest, CheckpointWriter
from exactstream.checkpoint.log import confirm_new_location, read_log_end, read_record
from exactstream.checkpoint.manifest import SettingsChange, read_changes_until, read_manifest
from exactstream.checkpoint.record_writer import RecordWriter, create_location_error
from exactstream.checkpoint.records import (
    CheckpointEntry,
    GroupOrigin,
    LogRecord,
    RollbackRecord,
    StartRecord,
)
from exactstream.checkpoint.resume.bad_row_check import check_segment_names
from exactstream.checkpoint.resume.resumption import ResumePoint
from exactstream.checkpoint.resume.rollback_guard import check_rollback_holds
from exactstream.checkpoint.run_log import NO_CHECKPOINT, LogUser, RunLogSettings
from exactstream.checkpoint.skips.past_runs import find_unskipped_step
from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.elastic.ancestry import Ancestry, get_step
from exactstream.elastic.launch import create_group_writer_id, parse_launch_id
from exactstream.elastic.launch_fence import LaunchFence
from exactstream.errors import (
    CheckpointError,
    ConfigurationError,
    DamagedCheckpointError,
    GroupError,
    RolledBackError,
    RunSupersededError,
)
from exactstream.order.batch_sizes import apply_targets, apply_world_size
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState
from exactstream.step_log.positions import ModelPosition
from exactstream.storage import Store

_CACHED_START_COUNT = 16


class GroupRecord(NamedTuple):
    run_number: int
    is_continuation: bool  # Whether the previous run is also this coordinator's.
    resumed_step: int  # That of `StartRecord.resumed`.


def _find_first_step(entry: CheckpointEntry | None) -> int:
    return find_unskipped_step(entry.skipped_steps, entry.step) if entry else 0


def _follow_weight_changes(
    point: ResumePoint, lineage: LineageStore, current_id: str | None
) -> LineageStore:
    """Start another lineage if a run has applied a change outside of `lineage` since `point`.

    A launch that has started with `current_id` keeps it.
    """
    number, _, digest = (lineage.branch_id or lineage.lineage_id).partition("-")
    saving_run_number = point.entry.run_number if point.entry else 0
    for change, answer in point.weight_requests:
        if not answer or answer.refusal or answer.run_number <= saving_run_number:
            continue
        is_pending = change.number > point.state.phase.live_weights.number
        if is_pending and lineage.lineage_id not in (answer.lineage_id, current_id):
            lineage_id = (
                f"{number}-{xxhash.xxh3_64_hexdigest(f'{digest} {change.number}'.encode())}"
            )
            lineage = LineageStore(lineage.store, lineage_id, lineage.settings, lineage.state)
    return lineage


def create_position_error(step: int, first_step: int) -> ConfigurationError:
    return ConfigurationError(
        f"the position of step {step} is from another job, or from a run with other settings or "
        f"batch sizes than the checkpoint at step {first_step}, which this launch continues"
    )


class GroupLog(LogUser):
    """Each coordinator has one. Its methods must be called one at a time, first `read_launch`.

    They raise `RolledBackError` or `RunSupersededError` once the launch has ended. Workers that
    restart with the same launch ID and another lineage count as a newer launch. So do those that
    join at `requested_checkpoint_id` without a survivor. Any other group ignores that setting.

    Attributes:
        job: The settings as the order uses them, which are equal at any world size.
        unsampled_names: The sources whose samples each group must store until one has committed.
    """

    job: JobSettings
    _fence: LaunchFence
    _lineage: LineageStore
    _entry: CheckpointEntry | None  # Of the launch's point.

    def __init__(self, store: Store, run: RunLogSettings) -> None:
        super().__init__(store, run)
        self.unsampled_names: tuple[str, ...] = ()
        self._point_record: LogRecord | None = None  # `_last` when the point was read.
        self._lineage_id = self._returned_lineage_id = ""  # Now, and in `read_launch`.
        self._launch_run_number = 0  # 0 until the log is known to have a run with `_lineage`.
        self._attempt_count = 0
        self._run_number = 0  # Of the last group that this coordinator has started.
        self._writer: CheckpointWriter | None = None  # Until that group is known to be superseded.
        self._is_summary_current = True  # No other coordinator has committed since it was read.
        self._listed_error_types: set[str] = set()
        self._starts: dict[int, StartRecord] = {}  # The launch's newest, by run number.

    def read_launch(self) -> ResumePoint:
        """Return the point of the checkpoint to resume, in the lineage of the launch's groups."""
        last = self._read_last_record()
        launch_id = parse_launch_id(self._run.writer_id)
        self._fence = LaunchFence(self.store, launch_id, self._run.launch_time, last)
        if last:
            self._advance_to_record(last)
        point = self._read_point()
        self._returned_lineage_id = self._lineage_id
        return point

    def follow_log(self) -> None:
        """Let the next `start_group` find the end of the log with its first request."""
        with suppress(GroupError):
            self.check_fence()

    def check_fence(self) -> None:
        """Raise `GroupError` unless the newest group is this coordinator's."""
        if self._writer:
            with self._use_writer(self._run_number) as writer:
                return writer.check_fence()
        if self._launch_run_number:
            self._find_log_end()
        raise self._create_group_error()

    def check_survivors(self, last_run_number: int) -> None:
        """Raise if the launch of the group with that run number has ended."""
        self._find_log_end()
        if self._requested_id is None:
            self._check_join(0, True, last_run_number)

    def start_group(
        self,
        world_size: int,
        step: int,
        has_survivor: bool,
        last_run_number: int,
        item_number: int | None = None,
        is_abandoned: Callable[[], bool] = lambda: False,
        position: ModelPosition | None = None,
    ) -> GroupRecord:
        """Append a start record, which fences all earlier groups and runs.

        `last_run_number` is the highest of the members. `item_number` is their position in this
        lineage, if known, and `position` is the one that they have passed.
        A group that `is_abandoned` by a member does not fence one that has started meanwhile.

        Raises:
            GroupError: The launch has another lineage now. Call `read_launch` again.
            CheckpointError: The step log no longer reaches back to the position.
            ConfigurationError: The group has no survivor, and `step` precedes the checkpoint.
        """
        if self._writer:
            self._last = self._writer.records.last
            self._segment_summary = self._writer.segment_summary
        if last_run_number >= self._next_number or (
            last_run_number and not self._launch_run_number
        ):
            self._find_log_end()
        has_conflicted = False
        while True:
            self._check_request(step, last_run_number)
            self._refresh_point()
            try:
                self._check_join(step, has_survivor, last_run_number)
                self._check_position(step, item_number, position)
                record = self._create_group_record(world_size, step, item_number, position)
            except (CheckpointError, ConfigurationError, RolledBackError):
                # A later record can have replaced or expired the latest checkpoint.
                known = self._last
                self._find_log_end()
                if self._last is known:
                    raise
                continue
            # Another coordinator may have started the group during this one's earlier requests.
            if (has_conflicted or not self._writer) and is_abandoned():
                raise GroupError("a member has left before the group could start")
            if self._append_group_record(record):
                break
            # A group can commit faster than this one prepares its record.
            if has_conflicted and not is_abandoned():
                self._advance_to_record(self._fence_run(read_record(self.store, record.number)))
            else:
                self._find_log_end()
            has_conflicted = True
        previous = self._fence.start
        is_continuation = previous is not None and previous.number == self._run_number
        self._launch_run_number, self._requested_id = self._launch_run_number or record.number, None
        self._advance_to_record(record)
        self._run_number = record.number
        self._writer = CheckpointWriter(
            self.store, self._reader, record, world_size, [], self._segment_summary
        )
        return GroupRecord(record.number, is_continuation, get_step(record.resumed))

    def read_state(self, item_number: int, step: int) -> JobState:
        """Return `StepLog.create_state` for a position that is no longer in memory."""
        return self._lineage.read_log(item_number=item_number).create_state(item_number, step)

    def commit_checkpoints(
        self, run_number: int, requests: list[CheckpointRequest]
    ) -> list[CheckpointEntry]:
        """Save checkpoints of the group `run_number`, with all bad rows since their parents."""
        with self._use_writer(run_number) as writer:
            writer.prepare_commit()
            self.write_file_tables()
            parent, completed = writer.records.last.latest, list[CheckpointRequest]()
            if not (parent and parent.run_number == run_number):
                parent = self._prepare_first_commit(writer, requests[0].item_number)
            for request in requests:
                if not completed:
                    rows = self._ancestry.read_bad_rows(parent, request.chunk_start_item)
                elif (start_item := completed[-1].item_number) != request.chunk_start_item:
                    rows = self._lineage.read_bad_rows(start_item, request.chunk_start_item)
                else:
                    rows = []
                self._listed_error_types.update(request.state.listed_error_types or ())
                error_types = tuple(sorted(self._listed_error_types))
                state = replace(request.state, listed_error_types=error_types)
                chunks = encode_bad_rows(rows) + request.chunks
                completed.append(request._replace(state=state, chunks=chunks))
            entries = writer.commit_checkpoints(completed, parent)
        self.unsampled_names = ()
        return entries

    def maintain_location(self, run_number: int) -> None:
        """Update the log's hint and delete the checkpoints beyond the retention."""
        with self._use_writer(run_number) as writer:
            writer.records.maintain_location(self._run.retained_checkpoint_count)
        if run_number == self._launch_run_number and not self._has_written_file_tables:
            self.write_early_tables()
            self.delete_row_caches()

    @property
    def _ancestry(self) -> Ancestry:
        last = self._writer.records.last if self._writer else self._last
        return Ancestry(self._lineage, last, self._starts)

    def _read_point(self) -> ResumePoint:
        latest = self._last and self._last.latest
        if self._requested_id == (latest.checkpoint_id if latest else NO_CHECKPOINT):
            self._requested_id = None
        point = self._load_resume_point(is_starting=False)
        self.job = apply_targets(self._reader.changes[-1].settings)
        self._entry, self.unsampled_names = point.entry, point.unsampled_names
        self._is_summary_current = True
        if (lineage := point.lineage) is None:  # It needs a replay, which no group can run.
            self._lineage_id = ""
            return point
        group = self._fence.start.group if self._fence.start else None
        if lineage.branch_id and (
            (group and group.lineage_id == lineage.branch_id) or not lineage.find_launch_log()
        ):
            lineage = lineage.start_lineage()
        point = self.add_weight_requests(point)
        lineage = _follow_weight_changes(point, lineage, group.lineage_id if group else None)
        self._lineage, self._lineage_id = lineage, lineage.lineage_id
        self._point_record = self._last
        if group and group.lineage_id == lineage.lineage_id and self._requested_id is None:
            self._launch_run_number = group.launch_run_number
        return point._replace(lineage=lineage)

    def _find_log_end(self) -> None:
        last = read_log_end(self.store, self._last)
        if last and last.number >= self._next_number:
            self._advance_to_record(last)

    def _check_request(self, step: int, last_run_number: int) -> None:
        """A worker that joins a live launch may have loaded an earlier model first."""
        if self._requested_id is None:
            return
        if self._fence.start and (last_run_number or step > _find_first_step(self._entry)):
            self._requested_id = None
            raise GroupError("the group continues the launch, and not the loaded state")
        check_rollback_holds(self.store, self._last, self._entry)

    def _refresh_point(self) -> None:
        """Until the launch has started, another run can change the checkpoint to resume."""
        if not self._launch_run_number and self._point_record is not self._last:
            self._read_point()
        if self._lineage_id != self._returned_lineage_id:
            raise GroupError("another run has changed the checkpoint that this launch resumes")

    def _advance_to_record(self, record: LogRecord, *, is_starting: bool = True) -> None:
        self._fence.check_records(record)
        start = self._fence.start
        if start:
            self._starts[start.number] = start
            if len(self._starts) > _CACHED_START_COUNT:
                del self._starts[min(self._starts)]
        if start and start.group and self._launch_run_number:
            if start.group.launch_run_number != self._launch_run_number:
                raise self._fence.create_error(start)
            if record.latest and record.latest.run_number >= self._launch_run_number:
                self.unsampled_names, self._has_written_file_tables = (), True
        if not (self._writer and record.writer_id == self._writer.records.last.writer_id):
            self._writer = None
            self._is_summary_current &= record.latest == (self._last and self._last.latest)
        self._last = record

    def _get_latest(self) -> CheckpointEntry | None:
        """Return the `latest` of the next start record."""
        return self._last.latest if self._launch_run_number and self._last else self._entry

    def _check_join(self, step: int, has_survivor: bool, last_run_number: int) -> None:
        if last_run_number >= self._next_number:
            raise create_location_error(self.store, last_run_number)
        if last_run_number and not 0 < self._launch_run_number <= last_run_number:
            if self._fence.start:
                raise self._fence.create_error(self._fence.start)
            raise create_location_error(self.store, last_run_number)
        if has_survivor or (latest := self._get_latest()) is None:
            return
        name = f"checkpoint {latest.checkpoint_id}"
        if step < latest.step:
            raise ConfigurationError(
                f"a group without a survivor joins at step={step}, but the latest is {name} at "
                f"step {latest.step}. Load the model of Loader.resumed_checkpoint, or roll back"
            )
        if isinstance(self._last, RollbackRecord) and step > _find_first_step(latest):
            raise RolledBackError(
                f"the job was rolled back to {name}, and step={step} would undo that. Load the "
                f"model checkpoint that was saved at loader step {latest.step}"
            )

    def _check_position(
        self, step: int, item_number: int | None, position: ModelPosition | None
    ) -> None:
        """A group whose position has expired or is unknown must not fence a healthy one."""
        latest = self._get_latest()
        if latest and self._ancestry.is_after(latest, step, item_number):
            if item_number is None:
                self._lineage.read_log(step=step)
            else:
                self._lineage.check_item(item_number)
        if position and item_number is not None and position.lineage_id != self._lineage_id:
            entry = self._ancestry.find_ancestor(latest, step, item_number)
            is_comparable = entry and entry.lineage_id == position.lineage_id
            has_other_item = entry and is_comparable and entry.item_number != position.item_number
            if step != get_step(entry) or has_other_item:
                raise create_position_error(step, get_step(entry))

    def _create_group_record(
        self, world_size: int, step: int, item_number: int | None, position: ModelPosition | None
    ) -> StartRecord:
        self._attempt_count += 1
        latest = self._get_latest()
        resumed, settings = latest, apply_world_size(self.job, world_size)
        if self.job.is_elastic:
            run = (ancestry := self._ancestry).find_model_run(position)
            head = (
                run.resumed if run and self._launch_run_number and run.latest == latest else latest
            )
            resumed = ancestry.find_model_checkpoint(head, run, step, item_number)
            settings = ancestry.splice_model_sizes(settings, run, range(get_step(resumed), step))
        is_rewound = resumed != latest
        group = GroupOrigin(
            self._fence.launch_time,
            self._launch_run_number or self._next_number,
            self._lineage_id,
            step,
            world_size,
            is_rewound,
            resumed if is_rewound else None,
        )
        writer_id = create_group_writer_id(self._run.writer_id, self._attempt_count)
        record = self._create_start_record(latest)
        return replace(
            record, writer_id=writer_id, time=time.time(), settings=settings, group=group
        )

    def _append_group_record(self, record: StartRecord) -> bool:
        if not (self._launch_run_number and self._last):
            if self._last is None:
                confirm_new_location(self.store)
            return self._append_start_record(record)
        try:
            RecordWriter(self.store, self._last).append_record(record)
        except RunSupersededError:
            return False
        return True

    @contextmanager
    def _use_writer(self, run_number: int) -> Iterator[CheckpointWriter]:
        if (writer := self._writer) is None or run_number != self._run_number:
            raise self._create_group_error()
        try:
            try:
                yield writer
            except DamagedCheckpointError:  # A newer group may have expired the latest checkpoint.
                writer.records.check_fence()
                raise
        except RunSupersededError:
            self._last, self._segment_summary = writer.records.last, writer.segment_summary
            self._writer = None
            self._find_log_end()
            raise self._create_group_error() from None

    def _create_group_error(self) -> GroupError:
        return GroupError(f"a newer group has superseded this one in {self.store.location}")

    def _prepare_first_commit(
        self, writer: CheckpointWriter, item_number: int
    ) -> CheckpointEntry | None:
        """Return the parent. The reads for it are not on the path of a join."""
        start = self._fence.start
        assert start and start.group and start.settings
        parent, changes = (
            self._ancestry.find_ancestor(start.resumed, start.group.step, item_number),
            [],
        )
        step = parent.step if parent else 0
        if start.latest:
            manifest = read_manifest(self.store, start.latest)
            changes = read_changes_until(self.store, manifest, step)
            self._listed_error_types.update(manifest.state.listed_error_types or ())
            if not self._is_summary_current:
                writer.segment_summary = check_segment_names(self.store, start.latest)
                self._is_summary_current = True
        if not changes or changes[-1].settings != start.settings:
            schedule_step = parent.schedule_step if parent else None
            changes.append(SettingsChange(step, start.settings, schedule_step=schedule_step))
        writer.changes = changes
        return parent
