"""The thread that drives a rank's `PrefetchScheduler`, in the trainer or in a pipeline process."""

import logging
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from itertools import islice
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple, Protocol

import numpy as np

from exactstream.errors import format_message, get_error_type_name
from exactstream.order.events import (
    PhaseChange,
    PlannerEvent,
    PrefetchFailure,
    ProbeRequest,
    RangeEvent,
    SequencerEvent,
    SummaryRequest,
    TransformNotice,
    ValidatorEvent,
)
from exactstream.order.packing.sequences import PackedSequences
from exactstream.order.state import JobState
from exactstream.order.steps import SOURCE_INDEX, Step, StepBoundary
from exactstream.pipeline.peer_reader import PeerReader
from exactstream.pipeline.row_processor import RowProcessor
from exactstream.pipeline.row_requests import transform_requested_rows
from exactstream.pipeline.scheduler import POLL_SECONDS, PrefetchScheduler
from exactstream.pipeline.settings import PipelineSettings
from exactstream.pipeline.step_queue import (
    REFILL_SHARE,
    UNPUBLISHED_SECONDS,
    PipelineStatus,
    PrefetchedStep,
    ResumeBlocks,
    StepTotals,
)
from exactstream.reading.memory import release_free_memory
from exactstream.reading.read_queue import ReadRequest
from exactstream.reading.tasks import RowTask
from exactstream.storage.peer_reads import peer_reader
from exactstream.storage.retry import find_blocking_read, timeout_handler
from exactstream.storage.throttle import set_worker_count
from exactstream.threads import DaemonThreadPool, start_daemon_thread
from exactstream.transform.bad_rows import BadRowRecorder
from exactstream.transform.executor import TransformPool
from exactstream.transform.probe_queue import ProbeQueue

_STATUS_SECONDS = 0.05  # The interval of status updates while the thread is busy.
_BLOCKED_SECONDS = 0.5  # Twice the intended duration of a task.
_CLOSE_SECONDS = 0.5  # How long `close` waits for the thread to release its memory.

logger = logging.getLogger(__name__)


class PipelineOutput(Protocol):
    """Receives the results of a `Pipeline`, in its thread."""

    def add_step(self, entry: PrefetchedStep) -> None: ...

    def end_steps(self, error: BaseException | None) -> None:
        """No step follows. Without `error`, the data has ended."""

    def set_status(self, status: PipelineStatus) -> None: ...

    def check_consumer(self) -> float:
        """Update `Pipeline.consumed_step_count` if it is due. Return the time of the next call."""

    def report_read_timeout(self, error: Exception, start_time: float) -> None:
        """See `StepQueue.report_read_timeout`. Read threads call this too."""


class _FinishedRead(NamedTuple):
    request: ReadRequest
    future: Future[Any]


def _count_tokens(step: Step) -> Any:
    """Return the tokens of a packed step by source index, without padding."""
    rows, lengths = step.rows, None
    if isinstance(rows, PackedSequences):  # Otherwise, this rank has no sequence in the step.
        lengths = rows.fragments[rows.fragment_offsets[1:] - 1, 2]
    return np.bincount(step.ids[SOURCE_INDEX], lengths, len(step.all_source_names))


class Pipeline:
    """Builds a rank's steps from `state` on. The public methods are for other threads.

    `_run_stages` lists the stages. The thread sleeps until a public method is called, a read or
    task finishes, or a read is due.

    Attributes:
        consumed_step_count: The steps that no longer count towards the prefetch limits.
        demanded_step_count: See `PrefetchScheduler.demand_steps`. A change needs `wake_thread`.
        transform_rows: See `transform_requested_rows`.
    """

    _output: PipelineOutput

    def __init__(
        self,
        settings: PipelineSettings,
        state: JobState,
        pool: TransformPool | None,
        send_event: Callable[[SequencerEvent | ResumeBlocks], None],
        read_threads: DaemonThreadPool | None = None,
    ) -> None:
        job, indexes = settings.job, settings.indexes
        self.settings = settings
        self.transform_rows = partial(transform_requested_rows, settings, state, pool)
        self._send_event = send_event
        self._peer_reader = PeerReader(indexes, send_event)
        set_worker_count(
            settings.estimate_pipeline_count(state.split_count) * settings.replica_count
        )
        recorder = BadRowRecorder(job, send_event)
        self.describe_main_cause = recorder.describe_main_cause
        # The thread deletes these three when it stops, which releases all blocks and rows.
        self._scheduler = PrefetchScheduler(settings, state, send_event)
        self._processor = RowProcessor(self._scheduler, pool, settings, state, recorder, send_event)
        self._probes = ProbeQueue(
            job,
            state,
            indexes,
            self._processor.classifiers,
            settings.lists_as_numpy,
            self._submit_probe_read,
            send_event,
        )
        if pool or state.samples:
            send_event(TransformNotice())
        self.boundary = self._scheduler.sequencer.start  # After the last released step.
        self._read_threads = read_threads or DaemonThreadPool(
            settings.prefetch.request_count, "read", shrinks=True
        )
        self._inbox: SimpleQueue[PlannerEvent | _FinishedRead | None] = SimpleQueue()
        # The `boundary` and `global_item_count` of each built step that is not released yet.
        self._unreleased_steps: deque[tuple[StepBoundary, int]] = deque()
        self._is_closed = self._is_waiting_for_planner = False
        self._step_count = self._item_count = self._byte_count = 0  # Of all built steps.
        self.consumed_step_count = self._released_step_count = self._released_item_count = 0
        self.demanded_step_count = 0
        self._token_counts: list[float] = []
        self._event_count = 0
        self._failure: PrefetchFailure | None = None
        self._failure_round = 0  # The `assembled_round` at that time.
        # Taken from the inbox since the last `advance_rounds`, which sends the answer.
        self._unanswered_event: SummaryRequest | PhaseChange | None = None
        self._resume_block_step_count = -1  # The released steps at their last update.
        self._status_time = self._consumer_check_time = 0.0
        self._wake_time = math.inf  # When the thread last stopped waiting. Infinite while it waits.
        self._has_stopped = threading.Event()
        self._thread = threading.Thread(target=self._run, name="exactstream-prefetch", daemon=True)

    def start(self, output: PipelineOutput) -> None:
        self._output = output
        flush_progress = self._scheduler.flush_progress  # The thread may delete the scheduler.
        self._thread.start()
        start_daemon_thread("progress", self._flush_while_blocked, flush_progress)

    def wake_thread(self, _future: object = None) -> None:
        self._inbox.put(None)

    def handle_event(self, event: PlannerEvent) -> None:
        if isinstance(event, RangeEvent):  # It must not wait for a task.
            self._peer_reader.handle_event(event)
        else:
            self._inbox.put(event)

    def find_blocking_read(self) -> tuple[float, str] | None:
        indexes = self.settings.indexes.values()
        builds = ((UNPUBLISHED_SECONDS, index.location) for index in indexes if index.is_awaited)
        read = find_blocking_read(store for index in indexes for store in index.stores)
        return read or next(builds, None)

    def stop(self) -> None:
        """Have the thread end and release its memory. A running transform call finishes first."""
        self._is_closed = True
        self._has_stopped.set()
        self._inbox.put(None)

    def close(self) -> None:
        self.stop()
        self._read_threads.close()
        if threading.current_thread() is not self._thread:
            self._thread.join(_CLOSE_SECONDS)

    def _run_stages(self) -> None:
        """Move rows from the store to the `PipelineOutput`, until the last step or `stop`.

        Remote reads and the pool's calls finish in other threads, so each stage takes what the
        previous one has completed so far. The output's receiver exchanges and collates the steps.
        """
        if not self._wait_for_events(0.0):
            return
        self._output_steps(self._assemble_steps())  # This sets the first demand for rows.
        while True:
            task = self._plan_rows()  # Positions to blocks, by `RowPlan`.
            has_read = self._read_blocks()  # From the store into the `BlockCache`.
            idle_seconds = self._update_status(is_busy=has_read or bool(task))
            if task:
                self._processor.start_task(task, self.wake_thread)  # Decode and transform.
            if self._probes.answer_requests(includes_samples=self._can_answer_samples()):
                idle_seconds = 0.0
            if not self._wait_for_events(idle_seconds):
                return
            self._processor.finish_tasks(should_wait=False)  # Classify failures, buffer results.
            steps = self._assemble_steps()  # Mix and pack, by `Sequencer`.
            self._output_steps(steps)

    def _plan_rows(self) -> RowTask | None:
        """Map the demanded positions to blocks, and return the next rows that can be decoded."""
        return self._scheduler.take_task() if self._processor.has_capacity else None

    def _read_blocks(self) -> bool:
        """Submit reads with high latency, and perform others. Return whether one has finished."""
        scheduler, has_finished, now = self._scheduler, False, time.monotonic()
        for request in scheduler.take_reads(now):
            read = request.read_source
            name = scheduler.sequencer.source_names[request.source_index]
            if self.settings.indexes[name].has_high_latency:
                future = self._read_threads.submit_task(partial(self._run_read, read))
                future.add_done_callback(partial(self._report_read, request))
            else:
                request.priority.mark_blocking()  # No step is built until this read returns.
                scheduler.finish_read(request, read())
                has_finished = True
                if time.monotonic() > now + _STATUS_SECONDS:
                    break
        return has_finished

    def _update_status(self, *, is_busy: bool) -> float:
        """Publish the status if it is due. Return how long the thread may wait for an event."""
        scheduler, processor, now = self._scheduler, self._processor, time.monotonic()
        is_busy = is_busy or (processor.has_capacity and scheduler.can_advance)
        self._is_waiting_for_planner = not is_busy and (
            scheduler.is_waiting_for_planner or processor.gate.is_waiting_for_reply
        )
        if not is_busy or now >= self._status_time:
            self._status_time = now + _STATUS_SECONDS * is_busy
            self._publish_status(*scheduler.measure_prefetch())
        wake_time = min(scheduler.read_policy.next_time, self._consumer_check_time)
        seconds = 0.0 if is_busy else max(0.0, wake_time - now)
        is_polling = scheduler.sequencer.is_waiting_for_partition
        return min(seconds, POLL_SECONDS) if is_polling else seconds

    def _wait_for_events(self, wait_seconds: float) -> bool:
        """Take the finished reads and the planner's events. Return whether to build more steps."""
        if not self._has_more_steps():
            return False
        with suppress(Empty):
            self._wake_time = math.inf
            try:
                event = self._inbox.get(timeout=wait_seconds if wait_seconds < math.inf else None)
            finally:
                self._wake_time = time.monotonic()
            while not self._is_closed:
                self._apply_event(event)
                event = self._inbox.get_nowait()
        if self._is_closed:
            return False
        self._consumer_check_time = self._output.check_consumer()
        self._is_waiting_for_planner = False
        return True

    def _apply_event(self, event: PlannerEvent | _FinishedRead | None) -> None:
        if isinstance(event, _FinishedRead):
            self._scheduler.finish_read(event.request, event.future.result())
        elif isinstance(event, ProbeRequest):
            self._probes.add_request(event)
        elif event is not None:
            self._event_count += not isinstance(event, ValidatorEvent)
            if isinstance(event, SummaryRequest | PhaseChange):
                self._unanswered_event = event
            self._processor.handle_event(event)

    def _assemble_steps(self) -> deque[Step]:
        """Build the steps whose rounds are final, and choose how far to work ahead."""
        gate = self._processor.gate
        self._advance_rounds(now := time.monotonic())
        while gate.apply_events():
            self._advance_rounds(now)
        if not gate.has_deferred_events:
            self._unanswered_event = None
        self._send_resume_blocks()
        return self._scheduler.sequencer.builder.steps

    def _output_steps(self, steps: deque[Step]) -> None:
        sequencer, item_bytes = self._scheduler.sequencer, self._scheduler.item_bytes
        while steps:
            step = steps.popleft()
            if not self._step_count or step.is_last_in_epoch:  # The metrics then include its reads.
                self._publish_status(*self._scheduler.measure_prefetch())
            if self._processor.long_rows:
                self._processor.long_rows.save_started_rows(step.boundary)
            item_count = len(step.rows)
            byte_count = int(item_count * item_bytes)
            self._unreleased_steps.append((step.boundary, step.global_item_count))
            self._item_count += item_count
            self._byte_count += byte_count
            if self.settings.job.packing:
                self._token_counts = (_count_tokens(step) + (self._token_counts or 0)).tolist()
            totals = StepTotals(
                sequencer.assembled_round, self._item_count, self._byte_count, self._token_counts
            )
            self._output.add_step(PrefetchedStep(step, None, byte_count, item_count, totals))
            self._step_count += 1

    def _run(self) -> None:
        timeout_handler.set(self._output.report_read_timeout)
        self._produce_steps()
        if self._unanswered_event:
            self._inbox.put(self._unanswered_event)
        while not self._is_closed:  # Checkpoints of the queued steps can still need probes.
            if self._probes.answer_requests(includes_samples=True):
                self.wake_thread()
            if isinstance(event := self._inbox.get(), ProbeRequest):
                self._probes.add_request(event)
            elif isinstance(event, SummaryRequest):
                self._report_failure(event.round_index)
            elif isinstance(event, PhaseChange):
                self._report_failure(event.phase.first_round)
        del self._probes
        self._inbox = SimpleQueue()
        release_free_memory()

    def _report_failure(self, awaited_round: int) -> None:
        if self._failure and awaited_round < self._failure_round:
            self._send_event(self._failure)

    def _produce_steps(self) -> None:
        try:
            self._run_stages()
            if not self._has_more_steps():
                self._end_steps(None)
        except BaseException as error:
            if not self._is_closed:
                self._scheduler.flush_progress()
                step_count = len(self._unreleased_steps)
                logger.error("Prefetch failed with %d steps queued: %s", step_count, error)
                self._failure = PrefetchFailure(get_error_type_name(error), format_message(error))
                self._failure_round = self._scheduler.sequencer.assembled_round
                self._end_steps(error)
        finally:
            self._has_stopped.set()
            del self._scheduler, self._processor

    def _can_answer_samples(self) -> bool:
        """Samples must not delay the first step."""
        return self._step_count > 0 or self._is_waiting_for_planner

    def _has_more_steps(self) -> bool:
        return not self._scheduler.sequencer.is_finished

    def _flush_while_blocked(self, flush_progress: Callable[[], None]) -> None:
        """Keep a slow transform call or local read from delaying the checkpoints of built steps."""
        while not self._has_stopped.wait(_BLOCKED_SECONDS):
            if time.monotonic() > self._wake_time + _BLOCKED_SECONDS:
                flush_progress()
            self._check_hung_reads()

    def _check_hung_reads(self) -> None:
        """A `StepQueue` does this itself, while its consumer waits."""

    def _end_steps(self, error: BaseException | None) -> None:
        self._is_waiting_for_planner = False
        self._publish_status(0, 0)
        self._output.end_steps(error)

    def _advance_rounds(self, now: float) -> None:
        while self._released_step_count < self.consumed_step_count:
            self._release_step()
        self._scheduler.demand_steps(self.demanded_step_count)
        self._scheduler.advance_rounds(self._released_step_count, self._released_item_count, now)

    def _release_step(self) -> None:
        self.boundary, item_count = self._unreleased_steps.popleft()
        self._released_step_count += 1
        self._released_item_count += item_count

    def _run_read(self, read: Callable[[], Any]) -> Any:
        timeout_handler.set(self._output.report_read_timeout)
        peer_reader.set(self._peer_reader.request_range if self.settings.has_peers else None)
        return None if self._is_closed else read()  # Other pipelines may wait for this thread.

    def _report_read(self, request: ReadRequest, future: Future[Any]) -> None:
        if not self._is_closed:
            self._inbox.put(_FinishedRead(request, future))

    def _submit_probe_read(self, read: Callable[[], Any]) -> Future[Any]:
        future = self._read_threads.submit_task(partial(self._run_read, read))
        future.add_done_callback(self.wake_thread)
        return future

    def _send_resume_blocks(self) -> None:
        """Cover every checkpoint that the consumer can save before the next refill."""
        released_count, steps = self._released_step_count, self._unreleased_steps
        is_started = self._scheduler.sequencer.builder.step_count > 0
        if not is_started or self._resume_block_step_count == released_count:
            return
        self._resume_block_step_count = released_count
        ahead_count = math.ceil(REFILL_SHARE * min(len(steps), released_count))
        boundaries = [self.boundary, *(boundary for boundary, _ in islice(steps, ahead_count))]
        for step_count, boundary in enumerate(boundaries, released_count):
            if resume_blocks := self._scheduler.take_resume_blocks(boundary, step_count):
                self._send_event(resume_blocks)

    def _publish_status(self, buffered_item_count: int, buffered_byte_count: float) -> None:
        status = PipelineStatus(
            step_count=self._step_count,
            released_step_count=self._released_step_count,
            item_count=self._item_count + buffered_item_count,
            byte_count=self._byte_count + int(buffered_byte_count),
            reread_byte_count=self._scheduler.cache.reread_byte_count,
            waiting_event_count=self._event_count + 1 if self._is_waiting_for_planner else 0,
        )
        self._output.set_status(status)
