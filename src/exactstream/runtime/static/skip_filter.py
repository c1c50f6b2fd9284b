"""Withholds the steps that a rollback skips from the consumer."""

from collections.abc import Callable

from exactstream.checkpoint.records import CheckpointEntry
from exactstream.order.state import JobState, get_next_step
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.step_queue import PrefetchedStep


class SkipFilter:
    """Passes on all steps but the skipped and the empty ones.

    It consumes skipped steps before it returns the step that precedes them. If they end an epoch,
    that step gets `is_last_in_epoch`, on which training loops save their final checkpoint. It also
    gets their boundary, so that no resume of that checkpoint continues the epoch.

    Attributes:
        held_boundary: What a checkpoint must record while the step queue's boundary is ahead of
            the consumer, and otherwise None.
    """

    def __init__(self, entry: CheckpointEntry | None = None, state: JobState | None = None) -> None:
        """Take the checkpoint that the run resumes, if any, and the run's first state."""
        self.held_boundary: StepBoundary | None = None
        self._skipped_steps = [range(*bounds) for bounds in entry.skipped_steps] if entry else []
        self.is_unused = not self._skipped_steps
        self._omitted_steps = state.omitted_steps if state else ()  # No pipeline builds these.
        self._held: PrefetchedStep | None = None  # Survives an exception from `take_next`.
        self._next_step = 0

    def take_step(
        self, take_next: Callable[[], PrefetchedStep | None], boundary: StepBoundary
    ) -> PrefetchedStep | None:
        """Return the step to deliver after the consumer's `boundary`, or None after the last."""
        while (held := self._held) is None:
            if (entry := take_next()) is None:
                self.held_boundary = None
                return None
            if entry.step.global_item_count and not self.is_skipped(entry.step.step):
                self._held, self._next_step = entry, entry.step.step + 1
                self.held_boundary = None
        while not held.step.is_last_in_epoch and self.is_skipped(self._next_step):
            self.held_boundary = boundary
            skipped = take_next()
            self._next_step = get_next_step(self._omitted_steps, self._next_step) + 1
            held.step.is_last_in_epoch = skipped is None or skipped.step.is_last_in_epoch
            if skipped and skipped.step.is_last_in_epoch:
                held.step.dropped_row_ids = skipped.step.dropped_row_ids
                held.step.boundary = skipped.step.boundary
        if self.held_boundary:
            self.held_boundary = held.step.boundary
        self._held = None
        return held

    def get_delivered_step(self, step: int) -> int:
        """Return the first step from `step` on that is not skipped."""
        for steps in self._skipped_steps:
            if step in steps:
                step = steps.stop
        return step

    def is_skipped(self, step: int) -> bool:
        """Return whether the first step that the pipeline builds from `step` on is skipped."""
        step = get_next_step(self._omitted_steps, step)
        return any(step in steps for steps in self._skipped_steps)
