"""The coordinator's state machine."""

import os
from concurrent.futures import Future
from functools import partial

from msgspec.structs import replace

from exactstream.checkpoint.run_log import ResumePoint, RunLog
from exactstream.checkpoint.status import STATUS_SECONDS, RunStatus
from exactstream.coordination.channel import (
    Connection,
    Envelope,
    decode_frame,
    encode_frame,
    get_idle_timeout_seconds,
    get_overdue_seconds,
)
from exactstream.coordination.coordinator.build_alignment import align_builds
from exactstream.coordination.coordinator.collector import CheckpointCollector
from exactstream.coordination.coordinator.liveness import LivenessCheck, LocationCheck
from exactstream.coordination.coordinator.log_waits import LogWaits
from exactstream.coordination.coordinator.log_writer import LogWriter, SubmitTask
from exactstream.coordination.coordinator.membership import Member, Membership, describe_difference
from exactstream.coordination.coordinator.replay_collector import ReplayCollector
from exactstream.coordination.coordinator.restarts import RestartCollector
from exactstream.coordination.coordinator.run_start import RunStart
from exactstream.coordination.coordinator.run_status import create_run_status
from exactstream.coordination.coordinator.stalls import StallCollector
from exactstream.coordination.coordinator.step_log_writer import StepLogWriter
from exactstream.coordination.coordinator.timeline import TimelineRecorder
from exactstream.coordination.coordinator.validating_planner import ValidatingPlanner
from exactstream.coordination.coordinator.weight_changer import WeightChanger, create_weight_queue
from exactstream.coordination.coordinator.worker_exits import WorkerExitTracker
from exactstream.coordination.location_markers import LocationMarkers
from exactstream.coordination.messages import (
    PROTOCOL_VERSION,
    Abort,
    CursorReport,
    DependencyResult,
    ErrorDescription,
    Heartbeat,
    HeartbeatReply,
    Join,
    Leave,
    Liveness,
    LivenessReply,
    LivenessRequest,
    PositionRequest,
    Reassignment,
    ReassignmentReply,
    Reconnection,
    Rejection,
    Release,
    ReplayReport,
    RestartVote,
    RunSettings,
    SampleAck,
    SessionEnd,
    SettingsRequest,
    Shutdown,
    StatusReply,
    StatusRequest,
    StopProposal,
)
from exactstream.coordination.stopping import StopCollector
from exactstream.errors import (
    ConfigurationError,
    CoordinationError,
    LaunchError,
    TooManyBadRowsError,
    TransformError,
)
from exactstream.exchange.messages import ExchangeRequest
from exactstream.exchange.planner import ExchangePlanner
from exactstream.options import TimeoutOptions
from exactstream.order.events import Message, SequencerEvent, SlotReport

# Replaces `reconnect_seconds` where a failing worker or a new launch is waiting.
_URGENT_EXIT_SECONDS = 0.5
_REPLAY_EXPLANATION = (
    "the first run after a rollback finds the rows of skip_steps by replaying them, which needs "
    "the transform and filters that those steps had. Start the job once with them, or run "
    "`exactstream rollback --cancel-skips`. The replay failed with:"
)


class Coordinator:
    """Admits the workers, starts the run, and relays their messages to planner and collector.

    `now` is a monotonic time in seconds. `LogWriter` describes the two `submit` functions.

    After a rollback with skipped steps, the workers first run the `ReplayTask`s of `run_log`. Each
    has its own planner, and ends with a `Reassignment`.
    """

    def __init__(
        self,
        settings: RunSettings,
        token: str,
        timeouts: TimeoutOptions,
        run_log: RunLog | None,
        submit_task: SubmitTask,
        submit_maintenance: SubmitTask | None = None,
    ) -> None:
        self.membership = Membership(settings, token, timeouts)
        self.error: ErrorDescription | None = None
        self._settings = settings
        self._settings_digest = settings.compute_digest()
        self._timeouts = timeouts
        self._run_log = run_log
        self._submit_task = submit_task
        self._start = RunStart(
            settings, self.membership, run_log, submit_task, self._start_run, self.abort_run
        )
        self.set_start_blocker = self._start.set_blocker
        self._submit_maintenance = submit_maintenance = submit_maintenance or submit_task
        self._location_check = (
            LocationCheck(lambda: run_log.store, submit_maintenance) if run_log else None
        )
        self._writer: LogWriter | None = None
        self._markers: LocationMarkers | None = None
        if run_log and settings.saves_checkpoints:
            self._markers = LocationMarkers(
                lambda: run_log.store, token, submit_maintenance, self.abort_run
            )
            self._writer = LogWriter(run_log, submit_task, submit_maintenance, self.abort_run)
            self._liveness_check = LivenessCheck(self.membership, self._writer.check_fence)
        self._planner: ValidatingPlanner | None = None
        self._collector: CheckpointCollector | None = None
        self._log_waits: LogWaits | None = None
        self._weight_changer: WeightChanger | None = None
        self._time = 0.0  # The last `now`.
        self._exit_tracker: WorkerExitTracker | None = None
        self._exchange: ExchangePlanner | None = None
        self._replay_collector: ReplayCollector | None = None
        self._reassigned_workers: set[int] = set()  # Their events are still for an earlier planner.
        self._unsampled_names: tuple[str, ...] = ()  # Of the current `ResumePoint`.
        self._stop_collector = StopCollector(settings, self.membership, timeouts.checkpoint_seconds)
        self._restart_collector = RestartCollector(settings, self.membership, timeouts.join_seconds)
        self._stall_collector = StallCollector(settings, self.membership)
        self._timeline = TimelineRecorder(
            settings.world_size, lambda w: self.membership.members[w].host_name
        )
        self._awaited: str | None = None  # Cached between timer checks: it takes a pass over all.
        self._is_shut_down = False
        self._status_time: float | None = None
        if settings.constructor_error:
            self._abort_launch(0, settings.constructor_error)
        else:
            self._start.read_resume_point()

    @property
    def awaits_late_workers(self) -> bool:
        """Whether absent workers have yet to receive this run's error."""
        return any(worker != 0 for worker in self.membership.list_absent_workers())

    @property
    def is_writing_segment(self) -> bool:
        return bool(self._log_waits and self._log_waits.writer.is_busy)

    @property
    def _is_committing(self) -> bool:
        has_deferred = self._log_waits and self._log_waits.checkpoints
        return bool(has_deferred or (self._writer and self._writer.commits.unfinished_count))

    def receive_frame(self, connection: Connection, frame: bytes, now: float) -> bool:
        """Process one frame, and return whether the peer must send another `Join`.

        A peer that breaks the protocol is rejected and disconnected.
        """
        try:
            envelope = decode_frame(frame)
            member = self.membership.find_member(connection)
            if member is None:
                if isinstance(envelope.message, LivenessRequest | StatusRequest):
                    self._answer_request(connection, envelope.message, now)
                    return False
                if not isinstance(envelope.message, Join):
                    raise CoordinationError("the first message must be Join")
                if envelope.message.needs_marker and self._markers and not self.error:
                    self.membership.check_join(envelope.message)
                    self._markers.send_marker(connection, envelope.message.nonce)
                    return True
                if not (join := self._expand_join(envelope.message)):
                    connection.send_frame(encode_frame(Envelope(0, 0, SettingsRequest())))
                    return True
                envelope = replace(envelope, message=join)
                member = self.membership.admit_worker(connection, join)
            is_new = member.channel.accept_envelope(envelope)
        except CoordinationError as error:
            self.reject_connection(connection, str(error), now)
            return False
        member.receive_time = self._time = now
        self.membership.unanswered_workers.discard(member.worker)
        if is_new:
            try:
                self._handle_message(member, envelope.message, now)
            except Exception as error:
                self.abort_run(error)
        return False

    def reject_connection(self, connection: Connection, reason: str, now: float) -> None:
        """Close `connection`. The transport also calls this for one that is lost."""
        connection.send_frame(encode_frame(Envelope(0, 0, Rejection(reason))))
        self.membership.remove_connection(connection, now, reason)

    def check_timers(self, now: float) -> None:
        self.membership.remove_idle_connections(now, get_idle_timeout_seconds(self._timeouts))
        self._awaited, self._time = None, now
        if self.error or self._is_shut_down or not (self._collector and self._exit_tracker):
            return
        self._collector.check_timeouts(now, lambda w: self.membership.members[w].receive_time)
        if timeout_error := self._stop_collector.find_timeout(now):
            self.abort_run(timeout_error)
        if refusal := self._restart_collector.find_refusal(now):
            self.abort_run(refusal)
        self.remove_exited_workers(now, is_urgent=False)
        self._exit_tracker.check_confirmation()
        self._exit_tracker.check_exchange()
        self._change_weights()
        self._advance_run()
        self._advance_step_log(is_timer=True)
        if self._planner:
            self._planner.validator.router.check_timers(now)
            overdue_seconds = get_overdue_seconds(self._timeouts)
            self._stall_collector.update_stall(self._list_awaited_workers, now, overdue_seconds)
            self._timeline.add_stall(self._stall_collector.stall, now)
        if self._status_time is None or now - self._status_time >= STATUS_SECONDS:
            self._status_time = now
            if self._writer and not self._writer.unfinished_status_count:
                self._writer.check_fence()
                self.publish_status(now)

    def disconnect_waiting_workers(self, now: float) -> None:
        """Make the workers of a run that has not started look for the newest coordinator."""
        for member in list(self.membership.members.values()):
            if member.worker and member.channel.connection and not self.membership.is_fixed:
                self.reject_connection(member.channel.connection, "a newer launch is starting", now)

    def remove_exited_workers(self, now: float, *, is_urgent: bool) -> None:
        if not self._exit_tracker or self._is_shut_down:
            return
        if is_urgent:
            members = self.membership.take_hung_up_members(now - _URGENT_EXIT_SECONDS)
        else:
            members = self.membership.take_overdue_members(now)
        if members:
            self._exit_tracker.remove_exited_workers(members)
            self._advance_run()

    def shut_down_run(self) -> None:
        """End the run without an error. Workers raise only if they need the coordinator again."""
        if self._is_committing:
            self.abort_run(CoordinationError("rank 0 closed during a commit"))
        self._is_shut_down = True
        for worker in self.membership.members:
            if self._log_waits and self._log_waits.writer.log:
                self.membership.send_message(worker, self._log_waits.create_progress())
            self.membership.send_message(worker, Shutdown("rank 0 closed"))

    def abort_run(self, error: BaseException) -> None:
        """Make every worker raise `error`, including those that join later."""
        if self.error is None:
            if self._log_waits:
                self._log_waits.commit_checkpoints()
            if self._replay_collector and isinstance(error, TransformError):
                error = TransformError(f"{_REPLAY_EXPLANATION} {error}")
            self.error = ErrorDescription.from_error(error)
            self.membership.is_fixed = True
            for worker in self.membership.members:
                self.membership.send_message(worker, Abort(self.error, self._is_committing))
            if self._markers:  # They reconnect, and need no marker to receive the error.
                self._markers.disconnect_waiting_workers()

    def publish_status(self, now: float) -> None:
        if self._writer and (status := self._create_status(now)):
            self._writer.write_status(status)

    def delete_markers(self) -> None:
        if self._markers:
            self._markers.delete_markers()

    def _expand_join(self, join: Join) -> Join | None:
        """Return `join` with complete settings, or None if the worker must send them."""
        if not join.settings_digest:
            return join
        self.membership.check_join(join)
        if join.settings_digest == self._settings_digest or join.worker in self.membership.members:
            return replace(join, settings=self._settings)
        return None

    def _abort_launch(self, worker: int, error: ErrorDescription) -> None:
        name = self._settings.describe_workers([worker])
        self.abort_run(LaunchError(f"the Loader constructor of {name} raised {error}"))

    def _refuse_release(self, join: Join) -> None:
        self.abort_run(
            LaunchError(
                f"protocol version mismatch: rank 0 has {PROTOCOL_VERSION}, "
                f"{self._settings.describe_workers([join.worker])} has "
                f"{join.protocol_version}. Install one release of exactstream on all workers"
            )
        )

    def _create_status(self, now: float) -> RunStatus | None:
        if not (self._writer and self._planner and self._collector):
            return None
        lineage_id = self._log_waits.writer.find_position(0)[0] if self._log_waits else None
        status = create_run_status(
            self._settings,
            self._writer.run_log.run_number,
            self.membership,
            self._planner.start.step,
            self._list_awaited_workers,
            self._collector.list_pending(now),
            self.error,
            now - get_idle_timeout_seconds(self._timeouts),
            self._stall_collector.stall,
        )
        timeline = self._timeline.create_timeline(status.min_step, now)
        return replace(status, lineage_id=lineage_id).add_timeline(timeline)

    def _answer_request(
        self, connection: Connection, request: LivenessRequest | StatusRequest, now: float
    ) -> None:
        self.membership.check_token(request.token)
        reply: LivenessReply | StatusReply
        if isinstance(request, LivenessRequest):
            check = self._location_check
            lacks_address = bool(check and check.lacks_object(request.address_name))
            reply = LivenessReply(self._get_liveness(now), lacks_address)
        elif self._writer and not self.error and (status := self._create_status(now)):
            location = os.fsencode(self._writer.run_log.store.location)
            reply = StatusReply(status, location, self._writer.stored_status_time)
        else:
            reply = StatusReply(None)
        connection.send_frame(encode_frame(Envelope(0, 0, reply)))
        connection.close()

    def _get_liveness(self, now: float) -> Liveness:
        if self.error or self._is_shut_down or self._run_log is None:
            return Liveness.ENDED
        if self._writer is None:
            return Liveness.ENDED if self.membership.is_complete else Liveness.STARTING
        if self._exit_tracker is None:
            return Liveness.STARTING
        hangup_time = next(iter(self.membership.hangup_times.values()), now)
        if self._exit_tracker.leave_count or now - hangup_time > _URGENT_EXIT_SECONDS:
            return Liveness.UNCONFIRMED if self._is_committing else Liveness.ENDED
        return self._liveness_check.get_state(now)

    def _handle_message(self, member: Member, message: Message, now: float) -> None:
        if isinstance(message, Join):
            self._handle_join(member, message)
        elif isinstance(message, Heartbeat):
            self._handle_heartbeat(member, message, now)
        elif isinstance(message, Reconnection) and member.channel.connection:
            self.membership.remove_connection(member.channel.connection, now)
        elif isinstance(message, SessionEnd):
            member.has_finished = True
        elif self.error or self._is_shut_down or member.has_exited:
            return
        elif isinstance(message, Leave) and self._replay_collector:
            name = self._settings.describe_workers([member.worker])
            if message.error:
                raise message.error.to_error()
            raise CoordinationError(f"{name} closed during the replay of skip_steps")
        elif isinstance(message, Leave) and self._exit_tracker and not member.leave:
            self._exit_tracker.add_leave(member, message)
            if self._log_waits and member.worker == 0:
                self._log_waits.writer.is_closing = True
            if message.error and message.error.type_name == TooManyBadRowsError.__name__:
                raise message.error.to_error()  # It concerns the source, and so every rank.
        elif isinstance(message, Leave) and message.error:  # Before the start of the run.
            name = self._settings.describe_workers([member.worker])
            raise CoordinationError(f"{name} closed after {message.error}")
        elif isinstance(message, RestartVote):
            self._restart_collector.add_vote(member.worker, now)
        elif isinstance(message, StopProposal) and self._planner:
            self._stop_collector.add_proposal(member.worker, message.step, now)
        elif isinstance(message, CursorReport) and self._collector and self._writer:
            self._collector.add_report(member.worker, message, now)
        elif isinstance(message, DependencyResult) and self._collector:
            self._collector.add_dependency_result(member.worker, message)
        elif isinstance(message, ReplayReport) and self._replay_collector:
            self._replay_collector.reports[member.worker] = message
        elif isinstance(message, ReassignmentReply):
            self._reassigned_workers.discard(member.worker)
        elif isinstance(message, ExchangeRequest) and self._exchange:
            self._exchange.handle_message(member.worker, message)
        elif isinstance(message, PositionRequest) and self._log_waits:
            self._log_waits.add_request(member.worker, message.item_count)
        elif isinstance(message, SlotReport) and self._log_waits:
            if member.worker not in self._reassigned_workers:
                self._log_waits.writer.add_report(member.worker, message)
        elif isinstance(message, SequencerEvent) and self._planner:
            if member.worker not in self._reassigned_workers:
                self._planner.handle_event(member.worker, message)
                if self._planner.weight_queue.unanswered_number:
                    self._change_weights()
        else:
            name = self._settings.describe_workers([member.worker])
            raise CoordinationError(f"{name} sent an unexpected {type(message).__name__} message")
        self._advance_run()

    def _handle_join(self, member: Member, join: Join) -> None:
        if join.protocol_version != PROTOCOL_VERSION:
            member.has_finished = True  # Its release may have no `SessionEnd`.
            self._refuse_release(join)
        elif join.settings.constructor_error:
            self._abort_launch(member.worker, join.settings.constructor_error)
        elif (settings := align_builds(join.settings, self._settings)) != self._settings:
            name = self._settings.describe_workers([member.worker])
            difference = describe_difference(self._settings, settings, name)
            self.abort_run(ConfigurationError(difference))
        if not self.error:
            self._start.add_member(member)
        member.channel.resend_messages()
        self._stop_collector.query_worker(member.worker)
        if self._exchange:
            self._exchange.add_worker(member.worker)
        if self.error:
            member.channel.send_unnumbered(Abort(self.error, self._is_committing))
        elif member.has_exited:
            error = CoordinationError("the run ended without this rank, which reconnected too late")
            member.channel.send_unnumbered(Abort(ErrorDescription.from_error(error)))
        elif member.is_released:
            member.channel.send_unnumbered(Release())

    def _handle_heartbeat(self, member: Member, heartbeat: Heartbeat, now: float) -> None:
        member.heartbeat = heartbeat
        self._timeline.add_activity(member.worker, heartbeat.activity)
        if member.worker == 0 and self._collector and self._writer:
            self._collector.release_phases(*heartbeat.oldest_boundary)
        if heartbeat.is_failing:
            self.remove_exited_workers(now, is_urgent=True)
        if heartbeat.is_waiting_for_peers and self._planner and self._planner.prefetch_failures:
            worker, failure = min(self._planner.prefetch_failures.items())
            message = f"on {self._settings.describe_workers([worker])}, {failure.message}"
            raise ErrorDescription(failure.error_type, message).to_error()
        awaited = ""
        if self._planner is None or heartbeat.is_waiting_for_peers:
            if self._awaited is None:
                self._awaited = self._describe_awaited_workers()
            awaited = self._awaited
        awaits_dependency = bool(self._collector and self._collector.awaits_dependency)
        reply = HeartbeatReply(awaited, self._stall_collector.stall, awaits_dependency)
        member.channel.send_unnumbered(reply)

    def _describe_awaited_workers(self) -> str:
        if self._replay_collector and (reports := self._replay_collector.reports):
            return self._settings.describe_workers(self._settings.list_missing_workers(reports))
        if self._planner:
            return self._settings.describe_workers(self._list_awaited_workers())
        return self._start.describe_awaited()

    def _list_awaited_workers(self) -> list[int]:
        """Return those that delay the next confirmation, unless all waits are for the exchange."""
        assert self._planner and self._exchange
        heartbeats = [member.heartbeat for member in self.membership.members.values()]
        waits = [h.is_waiting_for_items for h in heartbeats if h.is_waiting_for_peers]
        return (self._exchange if waits and all(waits) else self._planner).list_awaited_workers()

    def _start_run(self, point: ResumePoint) -> None:
        self._unsampled_names = point.unsampled_names
        self._start_planner(point)
        self._start_step_log(point)
        self.delete_markers()
        if self._writer:
            self._writer.start_maintenance()

    def _start_planner(self, point: ResumePoint) -> None:
        settings, send_message = self._settings, self.membership.send_message
        job = (point.replay.settings if point.replay else None) or settings.job
        self._planner = ValidatingPlanner(
            job,
            point.state,
            settings.world_size,
            send_message,
            settings.replica_count,
            lambda worker: self.membership.members[worker].host_name,
        )
        self._planner.weight_queue = create_weight_queue(point)
        self._planner.sends_early_changes = True
        self._collector = CheckpointCollector(
            settings, self._planner, self._timeouts.checkpoint_seconds, send_message
        )
        self._exchange = ExchangePlanner(
            settings.balance,
            point.state.split_count,
            settings.world_size,
            settings.replica_count,
            send_message,
        )
        for worker in self.membership.members:
            self._exchange.add_worker(worker)
        self._exit_tracker = WorkerExitTracker(
            settings,
            self.membership,
            self._planner,
            self._collector,
            self._stop_collector,
            self._exchange,
        )
        self._replay_collector = ReplayCollector(settings, self._planner) if point.replay else None
        if self._writer:
            handle_result = partial(self._advance_step_log, is_timer=True)
            writer = StepLogWriter(
                self._planner, settings.world_size, self._submit_task, handle_result
            )
            commit_checkpoint = partial(self._writer.commit_checkpoint, self._collector)
            self._log_waits = LogWaits(writer, commit_checkpoint, send_message)

    def _start_step_log(self, point: ResumePoint) -> None:
        planner, run_log, lineage = self._planner, self._run_log, point.lineage
        if not (self._log_waits and planner and run_log and lineage):
            return
        planner.weight_queue = queue = create_weight_queue(point)
        if (job := self._settings.job).is_mixture:
            self._weight_changer = WeightChanger(
                run_log.store, job, point, queue, self._submit_maintenance, self._change_weights
            )
        if queue.list_pending(planner.phase):  # The logged steps may have other weights.
            lineage = lineage.start_lineage()
        self._log_waits.writer.start(lineage, run_log.run_number)

    def _change_weights(self) -> None:
        changer, planner, waits = self._weight_changer, self._planner, self._log_waits
        if not (changer and planner and waits and self._run_log):
            return
        is_due = waits.writer.is_at_head or planner.weight_queue.unanswered_number
        if not is_due or self.error or self._is_shut_down:
            return
        try:
            planner.check_weight_queue()
        except Exception as error:
            self.abort_run(error)
        lineage_id = waits.writer.lineage.lineage_id if waits.writer.lineage else ""
        changer.advance(self._time, self._run_log.run_number, lineage_id, planner.phase)

    def _advance_step_log(self, *, is_timer: bool = False) -> None:
        if self._log_waits and not (self.error or self._is_shut_down):
            try:
                self._log_waits.advance(self._time, is_timer=is_timer)
            except TransformError as error:
                self.abort_run(error)

    def _advance_replay(self, collector: ReplayCollector, run_log: RunLog) -> None:
        if self._exit_tracker and self._exit_tracker.leave_count:
            exited = (m.worker for m in self.membership.members.values() if m.has_exited)
            names = self._settings.describe_workers(exited)
            self.abort_run(CoordinationError(f"{names} exited during the replay of skip_steps"))
        elif result := collector.take_result():
            has_kept_steps = all(report.has_kept_steps for report in collector.reports.values())
            task = partial(run_log.finish_replay, result)
            self._submit_task(task, partial(self._reassign_workers, has_kept_steps))

    def _reassign_workers(self, has_kept_steps: bool, future: Future[ResumePoint]) -> None:
        if error := future.exception():
            if isinstance(error, TransformError):
                self._replay_collector = None  # The error has its own remedy.
            self.abort_run(error)
        if self.error or self._is_shut_down or not self._planner:
            return
        point, self._replay_collector = future.result(), None
        self._unsampled_names = point.unsampled_names
        state = replace(point.state, pending_skip_rows=())
        keeps_steps = has_kept_steps and not point.replay and state == self._planner.start
        if not keeps_steps:
            self._reassigned_workers = set(self.membership.members)
            self._start_planner(point)
        self._start_step_log(point)
        for worker in self.membership.members:
            assignment = self._start.create_assignment(point, worker)
            self.membership.send_message(worker, Reassignment(assignment, keeps_steps))
        self._store_samples()

    def _store_samples(self) -> None:
        """A skip of this run's steps needs them, even if the run is killed after its first step."""
        if (names := self._unsampled_names) and self._writer and self._planner:
            validator = self._planner.validator
            if validator.sampled_names.issuperset(names):
                samples = {name: validator.samples[name] for name in names}
                self._writer.write_samples(samples, self._send_sample_acks)

    def _send_sample_acks(self) -> None:
        for worker in self.membership.members:
            self.membership.send_message(worker, SampleAck())

    def _advance_run(self) -> None:
        """Commit the checkpoints and release the workers that no longer wait for anything."""
        if self.error or not (self._planner and self._collector and self._exit_tracker):
            return
        if self._replay_collector and self._run_log:
            self._advance_replay(self._replay_collector, self._run_log)
        elif self._log_waits:
            self._store_samples()
            self._log_waits.checkpoints += self._collector.take_merged()
            self._advance_step_log()
        else:
            self._planner.release_phases(self._planner.phase_index)
        self._exit_tracker.release_workers()
