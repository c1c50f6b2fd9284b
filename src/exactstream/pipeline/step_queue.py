"""The consumer's end of a pipeline."""

import math
import time
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple

import numpy as np

from exactstream.order.events import PlannerEvent, ProbeRequest
from exactstream.order.packing import PackedSequences
from exactstream.order.state import JobSettings, JobState, get_next_step
from exactstream.order.steps import SOURCE_INDEX, Step, StepBoundary, compute_release_round

REQUIRED_STEP_COUNT = 2  # Built whatever the limits, so that no rank can block another.
_REFILL_SHARE = 1 / 5  # The pipeline is woken after this fraction of the queued steps is taken.


class PrefetchedStep(NamedTuple):
    step: Step
    collated: Any
    byte_count: int
    item_count: int = 0
    assembled_round: int = 0  # Of the sequencer, when it built the step.
    token_counts: Any = None  # With packing: by source index, the total up to this step.


class PipelineStatus(NamedTuple):
    """The counters of a `Pipeline`. All are integers, so that they fit in shared memory.

    Attributes:
        step_count: The steps built so far.
        released_step_count: The last argument of `Pipeline.release_steps`.
        item_count, byte_count: Those of all built steps, plus those in memory but in no step.
        waiting_event_count: 0, or during a wait for other ranks, 1 plus the handled planner events.
        max_release_interval: The most steps between two calls of `release_steps`.
        is_waiting_for_replica: Whether the slowest replica keeps it from reading on. Only a
            pipeline process sets this field and the following ones.
    """

    step_count: int = 0
    released_step_count: int = 0
    item_count: int = 0
    byte_count: int = 0
    reread_byte_count: int = 0
    waiting_event_count: int = 0
    max_release_interval: int = 0
    is_waiting_for_replica: int = 0
    cpu_nanoseconds: int = 0
    bytes_read: int = 0
    request_count: int = 0
    retry_count: int = 0
    hedge_count: int = 0


class StepQueue(ABC):
    """Holds finished steps for `next()`, and tells their pipeline when to build more.

    One thread adds steps, one takes them, and one sends planner events.

    Attributes:
        boundary: The cursors after the last step that was taken.
    """

    def __init__(
        self,
        job: JobSettings,
        state: JobState,
        boundary: StepBoundary,
        collate_step: Callable[[Step], Any] | None,
    ) -> None:
        self.boundary = boundary
        self._job = job
        self._collate_step = collate_step
        self._split_count, self._omitted_steps = state.split_count, state.omitted_steps
        self._entries: SimpleQueue[PrefetchedStep | BaseException | None] = SimpleQueue()
        self._get_open_entries = weakref.ref(self._entries)  # Steps can arrive after `close`.
        self._added_step_count = self._taken_step_count = 0
        self._taken_item_count = self._taken_byte_count = 0
        self._wait_start_time = math.inf  # Of the consumer's wait for its next step.
        self._read_error: Exception | None = None
        self._source_names: tuple[str, ...] = ()
        self._added_token_counts: Any = 0
        self._taken_token_counts: Any = None
        self._assembled_round = self._event_count = 0
        self._refill_step_count = 1.0  # The value of `_taken_step_count` that requests a refill.

    @property
    def is_waiting_for_peers(self) -> bool:
        status = self.get_status()
        return status.waiting_event_count > self._event_count or bool(status.is_waiting_for_replica)

    @property
    def step_count(self) -> int:
        return max(self.get_status().step_count, self._added_step_count) - self._taken_step_count

    @property
    def item_count(self) -> int:
        return max(0, self.get_status().item_count - self._taken_item_count)

    @property
    def byte_count(self) -> int:
        return max(0, self.get_status().byte_count - self._taken_byte_count)

    def get_token_counts(self) -> dict[str, int]:
        """Return the tokens of the taken steps by source name, without padding."""
        if (counts := self._taken_token_counts) is None:
            return {}
        return dict(zip(self._source_names, map(int, counts), strict=True))

    def add_step(self, entry: PrefetchedStep) -> None:
        if self._job.packing:
            entry = entry._replace(token_counts=self._add_token_counts(entry.step))
        if self._collate_step:
            entry = entry._replace(collated=self._collate_step(entry.step))
        self._added_step_count += 1
        if (entries := self._get_open_entries()) is not None:
            entries.put(entry)

    def end_steps(self, error: BaseException | None) -> None:
        if isinstance(error, StopIteration | Empty):  # They would pass for the end or a timeout.
            error = RuntimeError(f"prefetch raised {error!r}")
        self._entries.put(error)

    def report_read_timeout(self, error: Exception, start_time: float) -> None:
        """Have `take_step` raise `error`, but only if the consumer has waited since `start_time`.

        This is the `timeout_handler` of every thread that reads for this queue.
        """
        if self._wait_start_time <= start_time:
            self._read_error = error

    def take_step(self, timeout_seconds: float) -> PrefetchedStep | None:
        """Return the next step, or None after the last. Raise `queue.Empty` on a timeout."""
        if self._read_error:
            raise self._read_error
        try:
            entry = self._entries.get(timeout=timeout_seconds)
        except Empty:
            self._wait_start_time = min(self._wait_start_time, time.monotonic() - timeout_seconds)
            self._request_refill()  # This keeps the status current during a stall.
            raise
        self._wait_start_time = math.inf
        if not isinstance(entry, PrefetchedStep):
            self._entries.put(entry)  # Every later call ends in the same way.
            if entry is None:
                return None
            raise entry
        self.boundary = entry.step.boundary
        self._assembled_round = entry.assembled_round
        self._taken_token_counts = entry.token_counts
        self._taken_step_count += 1
        self._taken_item_count += entry.item_count
        self._taken_byte_count += entry.byte_count
        if self._taken_step_count >= self._refill_step_count:
            self._request_refill()
        return entry

    def get_required_round(self) -> int:
        """Return the rounds that other ranks need confirmed to take the same steps."""
        boundary = self.boundary._replace(
            step=get_next_step(self._omitted_steps, self.boundary.step)
        )
        stop_round = compute_release_round(self._job, self._split_count, boundary)
        return min(stop_round, self._assembled_round)

    def handle_event(self, event: PlannerEvent) -> None:
        self._event_count += not isinstance(event, ProbeRequest)
        self._forward_event(event)

    def close(self) -> None:
        """Stop the pipeline and free the queued steps."""
        self._entries = SimpleQueue()

    @abstractmethod
    def get_status(self) -> PipelineStatus: ...

    @abstractmethod
    def describe_main_cause(self) -> str | None:
        """Return an example of this rank's most frequent kind of bad row, if it has seen one."""

    @abstractmethod
    def find_blocking_read(self) -> tuple[float, str] | None:
        """See `storage.retry.find_blocking_read`. This can wait for the pipeline process."""

    @abstractmethod
    def _forward_event(self, event: PlannerEvent) -> None: ...

    @abstractmethod
    def _request_refill(self) -> None:
        """Have `Pipeline.release_steps` called, and `_refill_step_count` advanced."""

    def _add_token_counts(self, step: Step) -> Any:
        self._source_names, rows, lengths = step.all_source_names, step.rows, None
        if isinstance(rows, PackedSequences):  # Otherwise, this rank has no sequence in the step.
            lengths = rows.fragments[rows.fragment_offsets[1:] - 1, 2]
        counts = np.bincount(step.ids[SOURCE_INDEX], lengths, len(self._source_names))
        self._added_token_counts = self._added_token_counts + counts
        return self._added_token_counts

    def _choose_refill_interval(self) -> float:
        """Return the steps until the next refill, whose wake-up is the largest cost of `next()`.

        Early intervals are short, because the pipeline's depth grows with the consumed steps.
        """
        step_count = min(self.step_count - REQUIRED_STEP_COUNT, self._taken_step_count)
        return min(_REFILL_SHARE * step_count, self.get_status().max_release_interval)
