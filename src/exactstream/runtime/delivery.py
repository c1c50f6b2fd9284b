"""Passes a run's steps to the consumer, and records what it has consumed."""

import logging
import time
from collections import deque
from contextlib import suppress
from queue import Empty

from exactstream.coordination.messages import Heartbeat
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.step_queue import PrefetchedStep, StepQueue
from exactstream.runtime.lifecycle import RunLifecycle, RunState
from exactstream.runtime.original_check import OriginalCheck
from exactstream.runtime.saver import CheckpointSaver
from exactstream.runtime.skip_filter import SkipFilter
from exactstream.runtime.skip_replay import SkipReplay

_POLL_SECONDS = 0.1  # How often a stalled consumer checks whether the run has failed.

logger = logging.getLogger(__name__)


class StepDelivery:
    """The network thread calls `set_step_queue` and `get_heartbeat`, the consumer's all others."""

    step_queue: StepQueue  # Set before the run starts.
    _consumed_boundary: StepBoundary

    def __init__(
        self, lifecycle: RunLifecycle, saver: CheckpointSaver, *, saves_checkpoints: bool
    ) -> None:
        self.stall_seconds = 0.0
        self.startup_seconds: float | None = None
        self.row_count = 0
        self.bad_row_count = 0
        self.dropped_row_ids: dict[int, list[int]] = {}
        self.skip_filter = SkipFilter()
        self.original_check: OriginalCheck | None = None
        self._lifecycle = lifecycle
        self._saver = saver
        self._saves_checkpoints = saves_checkpoints
        self._replayed_steps: deque[PrefetchedStep] | None = None  # They precede `step_queue`.
        self._create_time = time.monotonic()
        self._wait_start_time: float | None = None

    @property
    def has_iterated(self) -> bool:
        return self.startup_seconds is not None

    @property
    def boundary(self) -> StepBoundary:
        """The cursors after the last step that the consumer has received."""
        return self.skip_filter.held_boundary or self._consumed_boundary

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
        self._wait_start_time = start_time = time.monotonic()
        try:
            if self._lifecycle.is_running and self.skip_filter.is_unused:
                while (entry := self._take_prefetched_step()) and not entry.step.global_item_count:
                    pass
            else:
                self.check_usable()
                entry = self.skip_filter.take_step(self._take_prefetched_step, self.boundary)
            if entry:
                self.row_count += entry.item_count
            if self.original_check and not (entry and self.has_iterated):
                self.original_check.start_once()
                if not entry:
                    self.original_check.join()
                    self.check_usable()
            return entry
        finally:
            self._wait_start_time = None
            if self.startup_seconds is None:
                self.startup_seconds = time.monotonic() - self._create_time
            else:
                self.stall_seconds += time.monotonic() - start_time

    def replay_steps(self, replay: SkipReplay) -> None:
        """Pass steps to `replay` instead of the consumer, until it is complete or the run ends."""
        self._wait_start_time = time.monotonic()
        while replay.needs_step and self._lifecycle.state is RunState.STARTING:
            with suppress(Empty):
                if (entry := self.step_queue.take_step(_POLL_SECONDS)) is None:
                    break
                replay.add_step(entry)
                self._wait_start_time = time.monotonic()
        self._wait_start_time, self._replayed_steps = None, replay.kept_steps

    def get_heartbeat(self) -> Heartbeat:
        step_queue, start_time = self.step_queue, self._wait_start_time
        step = (self._consumed_boundary if self._lifecycle.is_started else step_queue.boundary).step
        if start_time is None or step_queue.step_count:
            return Heartbeat(step)
        wait_seconds = time.monotonic() - start_time
        return Heartbeat(step, wait_seconds, step_queue.is_waiting_for_peers)

    def _take_prefetched_step(self) -> PrefetchedStep | None:
        while True:
            self.check_usable()
            try:
                steps = self._replayed_steps
                entry = steps.popleft() if steps else self.step_queue.take_step(_POLL_SECONDS)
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
        if self._saves_checkpoints:
            self._saver.record_step(step)
        if step.dropped_row_ids:
            self.dropped_row_ids[step.epoch] = step.dropped_row_ids
            logger.info(
                "drop_last dropped row IDs %s of epoch %d", step.dropped_row_ids, step.epoch
            )
