"""The consumer's end of a pipeline."""

import math
import time
import weakref
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Sequence
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple, Protocol

from exactstream.order.events import PlannerEvent, ValidatorEvent
from exactstream.order.state import BlockRecords, JobState
from exactstream.order.steps import Step, StepBoundary, compute_release_round
from exactstream.pipeline.hung_reads import HungReadCheck
from exactstream.pipeline.pending_batch import PendingBatch
from exactstream.pipeline.refill_timer import RefillTimer
from exactstream.pipeline.settings import PipelineSettings
from exactstream.storage.wait_clock import MAX_TICK_SECONDS

UNPUBLISHED_SECONDS = -1.0  # From `find_blocking_read`, with an index whose build is awaited.
REQUIRED_STEP_COUNT = 2  # Built whatever the limits, so that no rank can block another.
REFILL_SHARE = 1 / 5  # The pipeline is woken after this fraction of the queued steps is taken.
_MAX_UNRELEASED_SHARE = 1 / 256  # The fraction of `prefetch_rows` consumed between two refills.
_HUNG_READ_CHECK_SECONDS = 1.0


class StepTotals(NamedTuple):
    """A pipeline's counters when it had built a step."""

    assembled_round: int = 0
    item_count: int = 0
    byte_count: int = 0
    token_counts: Sequence[float] = ()  # By source index, without padding.


class PrefetchedStep(NamedTuple):
    step: Step
    collated: Any
    byte_count: int
    item_count: int = 0
    totals: StepTotals = StepTotals()
    pending: PendingBatch | None = None


class BatchStage(Protocol):
    """Turns the steps of a rank's own splits into its batches."""

    def add_step(self, entry: PrefetchedStep) -> PrefetchedStep:
        """Return `entry` with its `collated`, or with a `pending` that completes later."""

    def handle_wait(self, step: int) -> None:
        """The consumer has started to wait for the items of `step`."""


class ResumeBlocks(NamedTuple):
    """The `JobState.resume_blocks` of a rank's splits, for checkpoints from `step` on."""

    step: int
    blocks: BlockRecords
    item_number: int = 0


class PipelineFailure(NamedTuple):
    """An ownership's pipeline builds no item from `stop_item` on."""

    stop_item: int
    error: BaseException


class PipelineStatus(NamedTuple):
    """The counters of a `Pipeline`. All are integers, so that they fit in shared memory.

    Attributes:
        step_count: The steps built so far.
        released_step_count: The last `Pipeline.consumed_step_count` that it has applied.
        item_count, byte_count: Those of all built steps, plus those in memory but in no step.
        waiting_event_count: 0, or during a wait for other ranks, 1 plus the handled planner events.
        is_waiting_for_replica: Whether the slowest replica keeps it from reading on. Only a
            pipeline process sets this field and the following ones.
    """

    step_count: int = 0
    released_step_count: int = 0
    item_count: int = 0
    byte_count: int = 0
    reread_byte_count: int = 0
    waiting_event_count: int = 0
    is_waiting_for_replica: int = 0
    cpu_nanoseconds: int = 0
    bytes_read: int = 0
    request_count: int = 0
    retry_count: int = 0
    hedge_count: int = 0


class StepQueue(ABC):
    """Holds finished steps for `next()`, and tells their pipeline when to build more.

    One thread adds steps, one takes them, and one sends planner events.
    """

    def __init__(
        self,
        settings: PipelineSettings,
        state: JobState,
        boundary: StepBoundary,
        stage: BatchStage,
    ) -> None:
        self.boundary = boundary  # The cursors after the last step that was taken.
        self._source_names = [source.settings.name for source in state.phase.sources]
        self._settings = settings
        self._split_count, self._omitted_steps = state.split_count, state.omitted_steps
        self._entries: deque[PrefetchedStep | BaseException | None] = deque()
        self._consumer_wakeups: SimpleQueue[None] = SimpleQueue()
        self._stage = stage
        self._get_open_entries = weakref.ref(self._entries)  # Steps can arrive after `close`.
        self._added_step_count = self._event_count = 0
        self._taken = (0, 0.0, StepTotals())  # The step count, and the last's time and totals.
        self._wait_start_time = math.inf  # Of the consumer's wait for its next step.
        self._poll_time = self._hung_read_check_time = 0.0
        self._hung_reads = HungReadCheck(settings.indexes.values())
        self._read_timeout: tuple[Exception, float] | None = None
        self._timer = RefillTimer()

    @property
    def is_waiting_for_peers(self) -> bool:
        status = self.get_status()
        return status.waiting_event_count > self._event_count or bool(status.is_waiting_for_replica)

    @property
    def step_count(self) -> int:
        return self._count_built_steps() - self._taken[0]

    def measure_prefetch(self) -> tuple[int, int]:
        """Return the items that are in memory and not yet taken, and their bytes."""
        totals, status = self._taken[2], self.get_status()
        item_count = status.item_count - totals.item_count
        byte_count = status.byte_count - totals.byte_count
        return max(0, item_count), max(0, byte_count)

    def get_token_counts(self) -> dict[str, int]:
        """Return the tokens of the taken steps by source name, without padding."""
        return dict(zip(self._source_names, map(int, self._taken[2].token_counts), strict=False))

    def add_step(self, entry: PrefetchedStep) -> None:
        _ = entry.step.items  # Otherwise `next()` creates the packed sequences.
        entry = self._stage.add_step(entry)
        self._added_step_count += 1
        if (entries := self._get_open_entries()) is not None:
            entries.append(entry)
            self.wake_consumer()

    def end_steps(self, error: BaseException | None) -> None:
        if isinstance(error, StopIteration | Empty):  # They would pass for the end or a timeout.
            error = RuntimeError(f"prefetch raised {error!r}")
        self._entries.append(error)
        self.wake_consumer()

    def report_read_timeout(self, error: Exception, start_time: float) -> None:
        """Have `take_step` raise `error`, but only if the consumer has waited since `start_time`.

        This is the `timeout_handler` of every thread that reads for this queue.
        """
        if self._wait_start_time <= start_time:
            self._read_timeout = error, start_time

    def wait_for_step(self, timeout_seconds: float) -> PrefetchedStep | None:
        """Return the next step, or None after the last. Raise `queue.Empty` on a timeout.

        The step stays queued until `remove_step`, so an exception of a signal handler loses none.
        """
        try:
            while not (entries := self._entries):
                self._consumer_wakeups.get(timeout=timeout_seconds)
        except Empty:
            self._check_read_timeouts(timeout_seconds)
            self.wake_refill_thread()  # This keeps the status current during a stall.
            raise
        self._wait_start_time = math.inf
        if isinstance(entry := entries[0], BaseException):
            raise entry
        return entry

    def wait_for_batch(self, pending: PendingBatch, timeout_seconds: float) -> None:
        """Wait until the next step is complete. Raise `queue.Empty` on a timeout, or its error."""
        if not (pending.has_items or pending.is_awaited):
            self._stage.handle_wait(pending.step.step)
            pending.is_awaited = True
        while not pending.is_done:
            self._consumer_wakeups.get(timeout=timeout_seconds)
        if pending.error:
            raise pending.error

    def remove_step(self, entry: PrefetchedStep) -> None:
        """Take `entry`, the result of `wait_for_step`, off the queue."""
        if entries := self._get_open_entries():
            entries.popleft()
        self.boundary = entry.step.boundary
        self._taken = (step_count := self._taken[0] + 1, time.monotonic(), entry.totals)
        if step_count >= self._timer.wake_step_count:
            self._timer.wake_step_count = math.inf
            self.wake_refill_thread()

    def demand_step(self, step: int) -> None:
        """Queue the steps up to `step`, and as many again, within the limits of memory."""
        self._demand_steps(self._taken[0] + 2 * (step + 1 - self.boundary.step))

    def get_required_round(self) -> int:
        """Return the rounds that other ranks need confirmed to take the same steps."""
        stop_round = compute_release_round(
            self._settings.job, self._split_count, self._omitted_steps, self.boundary
        )
        return min(stop_round, self._taken[2].assembled_round)

    def handle_event(self, event: PlannerEvent) -> None:
        self._event_count += not isinstance(event, ValidatorEvent)
        self._forward_event(event)

    def close(self) -> None:
        """Stop the pipeline and free the queued steps."""
        self._entries = deque()

    @abstractmethod
    def get_status(self) -> PipelineStatus: ...

    @abstractmethod
    def describe_main_cause(self) -> str | None:
        """Return an example of this rank's most frequent kind of bad row, if it has seen one."""

    @abstractmethod
    def find_blocking_read(self) -> tuple[float, str] | None:
        """See `storage.retry.find_blocking_read`. This can wait for the pipeline process."""

    @abstractmethod
    def transform_rows(self, source_index: int, epoch: int, row_ids: list[int]) -> list[Any]:
        """Read and transform any rows of a source, and return their results in that order.

        Any thread may call this. It waits for the store and for the transform's current task.

        Raises:
            TransformError: A row is bad, filtered or excluded, or the pipeline has ended.
        """

    @abstractmethod
    def _demand_steps(self, step_count: int) -> None: ...

    @abstractmethod
    def _forward_event(self, event: PlannerEvent) -> None: ...

    @abstractmethod
    def wake_refill_thread(self) -> None: ...

    def wake_consumer(self) -> None:
        if self._consumer_wakeups.empty():
            self._consumer_wakeups.put(None)

    def _check_read_timeouts(self, poll_seconds: float) -> None:
        """Record a poll that found no step, and raise if a read has delayed it for too long."""
        now = time.monotonic()
        pause_seconds = max(0.0, now - self._poll_time - poll_seconds - MAX_TICK_SECONDS)
        self._wait_start_time = min(self._wait_start_time + pause_seconds, now - poll_seconds)
        self._poll_time = now
        if now >= self._hung_read_check_time:
            self._hung_read_check_time = now + _HUNG_READ_CHECK_SECONDS
            if error := self._hung_reads.find_error(
                now - self._wait_start_time, self.find_blocking_read
            ):
                self.report_read_timeout(error, now)
        # A read thread may have reported its error before a pause was subtracted above.
        if self._read_timeout and self._wait_start_time <= self._read_timeout[1]:
            raise self._read_timeout[0]

    def _count_built_steps(self) -> int:
        return max(self.get_status().step_count, self._added_step_count)

    def _start_refill(self) -> int:
        """Pass the consumer's progress to the timer, and return how many steps it has taken."""
        step_count, take_time, _ = self._taken
        self._timer.record_steps(step_count, take_time)
        return step_count

    def _choose_release_counts(self, taken_count: int) -> tuple[int, int]:
        """Return the taken steps at which the pipeline should, and must, learn of them next.

        Early intervals are short, because the pipeline's depth grows with the consumed steps.
        """
        settings = self._settings
        spare_count = self._count_built_steps() - taken_count - REQUIRED_STEP_COUNT
        interval = REFILL_SHARE * min(spare_count, taken_count)
        if settings.prefetch_rows:
            row_count = settings.job.get_batch_size(self.boundary.step) / settings.world_size
            interval = min(interval, _MAX_UNRELEASED_SHARE * settings.prefetch_rows / row_count)
        interval = max(1, math.ceil(interval))
        return taken_count + interval, taken_count + min(2 * interval, spare_count)

    def _get_wake_time(self) -> float:
        """Return when the next refill starts, unless `wake_refill_thread` is called earlier."""
        wake_time = self._timer.arm_timer()
        return 0.0 if self._taken[0] >= self._timer.due_step_count else wake_time
