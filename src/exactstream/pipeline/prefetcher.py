"""The thread that drives a rank's `Sequencer` and queues its steps for the consumer."""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple

from exactstream.errors import TransformError, redact_secrets
from exactstream.index import Index
from exactstream.options import PrefetchOptions
from exactstream.order.buffers import SplitBuffer
from exactstream.order.events import (
    PhaseChange,
    PlannerEvent,
    ProbeRequest,
    SequencerEvent,
    TransformNotice,
)
from exactstream.order.layout import LayoutCache
from exactstream.order.sequencer import Sequencer
from exactstream.order.state import JobSettings, JobState
from exactstream.order.steps import Step
from exactstream.pipeline.depth import DepthController
from exactstream.pipeline.evaluator import Evaluator
from exactstream.pipeline.probe_queue import ProbeQueue
from exactstream.pipeline.progress import ProgressFilter
from exactstream.pipeline.reader import Scan, SplitReader
from exactstream.pipeline.transform_pool import TransformPool
from exactstream.threads import DaemonThreadPool

_REQUIRED_STEP_COUNT = 2  # Queued whatever the limits, so that no rank can block another.
_POLL_SECONDS = 0.25
_TOKEN_BYTES = 4

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PipelineSettings:
    job: JobSettings
    rank: int
    world_size: int
    indexes: Mapping[str, Index]
    prefetch_rows: int
    prefetch: PrefetchOptions
    transform_pool: TransformPool | None
    collate_step: Callable[[Step], Any] | None
    lists_as_numpy: bool = False


class PrefetchedStep(NamedTuple):
    step: Step
    collated: Any
    byte_count: int


class Prefetcher:
    """Public methods are for other threads. Each counter has only one thread that writes it."""

    def __init__(
        self,
        settings: PipelineSettings,
        state: JobState,
        send_event: Callable[[SequencerEvent], None],
    ) -> None:
        job = settings.job
        self._settings = settings
        self._progress = ProgressFilter(send_event)
        add_event = self._progress.add_event
        self._sequencer = Sequencer(job, state, settings.rank, settings.world_size, add_event)
        self.boundary = self._sequencer.start  # Of the last step that the consumer took.
        self._is_waiting_for_planner = False
        self._source_names = [source.settings.name for source in state.phase.sources]
        self.evaluator = Evaluator(
            settings.transform_pool,
            job,
            state,
            settings.indexes,
            send_event,
            settings.lists_as_numpy,
        )
        self._probes = ProbeQueue(
            settings.indexes,
            self.evaluator.resolvers,
            settings.lists_as_numpy,
            self._submit_read,
            send_event,
        )
        if settings.transform_pool or state.samples:
            send_event(TransformNotice())
        self._depth = self._create_depth_controller()
        self._readers: dict[SplitBuffer, SplitReader] = {}
        self._layouts = LayoutCache(job)
        self._read_threads = DaemonThreadPool(settings.prefetch.request_count, "read")
        self._inbox: SimpleQueue[PlannerEvent | None] = SimpleQueue()
        self._outbox: SimpleQueue[PrefetchedStep | BaseException | None] = SimpleQueue()
        self._is_closed = False
        self._idle_stop_round: int | None = None  # Needs no work until the next planner event.
        self._queued_step_count = self._taken_step_count = self._seen_step_count = 0
        self._queued_item_count = self._taken_item_count = 0
        self._queued_byte_count = self._taken_byte_count = 0
        self._buffered_item_count = self._buffered_byte_count = self._uncut_byte_count = 0
        threading.Thread(target=self._run, name="exactstream-prefetch", daemon=True).start()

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
        queued_byte_count = self._queued_byte_count - self._taken_byte_count
        return queued_byte_count + self._buffered_byte_count + self._uncut_byte_count

    def take_step(self, timeout_seconds: float) -> PrefetchedStep | None:
        """Return the next step, or None after the last. Raise `queue.Empty` on a timeout."""
        entry = self._outbox.get(timeout=timeout_seconds)
        if not isinstance(entry, PrefetchedStep):
            self._outbox.put(entry)  # Every later call ends in the same way.
            if entry is None:
                return None
            raise entry
        self.boundary = entry.step.boundary
        self._taken_step_count += 1
        self._taken_item_count += len(entry.step.items)
        self._taken_byte_count += entry.byte_count
        # Waking a thread costs more than the rest of `next()`, and polling suffices for a consumer
        # that takes few of the queued steps per interval.
        unseen_step_count = self._taken_step_count - self._seen_step_count
        if self.step_count <= _REQUIRED_STEP_COUNT + 4 * unseen_step_count:
            self._inbox.put(None)
        return entry

    def get_required_round(self) -> int:
        """Return the rounds that other ranks need confirmed to take the same steps."""
        sequencer = self._sequencer
        stop_slot = self.boundary.slot + sequencer.cutter.get_min_item_count(self.boundary.step)
        return min(-(-stop_slot // sequencer.split_count), sequencer.assembled_round)

    def handle_event(self, event: PlannerEvent) -> None:
        self._inbox.put(event)

    def close(self) -> None:
        self._is_closed = True
        self._inbox.put(None)
        self._read_threads.close()

    def _create_depth_controller(self) -> DepthController:
        settings, sequencer = self._settings, self._sequencer
        shares, item_bytes = sequencer.schedule.shares, 1.0
        for source_index, share in shares.items():
            index = settings.indexes[self._source_names[source_index]]
            item_bytes += share / sum(shares.values()) * index.decoded_byte_count / index.row_count
        if settings.job.packing:
            item_bytes = _TOKEN_BYTES * settings.job.packing.sequence_length
        # All ranks use the largest share, since the shallowest queue limits the confirmations.
        split_count = -(-sequencer.split_count // settings.world_size)
        return DepthController(
            settings.prefetch,
            settings.prefetch_rows // split_count,
            item_bytes,
            split_count,
            settings.job.global_batch_size / sequencer.split_count,
            settings.world_size,
        )

    def _run(self) -> None:
        self._produce_steps()
        while not self._is_closed:  # Checkpoints of the queued steps can still need probes.
            self._probes.answer_requests(includes_samples=True)
            if isinstance(event := self._inbox.get(), ProbeRequest):
                self._probes.add_request(event)

    def _produce_steps(self) -> None:
        try:
            has_advanced = True
            while not self._sequencer.is_finished:
                self._handle_events(should_wait=not has_advanced)
                if self._is_closed:
                    return
                self._seen_step_count = self._taken_step_count
                has_advanced = self._advance_rounds()
                # Samples must not delay the first step.
                includes_samples = self._queued_step_count > 0 or self._is_waiting_for_planner
                self._probes.answer_requests(includes_samples=includes_samples)
            self._outbox.put(None)
        except BaseException as error:
            if not self._is_closed:
                # A checkpoint after any queued step needs its rounds confirmed.
                self._progress.send_progress(self._sequencer.ready_round, None)
                logger.error("Prefetch failed with %d steps queued: %s", self.step_count, error)
                # The consumer's `for` loop would take StopIteration for the end of the data.
                is_stop = isinstance(error, StopIteration | Empty)
                self._outbox.put(RuntimeError(f"prefetch raised {error!r}") if is_stop else error)
        finally:
            self._readers.clear()

    def _handle_events(self, *, should_wait: bool) -> None:
        with suppress(Empty):
            event = self._inbox.get(should_wait, _POLL_SECONDS)
            while True:
                if isinstance(event, PhaseChange):  # It may move positions that are pending.
                    self.evaluator.collect_tasks(self.evaluator.pending_task_count)
                if isinstance(event, ProbeRequest):
                    self._probes.add_request(event)
                elif event is not None:
                    self._is_waiting_for_planner = False
                    self._idle_stop_round = None
                    self._sequencer.handle_event(event)
                if isinstance(event, PhaseChange):
                    self._remove_finished_readers()
                event = self._inbox.get_nowait()

    def _advance_rounds(self) -> bool:
        """Evaluate what has arrived, and queue the final steps. Return whether anything changed."""
        sequencer = self._sequencer
        self._queue_steps()
        rounds_before = (sequencer.ready_round, sequencer.assembled_round)
        stop_round, row_count = self._choose_stop_round(), 0
        if stop_round == self._idle_stop_round:
            self._send_progress()
            return False  # Each NumPy call below would take the GIL from the training loop again.
        self._idle_stop_round = None
        if demands := sequencer.get_demands(stop_round):
            self._is_waiting_for_planner = False
            if self.evaluator.pending_task_count:  # The lookahead may have completed some steps.
                sequencer.advance_rounds(stop_round)
                self._send_progress()
                self._update_sizes()
                self._queue_steps()
            row_count = self._evaluate_demands(demands)
        sequencer.advance_rounds(stop_round)
        self._send_progress()
        has_advanced = rounds_before != (sequencer.ready_round, sequencer.assembled_round)
        if has_advanced or row_count:
            self._update_sizes()
            self._queue_steps()
            return True
        self._is_waiting_for_planner = not demands and sequencer.is_waiting_for_planner
        self._idle_stop_round = None if demands else stop_round
        return False

    def _evaluate_demands(self, demands: list[tuple[SplitBuffer, int]]) -> int:
        """Return the number of rows that were added to the buffers."""
        evaluator, start_time = self.evaluator, time.monotonic()
        previous_row_count = evaluator.row_count
        self._submit_demands(demands)
        task_count = evaluator.pending_task_count
        if task_count and self.byte_count < self._settings.prefetch.max_bytes:
            # The next window occupies the pool while this one's last task runs.
            self._submit_demands(self._sequencer.get_demands(self._depth.advance_lookahead()))
        evaluator.collect_tasks(task_count)
        if row_count := evaluator.row_count - previous_row_count:
            self._depth.record_duration(time.monotonic() - start_time)
        return row_count

    def _submit_demands(self, demands: list[tuple[SplitBuffer, int]]) -> None:
        if position_count := sum(count for _, count in demands):
            self.evaluator.submit_scans(self._read_rows(demands), position_count)

    def _send_progress(self) -> None:
        sequencer = self._sequencer
        required_round = self.get_required_round() + 1
        if self.step_count <= _REQUIRED_STEP_COUNT:
            required_round = sequencer.ready_round
        self._progress.send_progress(required_round, sequencer.schedule.stop_round)

    def _choose_stop_round(self) -> int:
        sequencer, stop_round = self._sequencer, 0
        if self.byte_count < self._settings.prefetch.max_bytes:
            consumed_round = self.boundary.slot // sequencer.split_count
            stop_round = self._depth.choose_stop_round(
                sequencer.ready_round, consumed_round, self._taken_step_count
            )
        if self.step_count < _REQUIRED_STEP_COUNT:
            stop_round = max(stop_round, sequencer.get_required_round())
        return stop_round

    def _read_rows(self, demands: list[tuple[SplitBuffer, int]]) -> Iterator[Scan]:
        max_bytes = (self._settings.prefetch.max_bytes - self.byte_count) // len(demands)
        # All scans are planned first, since decoding a block evicts this code from the CPU cache.
        decoders: deque[Callable[[], Scan]] = deque()
        for buffer, position_count in demands:
            if self._is_closed:
                return
            reader = self._readers.get(buffer) or self._create_reader(buffer)
            decoders += reader.plan_scans(position_count, max_bytes)
        while decoders and not self._is_closed:
            yield decoders.popleft()()

    def _create_reader(self, buffer: SplitBuffer) -> SplitReader:
        index = self._settings.indexes[self._source_names[buffer.source_index]]
        layout = self._layouts.get_layout(
            self._sequencer.schedule.phase, buffer.source_index, index
        )
        reader = SplitReader(
            buffer, index, layout, self._submit_read if index.has_high_latency else None
        )
        self._readers[buffer] = reader
        return reader

    def _submit_read(self, read: Callable[[], Any]) -> Future[Any]:
        future = self._read_threads.submit_task(read)
        future.add_done_callback(lambda _: self._inbox.put(None))
        return future

    def _remove_finished_readers(self) -> None:
        current = {b for buffers in self._sequencer.buffers.values() for b in buffers.values()}
        for buffer in list(self._readers):
            if buffer not in current:
                self._uncut_byte_count += self._readers.pop(buffer).byte_count
        self._update_sizes()

    def _update_sizes(self) -> None:
        readers = self._readers.values()
        self._uncut_byte_count += sum(reader.release_bytes() for reader in readers)
        self._buffered_byte_count = sum(reader.byte_count for reader in readers)
        item_count = sum(buffer.item_count for buffer in self._readers)
        self._buffered_item_count = item_count + self._sequencer.cutter.count_rank_items()

    def _queue_steps(self) -> None:
        cutter = self._sequencer.cutter
        uncut_item_count = cutter.count_rank_items() + sum(len(step.items) for step in cutter.steps)
        while cutter.steps:
            step = cutter.steps.popleft()
            item_count = len(step.items)
            byte_count = self._uncut_byte_count * item_count // max(1, uncut_item_count)
            uncut_item_count -= item_count
            entry = PrefetchedStep(step, self._collate_step(step), byte_count)
            self._uncut_byte_count -= byte_count
            self._queued_byte_count += byte_count
            self._queued_item_count += item_count
            self._queued_step_count += 1
            self._outbox.put(entry)

    def _collate_step(self, step: Step) -> Any:
        try:
            return self._settings.collate_step(step) if self._settings.collate_step else None
        except Exception as error:
            raise TransformError(
                f"collate raised {redact_secrets(repr(error))} at step {step.step}, "
                f"with row IDs {step.row_ids[:64]}"
            ) from error
