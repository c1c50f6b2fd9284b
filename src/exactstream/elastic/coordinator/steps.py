"""Divides the log's items into the steps of one world size."""

from typing import NamedTuple

from exactstream.elastic.messages import Position
from exactstream.order.state import JobSettings, OmittedSteps, get_next_step
from exactstream.order.steps import get_min_item_count
from exactstream.step_log.log import StepLog


class StepExtent(NamedTuple):
    """A step has the items from `start_item` to `stop_item`, and drops those of `dropped_items`."""

    step: int
    epoch: int
    start_item: int
    stop_item: int
    is_last_in_epoch: bool
    dropped_items: range
    next_position: Position


class StepCutter:
    """Gives the same steps as `StepBuilder` and `SkipFilter` do in a static run.

    Attributes:
        position: Where the next step starts. It passes the steps that are not delivered.
        first_position: That of `first_step`, once the log has reached it.
    """

    def __init__(
        self,
        job: JobSettings,
        log: StepLog,
        position: Position,
        first_step: int,
        omitted_steps: tuple[OmittedSteps, ...],
        skipped_steps: list[range],
    ) -> None:
        self.position = position
        self.first_position = position if position.step == first_step else None
        self._job = job
        self._log = log
        self._first_step = first_step
        self._omitted_steps = omitted_steps
        self._skipped_steps = skipped_steps

    @property
    def is_finished(self) -> bool:
        return self.position.item_number == self._log.end_item

    def find_step(self) -> StepExtent | None:
        """Return the next step to deliver, or None at the end of the job or of the log."""
        while (extent := self._cut_step(self.position)) and not self._is_delivered(extent):
            self.position = extent.next_position
            if not self.first_position and self.position.step >= self._first_step:
                self.first_position = self.position
        if not self.first_position and (extent or self.is_finished):
            self.first_position = self.position
        following = extent
        while extent and following and not following.is_last_in_epoch:
            if not self._is_skipped(get_next_step(self._omitted_steps, following.step + 1)):
                return extent
            if not (following := self._cut_step(following.next_position)):
                return None
        if extent and following:  # Skipped steps can end the epoch.
            return following._replace(
                step=extent.step, start_item=extent.start_item, stop_item=extent.stop_item
            )
        return None

    def count_awaited_items(self) -> int:
        """Bound the items after `position` that the log needs before `find_step` succeeds."""
        step = self.position.step + 1
        for steps in self._skipped_steps:
            step = steps.stop + 1 if steps.start <= step < steps.stop else step
        step_count = step + 1 - self.position.step
        return step_count * max(self._job.get_batch_size(s) for s in (self.position.step, step))

    def _is_skipped(self, step: int) -> bool:
        return any(step in steps for steps in self._skipped_steps)

    def _is_delivered(self, extent: StepExtent) -> bool:
        has_items = extent.stop_item > extent.start_item
        return has_items and extent.step >= self._first_step and not self._is_skipped(extent.step)

    def _cut_step(self, position: Position) -> StepExtent | None:
        log, job, start = self._log, self._job, position.item_number
        if start >= log.head_item:
            return None
        step = get_next_step(self._omitted_steps, position.step)
        epoch, epoch_stop = log.find_epoch(start)
        stop = start + job.get_batch_size(step)
        next_count = get_min_item_count(job, get_next_step(self._omitted_steps, step + 1))
        if stop + next_count <= (log.head_item + 1 if epoch_stop is None else epoch_stop):
            following = Position(log.lineage_id, step + 1, stop)
            return StepExtent(step, epoch, start, stop, False, range(0), following)
        if epoch_stop is None:
            return None
        has_step = epoch_stop - start >= get_min_item_count(job, step)
        stop = min(stop, epoch_stop) if has_step else start
        following = Position(log.lineage_id, step + 1 if has_step else position.step, epoch_stop)
        return StepExtent(step, epoch, start, stop, True, range(stop, epoch_stop), following)
