"""One worker's part in one run: its prefetch, its checkpoints and its session."""

import atexit
import logging
import os
import sys
import threading
import time
from collections import deque
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from queue import Empty

from exactstream.checkpoint.records import Checkpoint, CheckpointEntry
from exactstream.checkpoint.skip_replay import ReplayTask
from exactstream.coordination.messages import CheckpointKey, CursorReport, Heartbeat, RunSettings
from exactstream.coordination.transport.network import NetworkThread
from exactstream.errors import ConfigurationError, DataError, LaunchError, TooManyBadRowsError
from exactstream.metrics import ThreadTimer
from exactstream.order.events import PlannerEvent, SequencerEvent
from exactstream.order.state import JobSettings, JobState, OmittedSteps, ResumeBlocks
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.client import PipelineClient
from exactstream.pipeline.prefetcher import PrefetchedStep, Prefetcher
from exactstream.runtime.configuration import warn_about_balance
from exactstream.runtime.launch import (
    LoaderResources,
    create_rendezvous,
    create_run_log,
    release_subkey,
)
from exactstream.runtime.original_check import OriginalCheck
from exactstream.runtime.replaced_indexes import select_indexes
from exactstream.runtime.saver import CheckpointSaver
from exactstream.runtime.skip_filter import SkipFilter
from exactstream.runtime.skip_replay import SkipReplay, create_replay_pipeline, explain_data_error
from exactstream.transform.call_monitor import CallMonitor

OTHER_PROCESS_MESSAGE = (
    "a Loader works only in the process that created it. Iterate over it directly instead of "
    "through a DataLoader with num_workers > 0, create it after any fork, and use "
    "TransformOptions(process_count=...) for parallel transforms"
)
_POLL_SECONDS = 0.1
_KEPT_STEP_SHARE = 1 / 8  # Of `max_bytes`, for replayed steps that the run then delivers.
# How long pending checkpoints may delay an exception of the consumer.
_ERROR_CHECKPOINT_SECONDS = 5.0
# The timeout of each wait for other ranks in a process that may be failing.
_EXIT_SECONDS = 10.0

logger = logging.getLogger(__name__)


class RunState(Enum):
    """A run moves only down this list, and may skip states."""

    STARTING = auto()  # Waiting for the other workers. Prefetch may have begun.
    RUNNING = auto()
    FAILED = auto()  # Every use raises the same error.
    CLOSED = auto()


def is_failure(error: BaseException | None) -> bool:
    """Return whether `error` is more than a way to end a loop or a successful program."""
    if isinstance(error, SystemExit):
        return bool(error.code)
    return not isinstance(error, GeneratorExit | StopIteration | None)


class Run:
    """Connects one worker's pipeline, coordinator session and checkpoint saver for one run.

    The consumer's thread calls the first group of methods, the network thread the second.
    """

    prefetcher: Prefetcher | PipelineClient  # Set before `wait_until_started` returns.
    _consumed_boundary: StepBoundary

    def __init__(self, resources: LoaderResources, checkpoint_id: str | None = None) -> None:
        topology, timeouts = resources.topology, resources.options.timeouts
        self.resumed_checkpoint: Checkpoint | None = None
        self.run_number = 0
        self.split_count = 0
        self.stall_seconds = 0.0
        self.startup_seconds: float | None = None
        self.row_count = 0
        self.bad_row_count = 0
        self.dropped_row_ids: dict[int, list[int]] = {}
        self.call_monitors: list[CallMonitor] = []
        self.thread_timer = ThreadTimer()
        self.saver = CheckpointSaver(self._send_report, timeouts.commit_after_seconds)
        self._resources = resources
        self._skip_filter = SkipFilter()
        self._original_check: OriginalCheck | None = None
        self._omitted_steps: tuple[OmittedSteps, ...] = ()
        self._replayed_steps: deque[PrefetchedStep] | None = None  # They precede the prefetcher's.
        self._has_earlier_settings = False  # Whether the prefetcher replays another order.
        self._process_id = os.getpid()
        self._create_time = time.monotonic()
        self._wait_start_time: float | None = None
        self._is_running = False  # Saves `next()` several calls, each of which misses the cache.
        self._visited_states = [RunState.STARTING]
        self._state_change = threading.Condition()
        self._error: Exception | None = None
        self._close_lock = threading.Lock()
        settings = RunSettings(
            resources.pipeline.job,
            topology.world_size,
            topology.replica_count,
            resources.saves_checkpoints,
            checkpoint_id,
        )
        rendezvous = create_rendezvous(resources, settings)
        run_log = create_run_log(resources, settings)
        self._network = NetworkThread(
            settings, topology.worker, resources.options, self, rendezvous, run_log
        )
        self._network.start()
        self.saver.start_threads()
        atexit.register(self._close_at_exit)

    @property
    def state(self) -> RunState:
        return self._visited_states[-1]

    @property
    def is_started(self) -> bool:
        """Whether the run is running or was."""
        return RunState.RUNNING in self._visited_states

    @property
    def has_iterated(self) -> bool:
        return self.startup_seconds is not None

    @property
    def is_in_own_process(self) -> bool:
        return os.getpid() == self._process_id

    @property
    def boundary(self) -> StepBoundary:
        """The cursors after the last step that the consumer has received."""
        return self._skip_filter.held_boundary or self._consumed_boundary

    @property
    def next_step(self) -> int:
        return self._skip_filter.get_delivered_step(self.boundary.step)

    def wait_until_started(self) -> None:
        if not self.is_in_own_process:
            raise ConfigurationError(OTHER_PROCESS_MESSAGE)
        if self.state is RunState.STARTING:
            with self._state_change:
                self._state_change.wait_for(lambda: self.state is not RunState.STARTING)
        if not self.is_started:
            raise self._error or ConfigurationError("the loader is closed")

    def check_usable(self) -> None:
        if not self._is_running or os.getpid() != self._process_id:
            self.wait_until_started()
            if self.state is not RunState.RUNNING:
                raise self._error or ConfigurationError("the loader is closed")
        self.saver.check_failures()

    def take_step(self) -> PrefetchedStep | None:
        """Return the next step to deliver, or None after the last."""
        self._wait_start_time = start_time = time.monotonic()
        try:
            if self._is_running and self._skip_filter.is_unused:
                while (entry := self._take_prefetched_step()) and not entry.step.global_item_count:
                    pass
            else:
                self.check_usable()
                entry = self._skip_filter.take_step(self._take_prefetched_step, self.boundary)
            if entry:
                self.row_count += entry.item_count
            if self._original_check and not (entry and self.has_iterated):
                self._original_check.start_once()
                if not entry:
                    self._original_check.join()
                    self.check_usable()
            return entry
        finally:
            self._wait_start_time = None
            if self.startup_seconds is None:
                self.startup_seconds = time.monotonic() - self._create_time
            else:
                self.stall_seconds += time.monotonic() - start_time

    def request_stop(self) -> None:
        if self.is_in_own_process:
            self._network.session.stop_participant.is_requested = True
            self._network.call_soon(self._network.session.request_stop)

    def should_stop(self, step: int) -> bool:
        self.check_usable()
        return self._network.session.stop_participant.should_stop(step)

    def close(self, error: BaseException | None = None, *, is_exiting: bool = False) -> None:
        """Wait for pending checkpoints and leave the run.

        Args:
            error: The consumer's exception. Pending checkpoints then get only a few seconds.
            is_exiting: Whether the interpreter is exiting, with an exit code that is unknown here.

        Raises:
            CheckpointError: The last checkpoint failed unobserved, and there is no `error`.
        """
        if not self.is_in_own_process:
            return
        active_error = error or sys.exception()  # As in `finally: loader.close()`.
        release_seconds = _EXIT_SECONDS if is_exiting or is_failure(active_error) else None
        with self._close_lock:
            if not self._enter_state(RunState.CLOSED):
                return
            self._network.announce_closing()
            if self._original_check:
                self._original_check.is_cancelled = True
            try:
                timeout_seconds = self._choose_checkpoint_timeout(active_error, is_exiting)
                checkpoint_error = self.saver.wait_for_outcomes(timeout_seconds)
            except BaseException as interruption:
                error = interruption
                raise
            finally:
                self._stop_threads(error or self._error, release_seconds)
        if checkpoint_error and not error:
            raise checkpoint_error

    def _choose_checkpoint_timeout(
        self, error: BaseException | None, is_exiting: bool
    ) -> float | None:
        is_stopping = self._network.session.stop_participant.is_stopping
        if is_stopping and isinstance(error, SystemExit | None):
            return None  # A preempted job exits with a nonzero code so that it is restarted.
        if is_failure(error):
            return _ERROR_CHECKPOINT_SECONDS
        return _EXIT_SECONDS if is_exiting else None

    def _stop_threads(self, error: BaseException | None, release_seconds: float | None) -> None:
        required_round = self.prefetcher.get_required_round() if self.is_started else 0
        self._network.close(required_round, error, release_seconds)
        if self.split_count:
            self.prefetcher.close()
        self.saver.close()
        atexit.unregister(self._close_at_exit)

    def _close_at_exit(self) -> None:
        uncaught_error = getattr(sys, "last_value", None)
        # The thread that closes a garbage-collected loader may hold the lock, without a timeout.
        timeout_seconds = self._choose_checkpoint_timeout(uncaught_error, is_exiting=True)
        if self._close_lock.acquire(timeout=timeout_seconds or -1):
            self._close_lock.release()
            self.close(uncaught_error, is_exiting=True)

    def _enter_state(self, state: RunState) -> bool:
        """Return False, and change nothing, if the run has reached or passed `state`."""
        with self._state_change:
            if state.value <= self.state.value:
                return False
            self._visited_states.append(state)
            self._is_running = state is RunState.RUNNING
            self._state_change.notify_all()
            return True

    def _fail_run(self, error: Exception) -> None:
        if self._has_earlier_settings and isinstance(error, DataError):
            error = explain_data_error(error)
        self._error = self._error or error
        self._enter_state(RunState.FAILED)

    def _take_prefetched_step(self) -> PrefetchedStep | None:
        while True:
            self.check_usable()
            try:
                steps = self._replayed_steps
                entry = steps.popleft() if steps else self.prefetcher.take_step(_POLL_SECONDS)
            except Empty:
                continue
            if entry:
                self._consume_step(entry)
            return entry

    def _consume_step(self, entry: PrefetchedStep) -> None:
        """Record the bad and dropped rows of a step, whether it is delivered or skipped."""
        step = entry.step
        self._consumed_boundary = step.boundary
        self.bad_row_count += len(step.bad_rows)
        if self._resources.saves_checkpoints:
            self.saver.record_step(step)
        if step.dropped_row_ids:
            self.dropped_row_ids[step.epoch] = step.dropped_row_ids
            logger.info(
                "drop_last dropped row IDs %s of epoch %d", step.dropped_row_ids, step.epoch
            )

    def _replay_steps(self, replay: SkipReplay) -> None:
        try:
            self._wait_start_time = time.monotonic()
            while replay.needs_step and self.state is RunState.STARTING:
                with suppress(Empty):
                    if (entry := self.prefetcher.take_step(_POLL_SECONDS)) is None:
                        break
                    replay.add_step(entry)
                    self._wait_start_time = time.monotonic()
            self._wait_start_time, self._replayed_steps = None, replay.kept_steps
            if self.state is RunState.STARTING:
                self._network.call_soon(self._network.session.report_replay, replay.create_report())
        except Exception as error:
            self._fail_run(error)

    def _send_report(self, report: CursorReport) -> None:
        self._network.call_soon(self._network.session.report_cursors, report)

    def _send_event(self, generation: int, event: SequencerEvent | ResumeBlocks) -> None:
        if isinstance(event, ResumeBlocks):
            self.saver.resume_blocks = event.blocks
        else:
            self._network.call_soon(self._network.session.send_event, generation, event)

    # The methods of `WorkerListener`.

    def start_prefetch(self, state: JobState, generation: int, job: JobSettings | None) -> None:
        if self.split_count:
            self.prefetcher.close()
        send_event = partial(self._send_event, generation)
        pipeline, session = self._resources.pipeline, self._network.session
        self._has_earlier_settings = job is not None
        if job:
            pipeline = create_replay_pipeline(pipeline, job, self._resources.options.storage)
        pipeline, token = select_indexes(pipeline, state), f"{session.token} {session.replay_count}"
        has_copies = any(index.has_copies for index in pipeline.indexes.values())
        if self._resources.topology.worker == 0 and has_copies and not job:
            self._original_check = OriginalCheck(
                pipeline.job, pipeline.indexes, state, self._fail_run
            )
        self.prefetcher, self.call_monitors = self._resources.launcher.start_pipeline(
            pipeline, state, token, send_event, self._fail_run
        )
        self._consumed_boundary, self._replayed_steps = self.prefetcher.boundary, None
        self.split_count, self._omitted_steps = state.split_count, state.omitted_steps

    def start_replay(self, task: ReplayTask) -> None:
        if self._resources.topology.worker == 0:
            logger.info("Reading up to step %d to find the rows of skip_steps", task.stop_step)
        max_byte_count = _KEPT_STEP_SHARE * self._resources.options.prefetch.max_bytes
        replay = SkipReplay(task, self._consumed_boundary, max_byte_count)
        threading.Thread(
            target=self._replay_steps, args=[replay], name="exactstream-replay", daemon=True
        ).start()

    def start_run(self, checkpoint: CheckpointEntry | None, run_number: int) -> None:
        self.resumed_checkpoint = checkpoint.to_checkpoint() if checkpoint else None
        if self.resumed_checkpoint:
            self._skip_filter = SkipFilter(
                self.resumed_checkpoint.skipped_steps, self._omitted_steps
            )
        self.run_number = run_number
        if self._resources.topology.worker == 0:
            pipeline = self._resources.pipeline
            logger.info("Run %d starts at step %d", run_number, self.boundary.step)
            warn_about_balance(
                pipeline.world_size, self.split_count, pipeline.job.global_batch_size
            )
        self._enter_state(RunState.RUNNING)

    def handle_event(self, event: PlannerEvent) -> None:
        self.prefetcher.handle_event(event)

    def finish_checkpoint(self, key: CheckpointKey, result: CheckpointEntry | Exception) -> None:
        self.saver.finish_checkpoint(key, result)

    def finish_session(self, error: Exception | None) -> None:
        cause = self.split_count and self.prefetcher.describe_main_cause()
        if isinstance(error, TooManyBadRowsError) and cause:
            error = TooManyBadRowsError(f"{error}. The most frequent cause on this rank: {cause}")
        if isinstance(error, LaunchError):
            release_subkey(self._resources)
        if error:
            self._fail_run(error)
        self.saver.interrupt_waits()

    def check_timers(self, now: float) -> None:
        for monitor in self.call_monitors:
            monitor.check_calls(now)

    def get_heartbeat(self) -> Heartbeat:
        if not self.split_count:
            return Heartbeat()
        prefetcher, start_time = self.prefetcher, self._wait_start_time
        step = (self._consumed_boundary if self.is_started else prefetcher.boundary).step
        if start_time is None or prefetcher.step_count:
            return Heartbeat(step)
        wait_seconds = time.monotonic() - start_time
        return Heartbeat(step, wait_seconds, prefetcher.is_waiting_for_peers)
