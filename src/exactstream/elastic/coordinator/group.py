"""A started group: its members' plans, checkpoints, stop requests and departures."""

import math
import time
from typing import Any

from msgspec.structs import replace

from exactstream.checkpoint.status import RunStatus
from exactstream.coordination.coordinator.quorum import create_refusal
from exactstream.coordination.coordinator.timeline import TimelineRecorder
from exactstream.coordination.messages import (
    CheckpointOutcome,
    CursorReport,
    DependencyResult,
    ErrorDescription,
    RunSettings,
    StopProposal,
)
from exactstream.coordination.stopping import StopCollector
from exactstream.elastic.checkpoints import DISCONNECT_REASON, END_REASON, GroupCheckpoints
from exactstream.elastic.coordinator.plan_stream import PlanStream
from exactstream.elastic.coordinator.plans import StepPlanner
from exactstream.elastic.coordinator.production import LogProducer
from exactstream.elastic.coordinator.stalls import GroupStalls
from exactstream.elastic.coordinator.steps import StepCutter
from exactstream.elastic.coordinator.workers import Worker, broadcast_message
from exactstream.elastic.messages import (
    AckRequest,
    Consumption,
    GroupEnd,
    GroupEvent,
    GroupJoin,
    LeaveAck,
    PlanAck,
    PlanRequest,
    Pong,
    Position,
)
from exactstream.errors import GroupError
from exactstream.options import TimeoutOptions
from exactstream.order.batch_sizes import apply_world_size

UNKNOWN_ITEM = -1  # As a position's `item_number`, while the log has not reached its step.
_STALL_SECONDS = 0.25
_FINAL_STATUS_SECONDS = 1.0  # How long the coordinator's closing host waits for the others.
_FINAL_WRITE_SECONDS = 5.0  # How much longer it waits for the store, once the group has ended.


class Group:
    """A member is identified by `replica_index * world_size + rank`.

    Attributes:
        members: The workers that are still in the group.
        checkpoints: Set by the creator.
        has_final_status: Whether the store has a status in which it `has_ended`.
    """

    checkpoints: GroupCheckpoints

    def __init__(
        self,
        run_number: int,
        settings: RunSettings,
        join: GroupJoin,
        members: dict[int, Worker],
        production: LogProducer,
        position: Position,
        timeouts: TimeoutOptions,
        now: float,
        planner: StepPlanner | None = None,
    ) -> None:
        """`position` is that of `join.step`, or the last one in the log."""
        job, world_size = apply_world_size(settings.job, join.world_size), join.world_size
        self.run_number = run_number
        self.settings = replace(settings, job=job, world_size=world_size)
        self.members = members
        self.production = production
        self.first_position = position
        if position.step != join.step:
            self.first_position = Position(position.lineage_id, join.step, UNKNOWN_ITEM)
        self._group_id, self.timeout_seconds = join.group_id, join.timeout_seconds
        self._all_members = dict(members)  # Also those that have left.
        self._indices = {worker.worker_id: index for index, worker in members.items()}
        self._all_indices = dict(self._indices)
        self._leave_times = dict.fromkeys(self.settings.list_missing_workers(members), now)
        self._cutter = StepCutter(
            job,
            production.log,
            position,
            join.step,
            production.omitted_steps,
            production.skipped_steps,
        )
        self._planner = planner or StepPlanner(production, world_size, settings.balance)
        self.stream = PlanStream(
            job,
            production,
            self._cutter,
            self._planner,
            world_size,
            dict.fromkeys(members, join.step),
            self.send_message,
        )
        self._stop_collector = StopCollector(self.settings, self, timeouts.checkpoint_seconds)
        self._stalls, self._stall_time = GroupStalls(world_size), now
        all_members = self._all_members
        self.timeline = TimelineRecorder(world_size, lambda i: all_members[i].hello.host_name)
        self._held_reports: list[tuple[int, CursorReport | DependencyResult]] = []
        self._leave_steps: dict[int, int] = {}  # Until the `LeaveAck`.
        self._ack_steps = dict.fromkeys(members, join.step)
        self._requested_ack_step = join.step
        self._has_new_acks = self.has_final_status = False
        self._final_steps: dict[int, int] = {}  # Of the members that have closed; 0 after errors.
        self._released_servers: set[Worker] = set()
        self._host_exit_time = math.inf
        self._host_step = 0  # Set once a host that ends the job stops waiting for the others.

    @property
    def is_closed(self) -> bool:
        return len(self._final_steps) == self.settings.worker_count

    @property
    def has_ended(self) -> bool:
        return self.is_closed or self._host_step > 0

    def find_index(self, worker: Worker) -> int | None:
        index = self._indices.get(worker.worker_id)
        return index if index is not None and self.members.get(index) is worker else None

    def send_message(self, worker: int, message: Any) -> None:
        if member := self.members.get(worker):
            member.link.send_message(GroupEvent(self.run_number, message))

    def send_outcome(self, index: int, outcome: CheckpointOutcome) -> None:
        """A member awaits it even after it has joined another group."""
        if outcome.error and self._leave_times:
            outcome = replace(outcome, is_during_change=True)
        if worker := self._all_members.get(index):
            worker.link.send_message(GroupEvent(self.run_number, outcome))

    def handle_message(self, index: int, message: object, now: float) -> None:
        if isinstance(message, Consumption):
            self.stream.add_consumption(index, message)
        elif isinstance(message, PlanRequest):
            self.stream.request_step(index, message.step)
        elif isinstance(message, PlanAck):
            if index in self._ack_steps:
                self._ack_steps[index], self._has_new_acks = message.stop_step, True
        elif isinstance(message, StopProposal):
            self._stop_collector.add_proposal(index, message.step, now)
        elif isinstance(message, CursorReport | DependencyResult):
            self._held_reports.append((index, message))
            self._pass_reports(now)

    def add_late_result(self, worker: Worker, result: DependencyResult, now: float) -> None:
        """The worker has left the group, or the group has ended."""
        if (index := self._all_indices.get(worker.worker_id)) is not None:
            self.handle_message(index, result, now)

    def list_dependent_workers(self) -> list[Worker]:
        return [self._all_members[index] for index in sorted(self.checkpoints.dependent_members)]

    def refuse_dependencies(self, worker: Worker, reason: str = DISCONNECT_REASON) -> None:
        """Stop waiting for the worker's `commit_after` futures."""
        if (index := self._all_indices.get(worker.worker_id)) is not None:
            self.checkpoints.disconnect_member(index, reason)
            self._held_reports += [
                (index, DependencyResult(report.key, reason))
                for sender, report in self._held_reports
                if sender == index and isinstance(report, CursorReport) and report.has_dependency
            ]

    def can_readmit(self, worker: Worker) -> bool:
        return self._indices.get(worker.worker_id, -1) in self._leave_times

    def readmit_member(self, worker: Worker) -> None:
        """Continue with a member on its new connection, after its `GroupStart`."""
        index = self._indices[worker.worker_id]
        del self._leave_times[index]
        self.members[index] = worker
        self._all_members[index] = worker
        self.production.assigner.readmit_worker(worker)
        self.stream.resume_offers()
        self.stream.repeat_plans(index, worker.hello.next_plan_step)
        self._stop_collector.query_worker(index)
        self._stop_collector.repeat_decision(index)
        if self._leave_steps:
            self.send_message(index, AckRequest(self._requested_ack_step))

    def remove_member(self, worker: Worker, now: float) -> None:
        """Unless it has only disconnected, it does not return."""
        if (index := self.find_index(worker)) is None:
            return
        del self.members[index]
        self._leave_steps.pop(index, None)
        self._has_new_acks = True
        end_step = self.stream.end_step
        if not (worker.is_closing and end_step is not None):
            self._leave_times[index] = now
        if worker.is_connected or worker.is_closing:
            del self._indices[worker.worker_id]
            self._close_member(index)
        else:
            self.stream.suspend_offers(now)

    def add_leave_request(self, index: int, step: int) -> None:
        """Release the member once the others no longer need it for the steps before `step`."""
        self._leave_steps[index] = self._final_steps[index] = step
        self.refuse_dependencies(self.members[index], "it closed before its commit_after finished")
        self._close_member(index)
        if step > self._requested_ack_step:
            self._requested_ack_step = step
            for other in self._ack_steps:
                self.send_message(other, AckRequest(step))

    def advance(self, now: float) -> bool:
        """Return whether it should be called again at once."""
        has_planned = self.checkpoints.are_samples_stored and self.stream.advance(now)
        self._pass_reports(now)
        self.checkpoints.advance(now)
        if (awaited_item := self.stream.find_awaited_item()) and (
            failure := self.production.assigner.find_failure(awaited_item)
        ):
            raise failure.error.to_error()
        return has_planned

    def release_members(self, coordinator_id: str, now: float) -> None:
        """The host of the coordinator also waits for checkpoints, the final status and servers."""
        if not (self._leave_steps and self._has_new_acks):
            return
        received_step = min(
            (step for index, step in self._ack_steps.items() if index in self.members),
            default=self._requested_ack_step,
        )
        self._has_new_acks, servers = False, self.production.assigner.servers
        for index, step in list(self._leave_steps.items()):
            end_step = self.stream.end_step
            if is_final := end_step is not None and end_step <= step <= received_step:
                broadcast_message(
                    (w for w in servers if w not in self._released_servers), LeaveAck()
                )
                self._released_servers.update(servers)
            hosted = self.members[index].hello.hosted
            if hosted and hosted.address.coordinator_id == coordinator_id:
                self._host_exit_time = min(self._host_exit_time, now + _FINAL_STATUS_SECONDS)
                if now >= self._host_exit_time and not self.members[index].hello.is_departing:
                    self._host_step = step
                exit_time = self._host_exit_time + _FINAL_WRITE_SECONDS * self.has_ended
                # The coordinator's exit can reset a connection before a server has read it.
                is_pending = not self.has_final_status or (is_final and bool(servers))
                if (is_pending and now < exit_time) or not self.checkpoints.is_idle:
                    self._has_new_acks = True
                    continue
            if step <= received_step:
                del self._leave_steps[index]
                self.members[index].link.send_message(LeaveAck())

    def find_timeout(self, now: float) -> Exception | None:
        cutoff_time = now - self.timeout_seconds
        missing = [index for index, left in self._leave_times.items() if left < cutoff_time]
        missing += (i for i, worker in self.members.items() if worker.receive_time < cutoff_time)
        if missing:
            return GroupError(
                f"group {self._group_id!r} has lacked {self.settings.describe_workers(missing)} "
                f"for timeout_seconds={self.timeout_seconds:g}"
            )
        timeout = self._stop_collector.find_timeout(now)
        return GroupError(str(timeout)) if timeout else None

    def has_live_member(self, now: float) -> bool:
        cutoff_time = now - self.timeout_seconds
        return any(
            worker.is_connected and not worker.is_closing and worker.receive_time >= cutoff_time
            for worker in self._all_members.values()
        )

    def create_status(self, now: float) -> RunStatus:
        steps = [*self.stream.consumed_steps.values(), *filter(None, self._final_steps.values())]
        steps = steps or [self.first_position.step]
        get_ranks = self.settings.get_ranks
        is_stopped = self.is_closed and all(self._final_steps.values())
        is_stopped |= 0 < self._host_step == self.stream.end_step
        return RunStatus(
            run_number=self.run_number,
            time=time.time(),
            world_size=self.settings.world_size,
            min_step=min(steps),
            max_step=max(steps),
            slowest_ranks=[],
            stalled_ranks=[],
            awaited_ranks=[],
            disconnected_ranks=get_ranks(self._leave_times.keys() - self._final_steps),
            closed_ranks=get_ranks(self._final_steps),
            pending_checkpoints=self.checkpoints.list_pending(now),
            error=None,
            stall=self._stalls.stall,
            consumed_step=max(steps),
            stop_step=max(steps) if is_stopped else None,
            is_final=self._host_step > 0,
        ).add_timeline(self.timeline.create_timeline(min(steps), now))

    def update_stall(self, now: float) -> None:
        if now >= self._stall_time + _STALL_SECONDS:
            self._stall_time, is_blocked = now, self.stream.is_blocked
            log_seconds = self.production.measure_append_seconds(now) if is_blocked else 0.0
            members = {i: w for i, w in self._all_members.items() if not w.join}
            self._stalls.update_stall(members, self._find_awaited_worker(), log_seconds, now)
            self.timeline.add_stall(self._stalls.stall, now)

    def create_pong(self, worker: Worker) -> Pong:
        awaited = ""
        if owner := self._find_awaited_worker():
            awaited = f"the step log, or the owner of a split on {owner.hello.host_name}"
        elif self.stream.is_blocked:
            awaited = "an owner for the splits of a lost worker"
        return Pong(awaited, self._stalls.stall, worker is self._stalls.awaited_worker)

    def _find_awaited_worker(self) -> Worker | None:
        if not self.stream.is_blocked:
            return None
        awaited = self._planner.awaited_ownerships
        return awaited[-1].worker if awaited else self.production.find_awaited_worker()

    def end(self, error: BaseException) -> None:
        message = GroupEnd(self.run_number, ErrorDescription.from_error(error))
        for index, worker in self.members.items():
            worker.link.send_message(LeaveAck() if index in self._leave_steps else message)
        self.checkpoints.end()
        for index, report in self._held_reports:
            if isinstance(report, CursorReport):
                self.send_outcome(index, create_refusal(report.key, END_REASON))
        self._held_reports.clear()

    def _close_member(self, index: int) -> None:
        self.stream.consumed_steps.pop(index, None)
        self._ack_steps.pop(index, None)
        self._has_new_acks = True
        self._stop_collector.close_worker(index)
        self.checkpoints.close_member(index)

    def _pass_reports(self, now: float) -> None:
        if self._held_reports and (first := self._cutter.first_position):
            for index, message in self._held_reports:
                if isinstance(message, CursorReport) and message.slot == UNKNOWN_ITEM:
                    message = replace(message, slot=first.item_number)
                self.checkpoints.handle_message(index, message, now)
            self._held_reports.clear()
