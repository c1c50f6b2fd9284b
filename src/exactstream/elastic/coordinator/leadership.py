"""The groups that one coordinator leads, and its readiness to take over from another."""

import logging
import math
from collections import deque
from collections.abc import Mapping
from concurrent.futures import Future
from functools import partial
from typing import Any

from msgspec.structs import replace

from exactstream.checkpoint.resume.resumption import ResumePoint
from exactstream.checkpoint.status import STATUS_SECONDS, RunStatus, write_run_status
from exactstream.coordination.coordinator.log_writer import SubmitTask
from exactstream.coordination.coordinator.quorum import create_refusal
from exactstream.coordination.coordinator.weight_changer import WeightChanger
from exactstream.coordination.messages import (
    CursorReport,
    DependencyResult,
    ErrorDescription,
    Liveness,
    RunSettings,
)
from exactstream.elastic.checkpoints import END_REASON, GroupCheckpoints
from exactstream.elastic.coordinator.group import Group
from exactstream.elastic.coordinator.group_start import GroupStarter, refuse_other_settings
from exactstream.elastic.coordinator.log_replica import LogReplica
from exactstream.elastic.coordinator.open_checkpoints import OpenCheckpoints
from exactstream.elastic.coordinator.plans import StepPlanner
from exactstream.elastic.coordinator.preview import GroupPreview
from exactstream.elastic.coordinator.production import LogProducer
from exactstream.elastic.coordinator.split_servers import SplitServers
from exactstream.elastic.coordinator.standbys import StandbySelector
from exactstream.elastic.coordinator.workers import PendingGroup, Worker, broadcast_message
from exactstream.elastic.group_log import GroupLog
from exactstream.elastic.messages import (
    GroupEnd,
    GroupEvent,
    GroupRequest,
    GroupStart,
    LaunchFailure,
    LeaveAck,
    LeaveRequest,
    OwnerReport,
    Position,
    ReplayRequiredError,
)
from exactstream.errors import (
    CheckpointError,
    CheckpointLocationLostError,
    ConfigurationError,
    GroupError,
    RolledBackError,
    RunSupersededError,
    StorageError,
    format_message,
)
from exactstream.options import TimeoutOptions
from exactstream.order.events import Message

_TIMER_SECONDS = 0.1
_FOLLOW_SECONDS = 0.5  # How often a standby reads the new records and segments.
_STANDBY_SECONDS = 1.0  # How often the leader checks that it has standbys.
_FENCE_SECONDS = 5.0
_FINAL_ERRORS = (RolledBackError, RunSupersededError, CheckpointLocationLostError)

logger = logging.getLogger(__name__)


def _fail_joins(group: PendingGroup, error: Exception, check: Future[None]) -> None:
    group.fail_joins(check.exception() or error)


class Leadership:
    """Starts complete groups one at a time. Each one ends the previous.

    Attributes:
        error: What has ended the launch for good.
    """

    def __init__(
        self,
        coordinator_id: str,
        settings: RunSettings,
        timeouts: TimeoutOptions,
        group_log: GroupLog,
        workers: Mapping[int, Worker],
        submit_task: SubmitTask,
        submit_log_task: SubmitTask,
    ) -> None:
        self.error: BaseException | None = None
        self.group: Group | None = None
        self.production: LogProducer | None = None
        self.servers = SplitServers()
        self._coordinator_id = coordinator_id
        self._settings = settings
        self._timeouts = timeouts
        self._group_log = group_log
        self._workers = workers
        self._submit_task = submit_task
        self._submit_log_task = submit_log_task
        self._launch: tuple[ResumePoint, LogReplica] | None = None
        self._is_reading_launch = self._is_checking_log = False
        self._complete_groups: deque[PendingGroup] = deque()
        self._starter: GroupStarter | None = None
        self._weight_changer: WeightChanger | None = None  # Of `production`.
        self._preview: GroupPreview | None = None  # Of the group of `_starter`.
        self._standbys = StandbySelector(coordinator_id)
        self._last_group: Group | None = None
        self._open_checkpoints = OpenCheckpoints()
        self._run_numbers: set[int] = set()  # Of all groups that it has led.
        self._end_error: BaseException | None = None  # Of `_last_group`.
        self._host_item = 0  # The latest position that a worker has reported.
        self._timer_time = self._check_time = self._standby_time = self._status_time = -math.inf
        self._read_launch()

    def add_group(self, group: PendingGroup) -> None:
        self._complete_groups.append(group)

    def prepare_takeover(self) -> None:
        """Another coordinator's host is gone. Its last writes are read before the next join."""
        if not self.production:
            self._check_time = -math.inf

    def schedule_fence_check(self) -> None:
        """Another coordinator may have started a group, whose members await this one's refusals."""
        if self.production:
            self._check_time = -math.inf

    def record_position(self, item_number: int) -> None:
        self._host_item = item_number if item_number > 0 else self._host_item

    def handle_message(self, worker: Worker, message: Message, now: float) -> None:
        group, index = self.group, self.group.find_index(worker) if self.group else None
        try:
            if isinstance(message, OwnerReport) and self.production:
                if error := self.production.handle_report(worker, message):
                    self._reject_worker(worker, error)
            elif isinstance(message, GroupRequest):
                if group and index is not None and message.run_number == group.run_number:
                    group.timeline.add_activity(index, message.activity)
                    group.handle_message(index, message.message, now)
                elif isinstance(message.message, DependencyResult):
                    self._open_checkpoints.add_result(
                        worker, message.run_number, message.message, now
                    )
                elif isinstance(message.message, CursorReport):
                    refusal = create_refusal(message.message.key, END_REASON)
                    worker.link.send_message(GroupEvent(message.run_number, refusal))
            elif isinstance(message, LaunchFailure) and self.production:
                raise message.error.to_error()
            elif isinstance(message, LeaveRequest):
                worker.is_closing = True
                if group and index is not None:
                    group.add_leave_request(index, 0 if message.error else message.step)
                    if group.is_closed:
                        self._write_status(group, group.create_status(now), now)
                else:
                    worker.link.send_message(LeaveAck())
        except Exception as launch_error:
            self._end_launch(launch_error)

    def remove_member(self, worker: Worker, now: float) -> None:
        if self.group:
            self.group.remove_member(worker, now)

    def remove_worker(self, worker: Worker, now: float) -> None:
        self.remove_member(worker, now)
        self._open_checkpoints.remove_worker(worker)
        self.servers.remove_worker(worker)
        if self.production:
            if self.group and worker.heartbeat and self.production.table.list_ownerships(worker):
                self.group.stream.repeat_unconsumed_plans()
            self.production.assigner.remove_worker(worker, now)

    def cancel_membership(self, worker: Worker) -> None:
        """The worker stopped waiting for its join while the `GroupStart` was on its way."""
        if self.group and (index := self.group.find_index(worker)) is not None:
            name = self.group.settings.describe_workers([index])
            self._end_group(GroupError(f"{name} stopped waiting for the group to start"))

    def readmit_worker(self, worker: Worker) -> None:
        """Answer a member on a new connection. Its ownerships ended with the previous one."""
        group, run_number = self.group, worker.hello.run_number
        if run_number not in self._run_numbers:
            return
        if group and run_number == group.run_number and group.can_readmit(worker):
            worker.run_number = run_number
            worker.link.send_message(self._create_start(group, 0, [], None))
            group.readmit_member(worker)
        else:
            error = self.error or self._end_error or GroupError("a newer group has started")
            worker.link.send_message(GroupEnd(run_number, ErrorDescription.from_error(error)))

    def move_splits_from(self, worker: Worker) -> None:
        if self.production:
            self.production.move_splits_from(worker)

    def get_liveness(self, now: float) -> Liveness:
        is_live = self.production and self._last_group and self._last_group.has_live_member(now)
        return Liveness.LIVE if is_live else Liveness.ENDED

    def create_status(self, now: float) -> RunStatus | None:
        return self.group.create_status(now) if self.group else None

    def advance(self, now: float) -> bool:
        try:
            self._advance_start(now)
            if production := self.production:
                production.advance(
                    now, is_awaited=bool(self.group and self.group.stream.is_blocked)
                )
            else:
                self._open_checkpoints.refuse_all()
            self._open_checkpoints.advance(
                now, has_group=bool(self.group), is_starting=bool(self._starter)
            )
            has_work = bool(self.group and self.group.advance(now))
            if group := self.group:
                had_ended = group.has_ended
                group.release_members(self._coordinator_id, now)
                if group.has_ended and not had_ended:
                    self._write_status(group, group.create_status(now), now)
            if now >= self._timer_time + _TIMER_SECONDS:
                self._timer_time = now
                self._check_timers(now)
            return has_work
        except Exception as error:
            self._end_launch(error)
            return False

    def _check_timers(self, now: float) -> None:
        if self.group and (timeout := self.group.find_timeout(now)):
            self._end_group(timeout)
        if self.group:
            self.group.update_stall(now)
            for worker in self.servers.list_new_workers(self.group.production):
                self._admit_server(worker, self.group, None)
        if (group := self.group) and self._weight_changer and not self._starter:
            log = group.production.log
            self._weight_changer.advance(now, group.run_number, log.lineage_id, log.last_span.phase)
        if self.group and now >= self._standby_time:
            self._standby_time = now + _STANDBY_SECONDS
            self._standbys.update_hosts([w for _, w in sorted(self.group.members.items())], now)
        if self.group and now >= self._status_time:
            self._write_status(self.group, self.group.create_status(now), now)
        if self.error or self._starter or not self._launch:
            return
        replica = self._launch[1]
        if self.production and isinstance(replica.error, CheckpointError):
            # Another group may have expired this part. The next join reads the log, or raises.
            self._handle_fence_error(GroupError(f"the group's step log has ended: {replica.error}"))
            replica.discard_log()
        if self.production and replica.error and not isinstance(replica.error, StorageError):
            raise replica.error
        interval_seconds = _FENCE_SECONDS if self.production else _FOLLOW_SECONDS
        if now < self._check_time + interval_seconds:
            return
        self._check_time = now
        if not self._is_checking_log:
            self._is_checking_log = True
            task = self._group_log.check_fence if self.production else self._group_log.follow_log
            self._submit_task(task, partial(self._finish_check, self._last_group))
        if not (self.production or replica.is_busy):
            replica.follow_chain(self._host_item or self._launch[0].item_number)

    def _write_status(self, group: Group, status: RunStatus, now: float) -> None:
        is_final = group.has_ended

        def finish_write(_future: Future[None]) -> None:
            self._status_time = now + STATUS_SECONDS
            group.has_final_status |= is_final

        self._status_time = math.inf
        self._submit_task(partial(write_run_status, self._group_log.store, status), finish_write)

    def _finish_check(self, checked_group: Group | None, future: Future[Any]) -> None:
        self._is_checking_log = False
        error = future.exception()
        is_outdated = isinstance(error, GroupError) and checked_group is not self._last_group
        if self.production and error and not is_outdated:
            self._handle_fence_error(error)

    def _handle_fence_error(self, error: BaseException) -> None:
        if isinstance(error, _FINAL_ERRORS):
            self._end_launch(error)
        elif isinstance(error, GroupError):  # The workers keep their pipelines for the new leader.
            self._end_group(error)
            self.production = None

    def _fail_group(self, run_number: int, error: Exception) -> None:
        if not isinstance(error, GroupError):
            self._end_launch(error)
        elif self._last_group and self._last_group.run_number == run_number:
            if self._starter:  # The newer start record may be this coordinator's own.
                self._end_group(error)
            else:
                self._handle_fence_error(error)

    def _reject_worker(self, worker: Worker, error: Exception) -> None:
        worker.link.send_message(GroupEnd(0, ErrorDescription.from_error(error)))
        if self.group and (index := self.group.find_index(worker)) is not None:
            name = self.group.settings.describe_workers([index])
            self._end_group(GroupError(f"{name} has failed: {format_message(error)}"))

    def _end_group(self, error: BaseException) -> None:
        if group := self.group:
            self.group, self._end_error = None, error
            group.end(error)

    def _end_launch(self, error: BaseException) -> None:
        if not self.error:
            logger.debug("The launch has ended", exc_info=error)
            self.error, self.production = error, None
            if (group := self.group) and not isinstance(error, _FINAL_ERRORS):
                status = group.create_status(self._timer_time)
                self._write_status(group, replace(status, error=format_message(error)), math.inf)
            broadcast_message(
                self._workers.values(), GroupEnd(0, ErrorDescription.from_error(error))
            )
            self._end_group(error)
            self._open_checkpoints.refuse_all()

    def _read_launch(self) -> None:
        self._launch, self._is_reading_launch = None, True
        self._submit_task(self._group_log.read_launch, self._finish_reading)

    def _finish_reading(self, future: Future[ResumePoint]) -> None:
        self._is_reading_launch = False
        if not (error := future.exception()):
            point = future.result()
            if point.lineage:
                replica = LogReplica(point.lineage, self._submit_log_task, self._submit_task)
                self._launch = point, replica
                return
            error = ReplayRequiredError("the step log lacks the steps of skip_steps")
        while self._complete_groups:
            self._complete_groups.popleft().fail_joins(error)

    def _advance_start(self, now: float) -> None:
        while self._complete_groups and not self._starter:
            if self.error:
                self._complete_groups.popleft().fail_joins(self.error)
            elif self._launch:
                self._request_start(self._complete_groups.popleft(), *self._launch)
            else:
                if not self._is_reading_launch:
                    self._read_launch()
                return
        if not (starter := self._starter):
            return
        try:
            if self.error:
                raise self.error
            position = self._find_position(starter)
        except Exception as error:
            if starter.record or self.error:
                self._fail_start(starter, error)
            return
        if position and starter.record:
            self._starter = None
            self._start_group(starter, position, now)
        elif position and self.production:
            if not self._preview:
                arguments = (self._settings, starter.group, self.production, position, now)
                self._preview = GroupPreview(*arguments)
                if self.group and self.production.table.unchecked_splits:
                    self.group.stream.suspend_offers(now)
            self._preview.send_plans()

    def _end_preview(self) -> StepPlanner | None:
        """Return its planner, unless the log in memory has been replaced."""
        preview, self._preview = self._preview, None
        if not preview:
            return None
        preview.production.assigner.end_expectation()
        return preview.planner if preview.production is self.production else None

    def _request_start(self, group: PendingGroup, point: ResumePoint, replica: LogReplica) -> None:
        if len(group.list_waiting_workers()) < group.member_count:
            group.fail_joins(GroupError("a member has left before the group could start"))
            return
        if refuse_other_settings(group):
            return
        try:
            self._starter = starter = GroupStarter(group, self._group_log.job, point)
        except ConfigurationError as error:
            if not (self.production or group.has_reread_launch):
                # A commit or retention may have changed the point during or after its read.
                group.has_reread_launch = True
                self._complete_groups.appendleft(group)
                self._read_launch()
            elif group.last_run_number:  # A rollback may be why the position is unknown.
                check = partial(self._group_log.check_survivors, group.last_run_number)
                self._submit_task(check, partial(_fail_joins, group, error))
            else:
                group.fail_joins(error)
            return
        replica.is_stale |= not self.production
        self._submit_task(partial(starter.append_record, self._group_log), starter.set_record)

    def _find_position(self, starter: GroupStarter) -> Position | None:
        assert self._launch
        replica = self._launch[1]
        if starter.record and not starter.record.result().is_continuation and self.production:
            self._end_group(GroupError("a newer group has started"))
            self.production, replica.is_stale = None, True
        if self.production and (position := starter.find_position(self.production.log)):
            return position
        if self.production:  # The log in memory is replaced, which the present group would notice.
            if not starter.record:
                return None
            self._end_group(GroupError("a newer group has started"))
            self.production = None
        return starter.load_position(replica)

    def _fail_start(self, starter: GroupStarter, error: BaseException) -> None:
        self._starter = None
        self._end_preview()
        if starter.record and not starter.record.exception():
            self._end_group(GroupError("a newer group has started"))
        elif starter.record and starter.record.exception() is error:
            if isinstance(error, _FINAL_ERRORS):
                self._end_launch(error)
            elif isinstance(error, GroupError):  # The checkpoint to resume has changed.
                self._end_group(error)
                self.production = None
                self._complete_groups.appendleft(starter.group)
                self._read_launch()
                return
        starter.group.fail_joins(error)

    def _start_group(self, starter: GroupStarter, position: Position, now: float) -> None:
        assert self._launch and starter.record
        (point, replica), join = self._launch, starter.group.first_join
        run_number, members = (
            starter.record.result().run_number,
            starter.group.list_waiting_workers(),
        )
        self._end_group(GroupError(f"group {join.group_id!r} has replaced this one"))
        is_takeover, planner = not self.production, self._end_preview()
        production = self.production or LogProducer(self._group_log.job, point, replica, position)
        self.production = production
        production.start_group(run_number, list(members.values()), position, now)
        servers = self.servers.list_new_workers(production)
        if is_takeover:
            production.adopt_ownerships([*members.values(), *servers])
        if is_takeover and (job := self._group_log.job).is_mixture:
            self._weight_changer = WeightChanger(
                self._group_log.store, job, point, production.weight_queue, self._submit_log_task
            )
        self.group = self._last_group = group = Group(
            run_number,
            self._settings,
            join,
            members,
            production,
            position,
            self._timeouts,
            now,
            planner,
        )
        self._run_numbers.add(run_number)
        group.checkpoints = GroupCheckpoints(
            self._group_log,
            run_number,
            join.world_size,
            self._settings.replica_count,
            self._timeouts,
            lambda: production.log,
            production.validator,
            self._submit_task,
            group.send_outcome,
            partial(self._fail_group, run_number),
            production.next_blocks,
        )
        if is_takeover:
            self._open_checkpoints.refuse_all()
        steps = range(starter.record.result().resumed_step, join.step)
        self._open_checkpoints.add_group(group, steps, starter.group.position)
        logged_item = production.log.head_item if is_takeover else None
        for worker in members.values():
            assert worker.join
            numbers = [ownership.number for ownership in production.table.list_ownerships(worker)]
            start = self._create_start(
                group,
                worker.join.join_number,
                numbers,
                logged_item,
                is_new=not worker.join.last_run_number,
            )
            worker.link.send_message(start)
            worker.join, worker.run_number, worker.receive_time = None, run_number, now
        for worker in servers:
            self._admit_server(worker, group, logged_item)
        group.stream.update_window()
        if is_takeover:
            production.send_phases()
        for worker in members.values():
            if worker.hello.is_departing:
                production.move_splits_from(worker)
        self._standby_time, self._check_time = now + _STANDBY_SECONDS / 2, now
        logger.info("Run %d starts at step %d on %d ranks", run_number, join.step, join.world_size)

    def _admit_server(self, worker: Worker, group: Group, logged_item: int | None) -> None:
        group.production.add_server(worker)
        numbers = [ownership.number for ownership in group.production.table.list_ownerships(worker)]
        worker.link.send_message(self._create_start(group, 0, numbers, logged_item, is_new=True))

    def _create_start(
        self,
        group: Group,
        join_number: int,
        numbers: list[int],
        logged_item: int | None,
        *,
        is_new: bool = False,
    ) -> GroupStart:
        production = group.production
        return GroupStart(
            join_number,
            group.run_number,
            self._coordinator_id,
            group.first_position,
            production.log.split_count,
            production.source_names,
            numbers,
            logged_item,
            production.empty_state if is_new else None,
        )
