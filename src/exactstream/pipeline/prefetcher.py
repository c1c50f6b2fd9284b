"""The thread that drives a rank's `Scheduler` and queues its steps for the consumer."""

import logging
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple

from exactstream.index import Index
from exactstream.options import PrefetchOptions
from exactstream.order.events import PlannerEvent, ProbeRequest, SequencerEvent, TransformNotice
from exactstream.order.state import JobSettings, JobState, ResumeBlocks
from exactstream.order.steps import Step, StepBoundary, compute_release_round
from exactstream.pipeline.row_processor import RowProcessor
from exactstream.pipeline.scheduler import REQUIRED_STEP_COUNT, Scheduler, SchedulerSettings
from exactstream.reading.memory import release_free_memory
from exactstream.reading.read_queue import ReadRequest
from exactstream.threads import DaemonThreadPool
from exactstream.transform.bad_rows import BadRowRecorder
from exactstream.transform.executor import TransformPool
from exactstream.transform.probe_queue import ProbeQueue

_POLL_SECONDS = 0.25
_LOCAL_POLL_SECONDS = 5.0
_COUNTER_SECONDS = 0.05
_CLOSE_SECONDS = 0.5  # How long `close` waits for the thread to release its memory.

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PipelineSettings:
    job: JobSettings
    rank: int
    world_size: int
    indexes: Mapping[str, Index]
    prefetch_rows: int | None
    prefetch: PrefetchOptions
    transform_pool: TransformPool | None
    collate_step: Callable[[Step], Any] | None
    lists_as_numpy: bool = False


class PrefetchedStep(NamedTuple):
    step: Step
    collated: Any
    byte_count: int
    item_count: int = 0


class _FinishedRead(NamedTuple):
    request: ReadRequest
    future: Future[Any]


class Prefetcher:
    """Public methods are for other threads. Each counter has only one thread that writes it."""

    def __init__(
        self,
        settings: PipelineSettings,
        state: JobState,
        send_event: Callable[[SequencerEvent | ResumeBlocks], None],
    ) -> None:
        job, indexes, pool = settings.job, settings.indexes, settings.transform_pool
        self._settings = settings
        self._send_event = send_event
        scheduler_settings = SchedulerSettings(
            job,
            settings.rank,
            settings.world_size,
            indexes,
            settings.prefetch_rows,
            settings.prefetch,
            has_transform=pool is not None,
        )
        # The thread deletes these two when it stops, which releases all blocks and rows.
        self._scheduler = Scheduler(scheduler_settings, state, send_event)
        self._recorder = BadRowRecorder(job, send_event, settings.lists_as_numpy)
        self._processor = RowProcessor(self._scheduler, pool, job, state, indexes, self._recorder)
        self._probes = ProbeQueue(
            job,
            state,
            indexes,
            self._processor.resolvers,
            settings.lists_as_numpy,
            self._submit_probe_read,
            send_event,
        )
        if pool or state.samples:
            send_event(TransformNotice())
        self.boundary = self._scheduler.sequencer.start  # Of the last step that the consumer took.
        self.reread_byte_count = 0
        self._split_count = state.split_count
        self.assembled_round = self._scheduler.sequencer.assembled_round
        self._read_threads = DaemonThreadPool(settings.prefetch.request_count, "read")
        self._inbox: SimpleQueue[PlannerEvent | _FinishedRead | None] = SimpleQueue()
        self._outbox: SimpleQueue[PrefetchedStep | BaseException | None] = SimpleQueue()
        self._is_closed = self._is_waiting_for_planner = False
        self._queued_step_count = self._taken_step_count = self._seen_step_count = 0
        self._queued_item_count = self._taken_item_count = self._taken_global_item_count = 0
        self._queued_byte_count = self._taken_byte_count = 0
        self._buffered_item_count = self._buffered_byte_count = 0
        self._counter_time = 0.0
        if settings.rank == 0:
            self._probes.prefetch_samples()
        self._thread = threading.Thread(target=self._run, name="exactstream-prefetch", daemon=True)
        self._thread.start()

    @property
    def is_waiting_for_peers(self) -> bool:
        return self._inbox.empty() and self._is_waiting_for_planner

    @property
    def step_count(self) -> int:
        return self._queued_step_count - self._taken_step_count

    @property
    def item_count(self) -> int:
        return self._queued_item_count - self._taken_item_count + self._buffered_item_count

    @property
    def byte_count(self) -> int:
        return self._queued_byte_count - self._taken_byte_count + self._buffered_byte_count

    def take_step(self, timeout_seconds: float) -> PrefetchedStep | None:
        """Return the next step, or None after the last. Raise `queue.Empty` on a timeout."""
        entry = self._outbox.get(timeout=timeout_seconds)
        if not isinstance(entry, PrefetchedStep):
            self._outbox.put(entry)  # Every later call ends in the same way.
            if entry is None:
                return None
            raise entry
        self.boundary = entry.step.boundary
        self._taken_global_item_count += entry.step.global_item_count
        self._taken_step_count += 1
        self._taken_item_count += entry.item_count
        self._taken_byte_count += entry.byte_count
        # Waking a thread costs more than the rest of `next()`, and polling suffices for a consumer
        # that takes few of the queued steps per interval.
        unseen_step_count = self._taken_step_count - self._seen_step_count
        if self.step_count <= REQUIRED_STEP_COUNT + 4 * unseen_step_count:
            self._inbox.put(None)
        return entry

    def get_required_round(self, boundary: StepBoundary | None = None) -> int:
        """Return the rounds that other ranks need confirmed to take the same steps."""
        boundary = boundary or self.boundary
        stop_round = compute_release_round(self._settings.job, self._split_count, boundary)
        return min(stop_round, self.assembled_round)

    def describe_main_cause(self) -> str | None:
        """Return an example of this rank's most frequent kind of bad row, if it has seen one."""
        return self._recorder.describe_main_cause()

    def handle_event(self, event: PlannerEvent) -> None:
        self._inbox.put(event)

    def close(self) -> None:
        """Stop the thread and release its memory. A running transform call finishes first."""
        self._is_closed = True
        self._inbox.put(None)
        self._read_threads.close()
        if threading.current_thread() is not self._thread:
            self._thread.join(_CLOSE_SECONDS)

    def _run(self) -> None:
        self._produce_steps()
        while not self._is_closed:  # Checkpoints of the queued steps can still need probes.
            self._probes.answer_requests(includes_samples=True)
            if isinstance(event := self._inbox.get(), ProbeRequest):
                self._probes.add_request(event)
        del self._probes
        for queue in (self._inbox, self._outbox):
            with suppress(Empty):
                while True:
                    queue.get_nowait()
        release_free_memory()

    def _produce_steps(self) -> None:
        try:
            wait_seconds = 0.0
            while not self._scheduler.sequencer.is_finished:
                self._handle_events(wait_seconds)
                if self._is_closed:
                    return
                wait_seconds = self._advance_scheduler()
                # Samples must not delay the first step.
                includes_samples = self._queued_step_count > 0 or self._is_waiting_for_planner
                if self._probes.answer_requests(includes_samples=includes_samples):
                    wait_seconds = 0.0
            self._buffered_item_count = self._buffered_byte_count = 0
            self._outbox.put(None)
        except BaseException as error:
            if not self._is_closed:
                self._scheduler.flush_progress()
                logger.error("Prefetch failed with %d steps queued: %s", self.step_count, error)
                # The consumer's `for` loop would take StopIteration for the end of the data.
                is_stop = isinstance(error, StopIteration | Empty)
                self._outbox.put(RuntimeError(f"prefetch raised {error!r}") if is_stop else error)
        finally:
            self.reread_byte_count = self._scheduler.cache.reread_byte_count
            del self._scheduler, self._processor

    def _handle_events(self, wait_seconds: float) -> None:
        with suppress(Empty):
            event = self._inbox.get(wait_seconds > 0, wait_seconds)
            while not self._is_closed:
                if isinstance(event, _FinishedRead):
                    self._scheduler.finish_read(event.request, event.future.result())
                elif isinstance(event, ProbeRequest):
                    self._probes.add_request(event)
                elif event is not None:
                    self._is_waiting_for_planner = False
                    self._processor.handle_event(event)
                event = self._inbox.get_nowait()

    def _advance_scheduler(self) -> float:
        """Queue the final steps, and start reads and one task. Return how long to wait next."""
        scheduler, processor = self._scheduler, self._processor
        processor.finish_tasks(should_wait=False)
        self._seen_step_count, now = self._taken_step_count, time.monotonic()
        scheduler.advance_rounds(self._seen_step_count, self._taken_global_item_count, now)
        if resume_blocks := scheduler.take_resume_blocks(self.boundary):
            self._send_event(resume_blocks)
        self._queue_steps()
        has_capacity = processor.has_capacity and not self._probes.is_blocking
        task = scheduler.take_task() if has_capacity else None
        is_busy = self._start_reads(now) or bool(task) or (has_capacity and scheduler.can_advance)
        self._is_waiting_for_planner = not is_busy and (
            scheduler.is_waiting_for_planner or self._probes.is_waiting_for_request
        )
        if not is_busy or now >= self._counter_time:
            self._counter_time = now + _COUNTER_SECONDS
            self._buffered_item_count, byte_count = scheduler.measure_prefetch()
            self._buffered_byte_count = int(byte_count)
            self.reread_byte_count = scheduler.cache.reread_byte_count
        if task:
            processor.start_task(task, self._wake_thread)
        if is_busy:
            return 0.0
        return max(0.0, min(self._choose_poll_seconds(), scheduler.read_policy.next_time - now))

    def _choose_poll_seconds(self) -> float:
        """Local rows without a transform are ready in time if only `take_step` starts a refill."""
        settings = self._settings
        if settings.transform_pool or settings.prefetch_rows or self._scheduler.has_high_latency:
            return _POLL_SECONDS
        return _LOCAL_POLL_SECONDS

    def _start_reads(self, now: float) -> bool:
        """Submit reads with high latency, and perform others. Return whether one has finished."""
        scheduler, has_finished = self._scheduler, False
        for request in scheduler.take_reads(now):
            read = request.read_source
            name = scheduler.sequencer.source_names[request.source_index]
            if self._settings.indexes[name].has_high_latency:
                future = self._read_threads.submit_task(read)
                future.add_done_callback(partial(self._report_read, request))
            else:
                scheduler.finish_read(request, read())
                has_finished = True
                if time.monotonic() > now + _COUNTER_SECONDS:
                    break
        return has_finished

    def _report_read(self, request: ReadRequest, future: Future[Any]) -> None:
        if not self._is_closed:
            self._inbox.put(_FinishedRead(request, future))

    def _wake_thread(self, _future: Future[Any]) -> None:
        self._inbox.put(None)

    def _submit_probe_read(self, read: Callable[[], Any]) -> Future[Any]:
        future = self._read_threads.submit_task(read)
        future.add_done_callback(self._wake_thread)
        return future

    def _queue_steps(self) -> None:
        sequencer = self._scheduler.sequencer
        self.assembled_round = sequencer.assembled_round
        steps, item_bytes = sequencer.builder.steps, self._scheduler.item_bytes
        while steps:
            step = steps.popleft()
            item_count = len(step.rows)
            byte_count = int(item_count * item_bytes)
            collated = self._settings.collate_step(step) if self._settings.collate_step else None
            entry = PrefetchedStep(step, collated, byte_count, item_count)
            self._buffered_item_count = max(0, self._buffered_item_count - item_count)
            self._queued_byte_count += entry.byte_count
            self._queued_item_count += item_count
            self._queued_step_count += 1
            self._outbox.put(entry)
