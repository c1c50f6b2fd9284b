"""Withholds the steps that a rollback skips from the consumer."""

from collections.abc import Callable
from operator import attrgetter

from exactstream.checkpoint.records import CheckpointEntry
from exactstream.order.state import JobState, get_next_step
from exactstream.order.steps import Step, StepBoundary
from exactstream.pipeline.step_queue import PrefetchedStep


def _find_first_unreported_step(entry: CheckpointEntry, state: JobState) -> int:
    """Return the step after the skipped ones that were consumed with the batch before `entry`."""
    step = entry.step
    if state.is_at_epoch_start:
        return step  # The epoch has no batch before the checkpoint.
    for skip in sorted(entry.skips, key=attrgetter("start")):
        if skip.rollback_step < entry.step and skip.start <= step < skip.stop:
            step = skip.stop
    return step


class SkipFilter:
    """Passes on all steps but the skipped and the empty ones.

    It consumes skipped steps before it returns the step that precedes them. If they end an epoch,
    that step gets `is_last_in_epoch`, on which training loops save their final checkpoint.

    Attributes:
        held_boundary: What a checkpoint must record while the step queue's boundary is ahead of
            the consumer, and otherwise None.
    """

    def __init__(self, entry: CheckpointEntry | None = None, state: JobState | None = None) -> None:
        """Take the checkpoint that the run resumes, if any, and the run's first state."""
        self.held_boundary: StepBoundary | None = None
        self._first_unreported = (0, 0)  # An epoch and a step.
        if entry and state:
            self._first_unreported = (entry.epoch, _find_first_unreported_step(entry, state))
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
            if entry.step.global_item_count and not self._is_skipped(entry.step.step):
                self._held, self._next_step = entry, entry.step.step + 1
                self.held_boundary = None
        while not held.step.is_last_in_epoch and self._is_skipped(self._next_step):
            self.held_boundary = boundary
            skipped = take_next()
            self._next_step = get_next_step(self._omitted_steps, self._next_step) + 1
            held.step.is_last_in_epoch = skipped is None or skipped.step.is_last_in_epoch
            held.step.dropped_row_ids = skipped.step.dropped_row_ids if skipped else []
        if self.held_boundary:
            self.held_boundary = held.step.boundary
        self._held = None
        return held

    def was_reported(self, step: Step) -> bool:
        """Return whether a batch before the resumed checkpoint had the dropped rows of `step`."""
        return (step.epoch, step.step) < self._first_unreported

    def get_delivered_step(self, step: int) -> int:
        """Return the first step from `step` on that is not skipped."""
        for steps in self._skipped_steps:
            if step in steps:
                step = steps.stop
        return step

    def _is_skipped(self, step: int) -> bool:
        """Return whether the first step that the pipeline builds from `step` on is skipped."""
        step = get_next_step(self._omitted_steps, step)
        return any(step in steps for steps in self._skipped_steps)
