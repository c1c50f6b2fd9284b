"""Divides the log's items into the steps of one world size."""

from exactstream.elastic.messages import Position
from exactstream.order.settings import JobSettings
from exactstream.order.state import OmittedSteps, get_next_step
from exactstream.step_log.log import StepLog
from exactstream.step_log.positions import StepExtent as StepExtent
from exactstream.step_log.positions import cut_step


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
        while (extent := cut_step(self._log, self._job, self.position)) and not self._is_delivered(
            extent
        ):
            self.position = extent.next_position
            if not self.first_position and self.position.step >= self._first_step:
                self.first_position = self.position
        if not self.first_position and (extent or self.is_finished):
            self.first_position = self.position
        following = extent
        while extent and following and not following.is_last_in_epoch:
            if not self._is_skipped(get_next_step(self._omitted_steps, following.step + 1)):
                return extent
            if not (following := cut_step(self._log, self._job, following.next_position)):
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
