"""Selects the schedule of a phase's order version."""

from exactstream.order.frozen.schedule_v1 import ScheduleV1
from exactstream.order.schedule_base import EMPTY_SLOT, Schedule
from exactstream.order.schedule_v2 import ScheduleV2
from exactstream.order.state import JobState, Phase

__all__ = ["EMPTY_SLOT", "Schedule", "create_next_phase", "create_schedule"]


def create_schedule(phase: Phase, split_count: int) -> Schedule:
    """Return the assignment of sources to the slots of `phase`."""
    return (ScheduleV1 if phase.order_version == 1 else ScheduleV2)(phase, split_count)


def create_next_phase(state: JobState) -> Phase:
    """Return a phase that starts with the next item of `state`, in a new round."""
    return create_schedule(state.phase, state.split_count).create_next_phase(state.slot)
