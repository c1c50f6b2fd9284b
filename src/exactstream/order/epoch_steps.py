"""Follows the step numbers of a job that drops the short last step of each epoch."""

from bisect import bisect_right
from functools import partial

from msgspec.structs import replace

from exactstream.order.changes import count_built_items
from exactstream.order.schedule_base import Schedule
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState, Phase


class EpochSteps:
    """Finds the step whose batch size an epoch must reach. The planner counts only items.

    Attributes:
        first_step: The run's first step in the current epoch. It stays that of the run unless a
            single source has `drop_last` and a schedule of batch sizes.
    """

    def __init__(self, settings: JobSettings, state: JobState) -> None:
        self.first_step = state.step
        self._settings, self._state = settings, state
        self._item_count = 0  # From `first_step` up to the current phase.

    def end_phase(self, schedule: Schedule, next_phase: Phase) -> None:
        settings, state, phase = self._settings, self._state, schedule.phase
        if settings.is_mixture or not (settings.drop_last and settings.batch_size_changes):
            return
        start_slot = max(state.slot, phase.first_round * state.split_count)
        self._item_count += len(schedule.get_occupied_slots(start_slot, next_phase.first_round))
        if next_phase.sources[0].epoch != phase.sources[0].epoch:
            omitted_count = sum(steps.stop - steps.start for steps in state.omitted_steps)
            steps = range(self.first_step, self.first_step + self._item_count + omitted_count + 1)
            count_items = partial(count_built_items, settings, replace(state, step=self.first_step))
            self.first_step = steps[bisect_right(steps, self._item_count, key=count_items) - 1]
            self._item_count = 0
