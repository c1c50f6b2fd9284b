"""Passes a run's steps to the consumer, and records what it has consumed."""

import threading
import time
from collections import deque
from contextlib import suppress
from queue import Empty

from exactstream.coordination.messages import Heartbeat
from exactstream.errors import ConfigurationError, TransformError
from exactstream.metrics import Stall
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.collation import Collator, FailedCollation
from exactstream.pipeline.pending_batch import PendingBatch
from exactstream.pipeline.step_queue import PrefetchedStep, StepQueue
from exactstream.runtime.delivery_counters import DeliveryCounters
from exactstream.runtime.lifecycle import RunLifecycle, RunState
from exactstream.runtime.original_check import OriginalCheck
from exactstream.runtime.saver import CheckpointSaver
from exactstream.runtime.static.skip_checks import PendingSkipCheck
from exactstream.runtime.static.skip_filter import SkipFilter
from exactstream.runtime.static.skip_replay import SkipReplay

_POLL_SECONDS = 0.1  # How often a stalled consumer checks whether the run has failed.


class StepDelivery(DeliveryCounters):
    """The network thread calls `set_step_queue` and `get_heartbeat`, the consumer's all others.

    Attributes:
        boundary_before_step: Set while a step has left the queue but has not reached the consumer.
            The caller of `take_step` clears it as its last action. A signal handler can raise
            anywhere in between, and it then remains as the position of all later checkpoints.
        exchanged_stop_step: Follows the last consumed step whose items other ranks may need.
    """

    step_queue: StepQueue  # Set before the run starts.
    _consumed_boundary: StepBoundary

    def __init__(
        self,
        lifecycle: RunLifecycle,
        saver: CheckpointSaver,
        collator: Collator | None,
        world_size: int,
        *,
        saves_checkpoints: bool,
    ) -> None:
        super().__init__()
        self.boundary_before_step: StepBoundary | None = None
        self.exchanged_stop_step = 0
        self.skip_filter, self.skip_check = SkipFilter(), PendingSkipCheck()
        self.original_check: OriginalCheck | None = None
        self.delivery_event: threading.Event | None = None  # The session's, until the first step.
        self._lifecycle = lifecycle
        self._saver = saver
        self._collator = collator
        self._world_size = world_size
        self._awaited_batch: PendingBatch | None = None
        self._saves_checkpoints = saves_checkpoints
        self._replayed_steps: deque[PrefetchedStep] | None = None  # They precede `step_queue`.
        self._collate_error: TransformError | None = None

    @property
    def is_waiting_for_items(self) -> bool:
        """Whether the next step waits for the exchange."""
        return bool((pending := self._awaited_batch) and not pending.has_items)

    @property
    def boundary(self) -> StepBoundary:
        """The cursors after the last step that the consumer has received."""
        return (
            self.boundary_before_step or self.skip_filter.held_boundary or self._consumed_boundary
        )

    @property
    def next_step(self) -> int:
        return self.skip_filter.get_delivered_step(self.boundary.step)

    def set_step_queue(self, step_queue: StepQueue) -> None:
        self.step_queue = step_queue
        self._consumed_boundary, self._replayed_steps = step_queue.boundary, None

    def check_usable(self) -> None:
        """Wait until the run has started, and raise if it has ended or cannot save checkpoints."""
        self._lifecycle.check_running()
        self._saver.check_failures()

    def take_step(self) -> PrefetchedStep | None:
        """Return the next step to deliver, or None after the last."""
        if self._collate_error:
            self.check_usable()
            raise self._collate_error
        # `collate` may have modified the rows of an interrupted step, so it is not called again.
        if self.boundary_before_step:
            raise ConfigurationError(
                f"an exception interrupted next() while it was delivering step {self.next_step}. "
                "Save after the last trained batch, and resume with a new Loader, which delivers "
                "that step. To stop from a signal handler, call request_stop instead of raising"
            )
        entry = None
        self.start_wait()
        try:
            if self._lifecycle.is_running and self.skip_filter.is_unused:
                while (entry := self._take_prefetched_step()) and not entry.step.global_item_count:
                    pass
            else:
                self.check_usable()
                entry = self.skip_filter.take_step(self._take_prefetched_step, self.boundary)
            if entry:
                entry = self._finish_collation(entry)
                self.count_delivered_step(entry.step, self._world_size)
            else:
                self.boundary_before_step = None
            if self.original_check and not (entry and self.has_iterated):
                self.original_check.start_once()
                if not entry:
                    self.original_check.wait_for_result()
                    self.check_usable()
            return entry
        finally:
            self.end_wait(has_step=entry is not None)

    def replay_steps(self, replay: SkipReplay) -> None:
        """Pass steps to `replay` instead of the consumer, until it is complete or the run ends."""
        self._waits = (0.0, time.monotonic())
        while replay.needs_step and self._lifecycle.state is RunState.STARTING:
            with suppress(Empty):
                if (entry := self.step_queue.wait_for_step(_POLL_SECONDS)) is None:
                    break
                self.step_queue.remove_step(entry)
                replay.add_step(entry)
                self._waits = (0.0, time.monotonic())
        self._waits, self._replayed_steps = (0.0, None), replay.kept_steps

    def get_heartbeat(self, stall: Stall | None) -> Heartbeat:
        step_queue, wait_seconds = self.step_queue, self.current_wait_seconds
        step = (self._consumed_boundary if self._lifecycle.is_started else step_queue.boundary).step
        event, has_step = self.delivery_event, step_queue.step_count or self._replayed_steps
        if wait_seconds and has_step and event and not event.is_set():
            return Heartbeat(step, wait_seconds, True, stall=stall)
        if wait_seconds and self.is_waiting_for_items:
            return Heartbeat(step, wait_seconds, True, stall=stall, is_waiting_for_items=True)
        if not wait_seconds or step_queue.step_count:
            return Heartbeat(step, stall=stall)
        return Heartbeat(step, wait_seconds, step_queue.is_waiting_for_peers, stall=stall)

    def _take_prefetched_step(self) -> PrefetchedStep | None:
        self.boundary_before_step = None  # Any earlier step is empty, skipped or in `skip_filter`.
        while True:
            self.check_usable()
            try:
                steps = self._replayed_steps
                entry = steps[0] if steps else self.step_queue.wait_for_step(_POLL_SECONDS)
                if pending := entry and entry.pending:
                    self._awaited_batch = pending
                    self.step_queue.wait_for_batch(pending, _POLL_SECONDS)
                    self._awaited_batch = None
            except Empty:
                continue
            if entry and self.delivery_event:
                if not self.delivery_event.wait(_POLL_SECONDS):
                    continue
                self.delivery_event = None
            if entry and pending and pending.is_exchanged:  # Its owners have checked its items.
                self.exchanged_stop_step = entry.step.step + 1
            elif entry and not self.skip_filter.is_unused:
                self.skip_check.check_step(entry.step)
            self.boundary_before_step = self.boundary
            if entry:
                if steps:
                    steps.popleft()
                else:
                    self.step_queue.remove_step(entry)
                self._consume_step(entry)
            return entry

    def _finish_collation(self, entry: PrefetchedStep) -> PrefetchedStep:
        """Run a `collate` that belongs inside `next()`, and raise the error of any `collate`."""
        if (collator := self._collator) and not collator.runs_in_background:
            entry = entry._replace(collated=collator.collate_step(entry.step))
        elif entry.pending:
            entry = entry._replace(collated=entry.pending.collated)
        if type(entry.collated) is FailedCollation:
            self._collate_error = entry.collated.error
            raise self._collate_error
        return entry

    def _consume_step(self, entry: PrefetchedStep) -> None:
        """Record the bad and dropped rows of a step, whether it is delivered or skipped."""
        step = entry.step
        self._consumed_boundary = step.boundary
        self.count_consumed_step(step)
        if self._saves_checkpoints:
            self._saver.record_step(step)
