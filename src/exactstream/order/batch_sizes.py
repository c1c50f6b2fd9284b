"""Elastic batch sizes, and the schedule steps that keep the order independent of them.

With an elastic batch size, a step number identifies no item. The weights and the period therefore
follow *schedule steps*, each of which has as many items as its target. See
journal/elastic-batch-size.md.
"""

from typing import NamedTuple

from msgspec.structs import replace

from exactstream.order.schedule import create_next_phase
from exactstream.order.settings import BatchSizeTarget, JobSettings
from exactstream.order.state import JobState


class SchedulePosition(NamedTuple):
    """The schedule step of a state's next item, and that step's consumed items."""

    step: int
    item_count: int = 0


class ScheduleView(NamedTuple):
    """A job whose steps are the schedule steps. `item_count` items of `state.step` are consumed."""

    settings: JobSettings
    state: JobState
    item_count: int


def choose_batch_size(target: BatchSizeTarget, world_size: int) -> int:
    """Return the nearest positive multiple of `world_size * multiple_of`; on a tie, the larger."""
    if target.multiple_of is None:
        return target.size
    unit = world_size * target.multiple_of
    return max(1, (2 * target.size + unit) // (2 * unit)) * unit


def apply_world_size(settings: JobSettings, world_size: int) -> JobSettings:
    """Return `settings` with the batch sizes that its targets have at `world_size`."""
    sizes = [(step, choose_batch_size(t, world_size)) for step, t in settings.batch_size_targets]
    return _set_batch_sizes(settings, sizes)


def apply_targets(settings: JobSettings) -> JobSettings:
    """Return `settings` with its targets as the batch sizes. The result is equal at any W."""
    return _set_batch_sizes(settings, [(step, t.size) for step, t in settings.batch_size_targets])


def splice_batch_sizes(earlier: JobSettings, settings: JobSettings, steps: range) -> JobSettings:
    """Return `settings` with the sizes that `earlier` has in `steps`. Earlier steps get any."""
    schedules = (earlier.batch_size_changes, settings.batch_size_changes)
    change_steps = {steps.start, steps.stop, *(step for s in schedules for step, _ in s)}
    sizes = [
        (step, (earlier if step in steps else settings).get_batch_size(step))
        for step in sorted(change_steps)
        if step >= steps.start
    ]
    is_unchanged = all(size == settings.get_batch_size(step) for step, size in sizes)
    return settings if is_unchanged else _set_batch_sizes(settings, sizes)


def _set_batch_sizes(settings: JobSettings, sizes: list[tuple[int, int]]) -> JobSettings:
    if not sizes:
        return settings
    changes = tuple(entry for i, entry in enumerate(sizes[1:]) if entry[1] != sizes[i][1])
    return replace(settings, global_batch_size=sizes[0][1], batch_size_changes=changes)


def find_schedule_position(settings: JobSettings, state: JobState) -> SchedulePosition:
    """Return the position of `state`, which a run with `settings` has reached or starts from."""
    if state.phase.schedule_origin is None:
        return SchedulePosition(state.step)
    settings, (step, first_item) = apply_targets(settings), state.phase.schedule_origin
    item_count = create_next_phase(state).first_item - first_item
    for change_step, _ in settings.batch_size_changes:
        if change_step > step:
            span_item_count = (change_step - step) * settings.get_batch_size(step)
            if item_count < span_item_count:
                break
            step, item_count = change_step, item_count - span_item_count
    step_count, item_count = divmod(item_count, settings.get_batch_size(step))
    return SchedulePosition(step + step_count, item_count)


def find_next_schedule_step(settings: JobSettings, state: JobState) -> int | None:
    """Return the `Checkpoint.schedule_step` of `state`."""
    step, item_count = find_schedule_position(settings, state)
    return step + (item_count > 0) if state.phase.schedule_origin else None


def update_schedule_origin(settings: JobSettings, saved: JobSettings, state: JobState) -> JobState:
    """Continue the schedule steps of `saved` with the targets of `settings`.

    They start at a job's first elastic run, and continue if a later run has fixed sizes again.
    Order version 1 has no schedule that affects the order.
    """
    phase, targets = state.phase, apply_targets(settings)
    if phase.schedule_origin is None:
        if not settings.is_elastic or phase.order_version == 1:
            return state
    elif apply_targets(saved).batch_size_schedule == targets.batch_size_schedule:
        return state
    step, item_count = find_schedule_position(saved, state)
    item_count = min(item_count, targets.get_batch_size(step) - 1)
    origin = (step, create_next_phase(state).first_item - item_count)
    return replace(state, phase=replace(phase, schedule_origin=origin))


def create_schedule_view(settings: JobSettings, state: JobState) -> ScheduleView:
    """Convert the steps of both arguments to schedule steps. Omitted steps add none."""
    if state.phase.schedule_origin is None:
        return ScheduleView(settings, state, 0)
    step, item_count = find_schedule_position(settings, state)
    if not settings.is_mixture:  # Its weights affect no item, and so need no phases.
        sources = (replace(source, weight=1.0, weight_changes=()) for source in settings.sources)
        settings = replace(settings, sources=tuple(sources))
    view_state = replace(state, step=step, omitted_steps=())
    return ScheduleView(apply_targets(settings), view_state, item_count)
