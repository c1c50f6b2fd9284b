"""A worker's state machine."""

import threading
from typing import Protocol

import msgspec
from msgspec.structs import replace

from exactstream.checkpoint.records import CheckpointEntry
from exactstream.checkpoint.skips.replay import ReplayTask
from exactstream.coordination.channel import (
    Connection,
    decode_frame,
    get_heartbeat_seconds,
    get_overdue_seconds,
)
from exactstream.coordination.coordinator.membership import WRONG_TOKEN_REASON
from exactstream.coordination.messages import (
    NO_JOB,
    PROTOCOL_VERSION,
    Abort,
    Assignment,
    CheckpointKey,
    CheckpointOutcome,
    ConfirmationEnd,
    CursorReport,
    DependencyResult,
    ErrorDescription,
    Heartbeat,
    HeartbeatReply,
    HeartbeatRequest,
    Join,
    Leave,
    LocationMarker,
    LogProgress,
    PositionRequest,
    Reassignment,
    ReassignmentReply,
    Rejection,
    Release,
    ReplayReport,
    RestartDecision,
    RestartVote,
    RunSettings,
    SampleAck,
    SessionEnd,
    SettingsRequest,
    Shutdown,
    StopDecision,
    StopQuery,
)
from exactstream.coordination.stopping import StopParticipant
from exactstream.coordination.worker.channel import WorkerChannel
from exactstream.coordination.worker.log_tracker import LogTracker
from exactstream.coordination.worker.pending_reports import PendingReports
from exactstream.errors import (
    CheckpointError,
    CoordinationError,
    RunSupersededError,
    TooManyBadRowsError,
    TransformError,
)
from exactstream.exchange.messages import ExchangeEvent, ExchangeRequest
from exactstream.metrics import Stall
from exactstream.options import TimeoutOptions
from exactstream.order.events import (
    Confirmation,
    Message,
    PlannerEvent,
    ProbeFailure,
    SequencerEvent,
)
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState

# A `Join` has only the digest of larger settings, such as long schedules.
_MAX_JOIN_SETTINGS_BYTES = 64 << 10
_EXCHANGE_HINT = (
    "Its items move between ranks. If that rank is only behind, keep the ranks in step, or raise "
    "prefetch_rows and max_bytes so that it can prepare the steps in between"
)


class WorkerListener(Protocol):
    """The loader's side of a `WorkerSession`. No method may block."""

    def start_prefetch(self, state: JobState, generation: int, job: JobSettings | None) -> None:
        """Discard any earlier prefetch. Pass `generation` to `send_event`.

        `job` replaces the loader's settings during a replay.
        """

    def start_replay(self, task: ReplayTask) -> None:
        """Take the steps of `task` from the last prefetch, and then call `report_replay`."""

    def start_run(self, checkpoint: CheckpointEntry | None, run_number: int) -> None:
        """The last prefetch is final, and its steps may be delivered after `delivery_event`."""

    def handle_event(self, event: PlannerEvent) -> None: ...

    def finish_checkpoint(self, key: CheckpointKey, result: CheckpointEntry | Exception) -> None:
        """Called exactly once for each report."""

    def finish_session(self, error: Exception | None) -> None:
        """Called once: with None after `leave_run`, or with the error that ends the run."""

    def check_timers(self, now: float) -> None: ...

    def get_heartbeat(self) -> Heartbeat: ...


class ExchangeListener(Protocol):
    def handle_message(self, message: ExchangeEvent) -> None: ...

    def handle_shutdown(self, reason: str) -> None: ...


class WorkerSession:
    """Joins one run and stays in it. `now` is a monotonic time in seconds.

    While `needs_connection` is true, the transport connects and calls `attach_connection`: to the
    newest published coordinator until `is_started`, and then only to the same one.
    """

    def __init__(
        self,
        settings: RunSettings,
        worker: int,
        nonce: str,
        timeouts: TimeoutOptions,
        listener: WorkerListener,
        now: float,
        host_name: str = "",
    ) -> None:
        self.channel = WorkerChannel(timeouts, now)
        self.stop_participant = StopParticipant()
        self.log_tracker = LogTracker()
        self.delivery_event = threading.Event()  # Set once the first step needs no `SampleAck`.
        self.restart_event = threading.Event()  # Set once no `RestartDecision` is outstanding.
        self.restart_refusal: Exception | None = None
        self.is_started = False
        self.is_closing = self.is_failing = False
        self.is_finished = False
        self.error: Exception | None = None  # The argument of `finish_session`.
        self.confirmed_round = 0
        self.replay_count = 0  # The finished ones. It is the same on all workers.
        self.token = ""  # The secret of the attached coordinator, which identifies its run.
        self.marker_name = ""  # The transport looks for it, clears it, and calls `confirm_marker`.
        self.start_hint = ""  # A possible cause for the error at `join_seconds`.
        self.stall: Stall | None = None  # That of the job.
        self.exchange: ExchangeListener | None = None
        self._reported_cause: str | None = None
        self._settings = settings
        self._join = Join(PROTOCOL_VERSION, "", worker, nonce, settings, host_name)
        if len(msgspec.msgpack.encode(settings)) > _MAX_JOIN_SETTINGS_BYTES:
            counts = RunSettings(NO_JOB, settings.world_size, settings.replica_count)
            digest = settings.compute_digest()
            self._join = replace(self._join, settings=counts, settings_digest=digest)
        self._timeouts = timeouts
        self._listener = listener
        self._create_time = self._receive_time = self._heartbeat_time = now
        self._timer_time = now
        self._peer_wait_start_time, self._peer_wait_step = now, 0
        self._leave_time: float | None = None
        self._replay_report_time: float | None = None  # Until the next `Reassignment`.
        self._state: JobState | None = None
        self._replay: ReplayTask | None = None
        self._is_delivering = False
        self._generation = 0
        self._held_events: list[SequencerEvent] = []
        self._reports = PendingReports(
            self.channel.send_message, timeouts, listener.finish_checkpoint
        )
        self._awaited = ""
        self._pipeline_error: Exception | None = None
        self._confirmation_end: str | None = None
        self._final_error: Exception | None = None  # Set once no report can be committed.

    @property
    def needs_connection(self) -> bool:
        return self.channel.needs_connection and not self._final_error

    @property
    def _awaits_marker(self) -> bool:
        return self._join.needs_marker and not self.channel.is_admitted

    def attach_connection(
        self, connection: Connection, token: str, now: float, *, needs_marker: bool = False
    ) -> None:
        self.channel.attach_connection(connection, now)
        self.token, self._join = token, replace(self._join, token=token, needs_marker=needs_marker)
        self.channel.send_unnumbered(self._join)
        self.channel.resend_messages()

    def confirm_marker(self, token: str) -> None:
        """Join the coordinator with `token`, whose marker is in this worker's location."""
        if token == self.token and self._awaits_marker:
            self._join = replace(self._join, needs_marker=False)
            self.channel.send_unnumbered(self._join)

    def receive_frame(self, frame: bytes, now: float) -> None:
        """Process a frame from `channel.connection`."""
        try:
            envelope = decode_frame(frame)
            if isinstance(envelope.message, Rejection):
                raise CoordinationError(envelope.message.reason)
            is_new = self.channel.accept_envelope(envelope)
        except CoordinationError as error:
            if str(error) == WRONG_TOKEN_REASON:  # Another coordinator has the port now.
                self.channel.record_refusal(str(error))
            elif self.channel.connection:
                self.channel.detach_connection(self.channel.connection, str(error))
            return
        # The first also arrives while the worker's messages are lost, the others before admission.
        if not isinstance(envelope.message, HeartbeatRequest | LocationMarker | SettingsRequest):
            self._receive_time = now
            self.channel.record_answer(now)
        if is_new:
            self._handle_message(envelope.message)

    def find_connection_error(self) -> CoordinationError | None:
        """Return an error if the coordinator of the started run has exited or is unreachable."""
        is_urgent = self.is_failing or self._leave_time is not None
        if not self.is_started or self._final_error:
            return None
        loss = self.channel.describe_loss(is_urgent=is_urgent)
        return CoordinationError(f"{self.describe_awaited()} {loss}") if loss else None

    def send_event(self, generation: int, event: SequencerEvent) -> None:
        if generation != self._generation:
            return
        if isinstance(event, ProbeFailure):
            self._pipeline_error = ErrorDescription(event.error_type, event.message).to_error()
        if not self._final_error:
            if self.is_started:
                self.channel.send_message(event)
            else:
                self._held_events.append(event)

    def send_exchange_message(self, message: ExchangeRequest) -> None:
        if not self._final_error:
            self.channel.send_message(message)

    def report_cursors(self, report: CursorReport) -> None:
        if self._final_error:
            self._listener.finish_checkpoint(report.key, self._final_error)
        else:
            self._reports.send_report(report, self._timer_time)

    def report_dependency(self, result: DependencyResult) -> None:
        self._reports.send_dependency_result(result, self._timer_time)

    def report_replay(self, report: ReplayReport) -> None:
        self._replay_report_time = self._timer_time
        self.channel.send_message(report)

    def request_position(self, item_count: int) -> None:
        if not self._final_error:
            self.channel.send_message(PositionRequest(item_count))

    def vote_for_restart(self) -> None:
        if not self.restart_event.is_set():
            self.channel.send_message(RestartVote())

    def request_stop(self) -> None:
        if self.is_started and (proposal := self.stop_participant.create_proposal()):
            self.channel.send_message(proposal)

    def send_heartbeat(self) -> None:
        if self._awaits_marker:  # The coordinator would reject the connection.
            return
        heartbeat = self._get_heartbeat()
        self.channel.send_unnumbered(
            replace(
                heartbeat,
                is_failing=self.is_failing,
                consumed_step=heartbeat.step if self._is_delivering else 0,
                is_final=self.is_finished or self._leave_time is not None,
            )
        )

    def leave_run(self, leave: Leave, now: float) -> None:
        self._leave_time, self.is_closing = now, True
        if self.is_started and not self._final_error:
            self.send_heartbeat()
            self.channel.send_message(leave)
        else:
            self.finish_session(None)

    def check_timers(self, now: float) -> None:
        if self.is_finished:
            return
        self._timer_time = now
        self._listener.check_timers(now)
        heartbeat, receive_idle_seconds = self._get_heartbeat(), now - self._receive_time
        cause = heartbeat.stall.cause if heartbeat.stall else None
        is_due = now - self._heartbeat_time >= get_heartbeat_seconds(self._timeouts)
        if is_due or cause != self._reported_cause:
            self._heartbeat_time, self._reported_cause = now, cause
            self.send_heartbeat()
        if receive_idle_seconds > get_overdue_seconds(self._timeouts):
            is_awaited = cause and not self._final_error
            self.stall = (
                Stall("rank", receive_idle_seconds, "does not answer") if is_awaited else None
            )
        self.channel.check_timers(now)
        if receive_idle_seconds > self._timeouts.checkpoint_seconds:
            self._reports.abandon_committable(f"no answer from {self.describe_awaited()}")
        self._reports.check_timers(now)
        if error := self.find_connection_error() or self._find_timeout(heartbeat, now):
            self.finish_session(error)

    def finish_session(self, error: Exception | None) -> None:
        if self.is_finished:
            return
        self.is_finished, self.error = True, error
        self.send_heartbeat()
        self._close_channel()
        cause = str(error or "the loader is closed")
        self.log_tracker.end_waits(cause, error)
        if isinstance(error, RunSupersededError):
            self._refuse_checkpoints(error)
        elif not self._final_error:
            self._reports.abandon_committable(cause)
            self._refuse_checkpoints(CheckpointError(f"the checkpoint was refused: {cause}"))
        self.stop_participant.set_decision(None, error)
        self.restart_event.set()
        self._listener.finish_session(error)

    def _close_channel(self) -> None:
        self.channel.send_unnumbered(SessionEnd())
        self.channel.close_connection()

    def _get_heartbeat(self) -> Heartbeat:
        heartbeat = self._listener.get_heartbeat()
        if self._replay_report_time is None:
            return heartbeat
        return Heartbeat(heartbeat.step, self._timer_time - self._replay_report_time, True)

    def _handle_message(self, message: Message) -> None:
        if isinstance(message, PlannerEvent):
            if isinstance(message, Confirmation):
                self.confirmed_round = message.confirmed_round
            self._listener.handle_event(message)
        elif isinstance(message, ExchangeEvent) and self.exchange:
            self.exchange.handle_message(message)
        elif isinstance(message, Assignment):
            self._handle_assignment(message)
        elif isinstance(message, Reassignment):
            self._handle_reassignment(message)
        elif isinstance(message, LogProgress):
            self.log_tracker.set_progress(message)
        elif isinstance(message, SampleAck):
            self.delivery_event.set()
        elif isinstance(message, HeartbeatReply):
            self._awaited, self.stall = message.awaited, message.stall
            if message.awaits_dependency:
                self._reports.progress_time = self._receive_time
        elif isinstance(message, ConfirmationEnd):
            self._confirmation_end = message.reason
        elif isinstance(message, CheckpointOutcome):
            self._reports.handle_outcome(message, self._receive_time)
        elif isinstance(message, RestartDecision):
            self.restart_refusal = message.refusal.to_error() if message.refusal else None
            self.restart_event.set()
        elif isinstance(message, StopQuery):
            self.request_stop()
        elif isinstance(message, StopDecision):
            self.stop_participant.set_decision(message.step)
        elif isinstance(message, Abort):
            error = message.error.to_error()
            if (
                isinstance(error, TooManyBadRowsError | TransformError)
                and not message.is_committing
            ):
                self._refuse_checkpoints(error)
            self.finish_session(error)
        elif isinstance(message, Release):
            self.finish_session(None)
        elif isinstance(message, HeartbeatRequest):
            self.send_heartbeat()
        elif isinstance(message, LocationMarker):
            self.marker_name = message.name
        elif isinstance(message, SettingsRequest):
            join = replace(self._join, settings=self._settings, settings_digest="")
            self.channel.send_unnumbered(join)
        elif isinstance(message, Shutdown):
            self._handle_shutdown(message.reason)

    def _handle_shutdown(self, reason: str) -> None:
        """Deliver the steps that need no further confirmation, and refuse everything else."""
        self._close_channel()
        self.delivery_event.set()
        self.restart_event.set()
        self._confirmation_end = self._confirmation_end or reason
        self.log_tracker.end_waits(reason)
        self._refuse_checkpoints(CheckpointError(f"the checkpoint was refused: {reason}"))
        self.stop_participant.set_decision(None)
        if self.exchange:
            self.exchange.handle_shutdown(reason)
        if self._leave_time is not None:
            self.finish_session(None)

    def _handle_assignment(self, assignment: Assignment) -> None:
        if self.is_started:
            return
        if (assignment.state, assignment.replay) != (self._state, self._replay):
            self._start_prefetch(assignment)
        if assignment.run_number is not None:
            self.is_started = True
            self._awaited = ""
            for event in self._held_events:
                self.channel.send_message(event)
            if self.stop_participant.is_requested:
                self.request_stop()
            self._start_assignment(assignment)

    def _handle_reassignment(self, message: Reassignment) -> None:
        if self.is_closing:
            return
        self._replay_report_time = None
        self.replay_count += 1
        if not message.keeps_steps:
            self.channel.send_message(ReassignmentReply())
            self._start_prefetch(message.assignment)
        self._start_assignment(message.assignment)

    def _start_prefetch(self, assignment: Assignment) -> None:
        self._state, self.confirmed_round = assignment.state, 0
        self._generation += 1
        self._held_events.clear()
        self._replay = replay = assignment.replay
        job = replay.settings if replay else None
        self._listener.start_prefetch(assignment.state, self._generation, job)

    def _start_assignment(self, assignment: Assignment) -> None:
        if assignment.replay:
            self._listener.start_replay(assignment.replay)
        else:
            self._is_delivering = True
            if not assignment.awaits_samples:
                self.delivery_event.set()
            self._listener.start_run(assignment.checkpoint, assignment.run_number or 0)

    def describe_awaited(self) -> str:
        if self.channel.is_admitted:
            return self._awaited or "other ranks"
        return f"the coordinator at rank 0 ({self.channel.problem})"

    def _refuse_checkpoints(self, error: Exception) -> None:
        """Fail the pending checkpoints and all later ones, none of which can be saved."""
        self._final_error = error
        self._reports.refuse_all(error)

    def _find_timeout(self, heartbeat: Heartbeat, now: float) -> Exception | None:
        awaits_samples = self._is_delivering and not self.delivery_event.is_set()
        awaits_round = heartbeat.is_waiting_for_peers and not heartbeat.is_waiting_for_items
        if awaits_round and self._confirmation_end and not awaits_samples:
            return CoordinationError(
                f"step {heartbeat.step} cannot be confirmed: {self._confirmation_end}"
            )
        if self._final_error:  # No coordinator is left to abort the run.
            return self._pipeline_error if heartbeat.wait_seconds else None
        name, limit = "peer_seconds", self._timeouts.peer_seconds
        if not self.is_started:
            name, limit = "join_seconds", self._timeouts.join_seconds
            operation, seconds = "the start of the run", now - self._create_time
        elif self._leave_time is not None:
            operation, seconds = "closing the loader", now - self._leave_time
        else:
            # `wait_seconds` also counts this process's pauses, and the wait for its own rows.
            if not heartbeat.is_waiting_for_peers or heartbeat.step != self._peer_wait_step:
                self._peer_wait_start_time, self._peer_wait_step = now, heartbeat.step
            wait_seconds = min(heartbeat.wait_seconds, now - self._peer_wait_start_time)
            operation = f"step {heartbeat.step}"
            seconds = max(wait_seconds, now - self._receive_time)
        if seconds <= limit:
            return None
        return CoordinationError(
            f"{operation} waited longer than {name}={limit:g} for {self.describe_awaited()}"
            + (f". {_EXCHANGE_HINT}" if heartbeat.is_waiting_for_items else "")
            + (f". {self.start_hint}" if self.start_hint and not self.is_started else "")
        )
