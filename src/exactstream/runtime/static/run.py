"""One worker's part in one run: its prefetch, its checkpoints and its session."""

import logging
import os
from functools import partial
from typing import Any

from msgspec.structs import asdict, replace

from exactstream.checkpoint.records import Checkpoint, CheckpointEntry, RequestedStep
from exactstream.checkpoint.run_log import RunLog
from exactstream.checkpoint.skips.replay import ReplayTask
from exactstream.coordination.messages import (
    CheckpointKey,
    CursorReport,
    DependencyResult,
    Heartbeat,
    Leave,
    RunSettings,
)
from exactstream.coordination.transport.network import NetworkThread, RestartRequest
from exactstream.errors import DataError, LaunchError, TooManyBadRowsError
from exactstream.metrics import Stall
from exactstream.order.events import PhaseChange, PlannerEvent, SequencerEvent
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.step_queue import ResumeBlocks
from exactstream.runtime.activity_meter import ActivityMeter
from exactstream.runtime.balance import warn_about_idle_ranks
from exactstream.runtime.base_run import BaseRun
from exactstream.runtime.launch.failure_check import LaunchFailureCheck
from exactstream.runtime.launch.replaced_indexes import select_indexes
from exactstream.runtime.launch.setup import create_rendezvous, create_run_log, release_subkey
from exactstream.runtime.lifecycle import RunState
from exactstream.runtime.original_check import OriginalCheck
from exactstream.runtime.resources import LoaderResources
from exactstream.runtime.stall_monitor import StallMonitor, sample_delivery
from exactstream.runtime.static.boundary_references import BoundaryReferences
from exactstream.runtime.static.delivery import StepDelivery
from exactstream.runtime.static.exchange_stage import ExchangeStage
from exactstream.runtime.static.skip_checks import PendingSkipCheck
from exactstream.runtime.static.skip_filter import SkipFilter
from exactstream.runtime.static.skip_replay import (
    SkipReplay,
    create_replay_pipeline,
    explain_data_error,
)
from exactstream.threads import start_daemon_thread
from exactstream.transform.call_monitor import CallMonitor

_KEPT_STEP_SHARE = 1 / 8  # Of `max_bytes`, for replayed steps that the run then delivers.
_RESTART_WARNING_SECONDS = 30.0

logger = logging.getLogger(__name__)


class Run(BaseRun):
    """Connects one worker's pipeline, coordinator session and checkpoint saver for one run.

    The consumer's thread calls the first group of methods, the network thread the second.
    """

    stage: ExchangeStage  # Set with `split_count`.

    def __init__(
        self,
        resources: LoaderResources,
        requested: str | RequestedStep | None,
        previous_run: "Run | None",
    ) -> None:
        super().__init__(resources.options.timeouts)
        topology = resources.topology
        self.resumed_checkpoint: Checkpoint | None = None
        self.run_number = 0
        self.split_count = 0
        self.has_requested_step = isinstance(requested, RequestedStep)
        self.call_monitors: list[CallMonitor] = []
        self.boundary_references = BoundaryReferences()
        self.delivery = StepDelivery(
            self.lifecycle,
            self.saver,
            resources.collator,
            topology.world_size,
            saves_checkpoints=resources.saves_checkpoints,
        )
        self._resources = resources
        self._stall_monitor = StallMonitor(
            self.delivery, self.lifecycle, partial(sample_delivery, self.delivery)
        )
        self._activity_meter = ActivityMeter(self.delivery)
        self._start_state: JobState | None = None
        self._has_earlier_settings = False  # Whether the pipeline replays another order.
        settings = RunSettings(
            resources.pipeline.job,
            topology.world_size,
            topology.replica_count,
            resources.saves_checkpoints,
            requested if isinstance(requested, str) else None,
            index_locations=resources.list_index_locations(),
            balance=resources.balance_settings,
            requested_step=requested if isinstance(requested, RequestedStep) else None,
        )
        self._rendezvous = rendezvous = create_rendezvous(resources, settings)
        run_log = None if topology.worker else create_run_log(resources, settings)
        if run_log and previous_run and previous_run._run_log:
            run_log.set_predecessor(previous_run._run_log)
        self._run_log: RunLog | None = run_log
        arrival = LaunchFailureCheck(resources, settings, rendezvous, self.lifecycle)
        self._network = NetworkThread(
            settings,
            topology.worker,
            resources.options,
            self,
            rendezvous,
            run_log,
            resources.take_coordinator_process(),
            arrival.check_launch,
            # A process that opens another loader keeps its ID, as do torchrun's restarts.
            has_launch_id=arrival.is_first_launch and bool(os.environ.get("EXACTSTREAM_RUN_ID")),
        )
        self._network.start()
        if topology.world_size > 1:
            self._network.call_soon(self._start_sampling)
        self._finish_setup()

    def request_stop(self) -> None:
        if self.lifecycle.is_in_own_process:
            self._network.session.stop_participant.is_requested = True
            self._network.call_soon(self._network.session.request_stop)

    def should_stop(self, step: int) -> bool:
        self.delivery.check_usable()
        return self._network.session.stop_participant.should_stop(step)

    def wait_for_position(self, boundary: StepBoundary) -> dict[str, Any]:
        """Return `Batch.next_position` once the step log has it."""
        session, item_count = self._network.session, boundary.item_number
        timeout_seconds = self._resources.options.timeouts.checkpoint_seconds
        request = partial(self._network.call_soon, session.request_position, item_count)
        progress = session.log_tracker.wait_for_items(item_count, request, timeout_seconds)
        item_number = progress.first_item_number + item_count
        return asdict(
            RequestedStep(boundary.step, progress.lineage_id, item_number, self.run_number)
        )

    def get_stall(self) -> Stall | None:
        return self._network.session.stall if self.lifecycle.is_running else None

    def wait_for_restart_decision(self) -> None:
        """Wait until all workers leave this run for another. Raise if one has taken a batch."""
        lifecycle, session = self.lifecycle, self._network.session
        if lifecycle.is_started and lifecycle.is_in_own_process:
            self._network.call_soon(session.vote_for_restart)
            if not session.restart_event.wait(_RESTART_WARNING_SECONDS):
                logger.warning("load_state_dict is waiting for the other ranks to call it")
                session.restart_event.wait()
            if session.restart_refusal:
                raise session.restart_refusal

    def store_skipped_rows(self) -> None:
        """On rank 0 of a read-only run, wait for the replays and store their results."""
        self.lifecycle.wait_until_started()
        assert self._run_log
        self._run_log.store_skipped_rows()

    def close_for_restart(self) -> None:
        self.close(None if self.lifecycle.is_started else RestartRequest())

    @property
    def _is_stopping(self) -> bool:
        return self._network.session.stop_participant.is_stopping

    def _notify_closing(self, active_error: BaseException | None) -> None:
        self._network.notify_closing(is_failing=isinstance(active_error, Exception))
        if self.delivery.original_check:
            self.delivery.original_check.is_cancelled = True

    def _stop_threads(self, error: BaseException | None, release_seconds: float | None) -> None:
        is_started = self.lifecycle.is_started
        required_round = self.delivery.step_queue.get_required_round() if is_started else 0
        leave = Leave(required_round, required_step=self.delivery.exchanged_stop_step)
        try:
            self._network.close(leave, error, release_seconds)
        finally:
            if self.split_count:
                self.stage.close()
                self.delivery.step_queue.close()
            self.saver.close()
            if self._rendezvous.in_process_group:
                self._rendezvous.in_process_group.close()

    def _fail_run(self, error: Exception) -> None:
        if self._has_earlier_settings and isinstance(error, DataError):
            error = explain_data_error(error)
        self.lifecycle.fail_run(error)

    def _replay_steps(self, replay: SkipReplay) -> None:
        try:
            self.delivery.replay_steps(replay)
            if self.lifecycle.state is RunState.STARTING:
                self._network.call_soon(self._network.session.report_replay, replay.create_report())
        except Exception as error:
            self._fail_run(error)

    def send_report(self, report: CursorReport) -> None:
        self._network.call_soon(self._network.session.report_cursors, report)

    def send_dependency_result(self, result: DependencyResult) -> None:
        self._network.call_soon(self._network.session.report_dependency, result)

    def _send_event(self, generation: int, event: SequencerEvent | ResumeBlocks) -> None:
        if isinstance(event, ResumeBlocks):
            self.saver.resume_blocks.append(event)
        else:
            self._network.call_soon(self._network.session.send_event, generation, event)

    # The methods of `WorkerListener`.

    def start_prefetch(self, state: JobState, generation: int, job: JobSettings | None) -> None:
        if self.split_count:
            self.delivery.step_queue.close()
            self.saver.resume_blocks.clear()
        send_event = partial(self._send_event, generation)
        pipeline, session = self._resources.pipeline, self._network.session
        self._has_earlier_settings = job is not None
        if job:
            pipeline = create_replay_pipeline(pipeline, job, self._resources.options.storage)
        pipeline, token = select_indexes(pipeline, state), f"{session.token} {session.replay_count}"
        has_copies = any(index.has_copies for index in pipeline.indexes.values())
        if self._resources.topology.worker == 0 and has_copies and not job:
            self.delivery.original_check = OriginalCheck(
                pipeline.job, pipeline.indexes, state, self._fail_run
            )
        collator = None if job else self._resources.collator
        check = PendingSkipCheck(state.pending_skip_rows, self._resources.checkpoint_store)
        self.delivery.skip_check = check
        self.stage = session.exchange = ExchangeStage(
            self._resources, self._network, check.check_step, collator
        )
        step_queue, self.call_monitors = self._resources.launcher.start_pipeline(
            pipeline, state, self.stage, token, send_event, self._fail_run
        )
        self.delivery.set_step_queue(step_queue)
        self.split_count, self._start_state = state.split_count, state

    def start_replay(self, task: ReplayTask) -> None:
        if self._resources.topology.worker == 0:
            logger.info("Reading up to step %d to find the rows of skip_steps", task.stop_step)
        max_byte_count = _KEPT_STEP_SHARE * self._resources.options.prefetch.max_bytes
        replay = SkipReplay(task, self.delivery.boundary, max_byte_count)
        start_daemon_thread("replay", self._replay_steps, replay)

    def start_run(self, checkpoint: CheckpointEntry | None, run_number: int) -> None:
        self.resumed_checkpoint = checkpoint.to_checkpoint() if checkpoint else None
        self.delivery.skip_filter = SkipFilter(checkpoint, self._start_state)
        self.delivery.delivery_event = self._network.session.delivery_event
        self.stage.start(self.delivery.step_queue, self.delivery.skip_filter.is_skipped)
        self.run_number = run_number
        if self._resources.topology.worker == 0:
            pipeline = self._resources.pipeline
            logger.info("Run %d starts at step %d", run_number, self.delivery.boundary.step)
            batch_size = pipeline.job.get_batch_size(self.delivery.boundary.step)
            warn_about_idle_ranks(pipeline.world_size, batch_size, self._resources.balance)
        self.lifecycle.enter_state(RunState.RUNNING)

    def handle_event(self, event: PlannerEvent) -> None:
        self.delivery.skip_check.has_phase_change |= isinstance(event, PhaseChange)
        self.delivery.step_queue.handle_event(event)

    def finish_checkpoint(self, key: CheckpointKey, result: CheckpointEntry | Exception) -> None:
        self.saver.finish_checkpoint(self, key, result)

    def finish_session(self, error: Exception | None) -> None:
        cause = self.split_count and self.delivery.step_queue.describe_main_cause()
        if isinstance(error, TooManyBadRowsError) and cause:
            error = TooManyBadRowsError(f"{error}. The most frequent cause on this rank: {cause}")
        if isinstance(error, LaunchError):
            release_subkey(self._resources)
        if error:
            self._fail_run(error)

    def check_timers(self, now: float) -> None:
        for monitor in self.call_monitors:
            monitor.check_calls(now)
        self._stall_monitor.update_stall(self.call_monitors)

    def _start_sampling(self) -> None:
        self._network.start_task(self._activity_meter.sample_consumer())

    def get_heartbeat(self) -> Heartbeat:
        stall = self._stall_monitor.stall
        heartbeat = self.delivery.get_heartbeat(stall) if self.split_count else Heartbeat()
        return replace(
            heartbeat,
            oldest_boundary=self.boundary_references.find_oldest_boundary(),
            has_iterated=self.delivery.has_iterated,
            idle_fraction=self.delivery.idle_fraction,
            activity=self._activity_meter.get_activity(),
        )
