"""One call of `join_group`, and the worker's membership of that group."""

import math
from collections import deque
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

from exactstream.checkpoint.records import CheckpointEntry
from exactstream.coordination.messages import (
    Activity,
    CheckpointKey,
    CheckpointOutcome,
    CursorReport,
    DependencyResult,
    StopDecision,
    StopProposal,
    StopQuery,
)
from exactstream.coordination.stopping import StopParticipant
from exactstream.coordination.worker.pending_reports import PendingReports
from exactstream.elastic.member.links import CoordinatorLinks
from exactstream.elastic.member.plans import (
    FetchDepth,
    Fetcher,
    PlanQueue,
    PreviewFetch,
    StepListener,
)
from exactstream.elastic.messages import (
    AckRequest,
    GroupEvent,
    GroupRequest,
    GroupStart,
    MemberPlans,
    ModelPosition,
    Position,
)
from exactstream.errors import CheckpointError, GroupError, RunSupersededError
from exactstream.options import TimeoutOptions


class JoinRequest(NamedTuple):
    """The fields of a `GroupJoin` that the trainer chooses."""

    group_id: str
    rank: int
    world_size: int
    replica_index: int
    step: int
    position: ModelPosition | None
    timeout_seconds: float


class GroupListener(StepListener, Protocol):
    """The consumer's side of one `Membership`. No method may block."""

    stop_participant: StopParticipant

    def start_group(self, start: GroupStart) -> None: ...

    def end_group(self, error: Exception) -> None:
        """The join has failed, or no further step may be delivered."""

    def finish_checkpoint(self, key: CheckpointKey, result: CheckpointEntry | Exception) -> None:
        """Called exactly once for each report, also after the group's end."""


class Membership:
    """Any thread may create one. The consumer's side calls the first group of methods.

    Attributes:
        start, plans: Set once the group has started.
        error: Why the join or the membership has ended.
        receive_time: Of the last message from the group's coordinator.
        consumptions: Any thread may add arguments of `record_consumption` for `check_timers`.
    """

    def __init__(
        self,
        request: JoinRequest,
        listener: GroupListener,
        coordinators: CoordinatorLinks,
        timeouts: TimeoutOptions,
        take_activity: Callable[[], Activity | None],
    ) -> None:
        self._take_activity = take_activity
        self.request = request
        self.start: GroupStart | None = None
        self.plans: PlanQueue | None = None
        self.error: Exception | None = None
        self.receive_time = math.inf
        self.consumptions: deque[tuple[Position, float]] = deque()
        self._listener = listener
        self._preview: PreviewFetch | None = None  # Until the first plan.
        self._coordinators = coordinators
        self._reports = PendingReports(self._send_report, timeouts, listener.finish_checkpoint)
        self._is_admitted = False  # Whether the coordinator knows the connection as a member's.
        # What a new connection must repeat, since no outcome shows that it has arrived.
        self._unanswered_reports: list[CursorReport | DependencyResult] = []
        self._is_changing = False  # According to the last outcome.
        self._stop_proposal: StopProposal | None = None

    @property
    def coordinator_id(self) -> str:
        return self.start.coordinator_id if self.start else ""

    @property
    def awaits_outcomes(self) -> bool:
        return not self._reports.is_empty

    @property
    def is_interrupted(self) -> bool:
        """Whether a checkpoint that fails now does so because of a change or a lost coordinator."""
        return self.error is not None or not self._is_admitted or self._is_changing

    def record_consumption(self, position: Position, now: float) -> None:
        if self.plans and not self.error:
            self.plans.record_consumption(position, now)

    def drain_consumptions(self) -> None:
        while self.consumptions:
            self.record_consumption(*self.consumptions.popleft())

    def report_checkpoint(self, report: CursorReport, now: float) -> None:
        if self.error:
            self._listener.finish_checkpoint(report.key, _create_refusal(self.error))
        else:
            self._reports.send_report(report, now)

    def report_dependency(self, result: DependencyResult, now: float) -> None:
        self._reports.send_dependency_result(result, now)

    def request_stop(self) -> None:
        participant = self._listener.stop_participant
        if self.start and not self.error and (proposal := participant.create_proposal()):
            self._stop_proposal = proposal
            self._send_request(proposal)

    # The methods for `MemberSession`.

    def set_preview(self, preview: PreviewFetch | None) -> None:
        if self._preview:
            self._preview.cancel()
        self._preview = preview

    def handle_start(
        self, start: GroupStart, depth: FetchDepth, fetcher: Fetcher, now: float
    ) -> None:
        self.start, self.receive_time, self._is_admitted = start, now, True
        if self._preview and self._preview.coordinator_id != start.coordinator_id:
            self.set_preview(None)
        self.plans = PlanQueue(start.position, depth, fetcher, self._listener, self._send_request)
        self.plans.reports_each_step = self.request.rank == self.request.replica_index == 0
        self._listener.start_group(start)
        if self._listener.stop_participant.is_requested:
            self.request_stop()

    def handle_event(self, event: GroupEvent, now: float) -> None:
        message = event.message
        if isinstance(message, CheckpointOutcome):
            self._unanswered_reports = [r for r in self._unanswered_reports if r.key > message.key]
            self._is_changing = message.is_during_change
            self._reports.handle_outcome(message, now)
        elif isinstance(message, MemberPlans) and self.plans:
            preview, self._preview = self._preview, None
            self.plans.add_plans(message, preview)
        elif isinstance(message, AckRequest) and self.plans:
            self.plans.add_ack_request(message.stop_step)
        elif isinstance(message, StopQuery):
            self.request_stop()
        elif isinstance(message, StopDecision):
            self._listener.stop_participant.set_decision(message.step)

    def handle_disconnect(self, reason: str) -> None:
        """An outcome may be lost with the link, and none is sent again."""
        if self._is_admitted:
            self._is_admitted = False
            self._abandon_reports(f"the connection to the coordinator was lost ({reason})")

    def handle_reconnect(self) -> None:
        self._is_admitted = True
        for report in self._unanswered_reports:
            self._send_request(report)
        if self.plans:
            self.plans.repeat_requests()
        if self._stop_proposal:
            self._send_request(self._stop_proposal)

    def check_timers(self, now: float) -> None:
        self.drain_consumptions()
        self._reports.check_timers(now)
        if self.plans:
            self.plans.check_timers()
        if now - self.receive_time > self.request.timeout_seconds:
            cause = (
                f"the coordinator of group {self.request.group_id} has not answered for "
                f"timeout_seconds={self.request.timeout_seconds:g}"
            )
            self.end(GroupError(cause), keeps_steps=True)
            self._abandon_reports(cause)

    def end(self, error: Exception, *, keeps_steps: bool = False) -> None:
        """With `keeps_steps`, the consumer gets `error` only after the steps that it has."""
        if self.error:
            return
        self.error = error
        self.set_preview(None)
        if not keeps_steps:
            self._listener.end_group(error)
        elif self.plans and not self.plans.has_ended:
            self._listener.end_steps(error)
        if self.plans:
            self.plans.close()
        stop_error = None if isinstance(error, GroupError) else error
        self._listener.stop_participant.set_decision(None, stop_error)
        if not self._is_admitted:
            self._reports.refuse_all(_create_refusal(error))

    def close(self, error: Exception) -> None:
        self.end(error)
        self._abandon_reports(str(error))

    def _abandon_reports(self, cause: str) -> None:
        self._reports.abandon_committable(cause)
        self._reports.withdraw_dependent(_create_refusal(GroupError(cause)))

    def _send_report(self, message: CursorReport | DependencyResult) -> None:
        self._unanswered_reports.append(message)
        self._send_request(message)

    def _send_request(self, message: Any) -> None:
        if self.start and self._is_admitted:
            request = GroupRequest(self.start.run_number, message, self._take_activity())
            self._coordinators.send_message(self.start.coordinator_id, request)


def _create_refusal(cause: Exception) -> Exception:
    if isinstance(cause, RunSupersededError):
        return cause
    return CheckpointError(f"the checkpoint was refused: {cause}")
