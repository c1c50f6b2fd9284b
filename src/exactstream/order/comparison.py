"""Finds the first step in which two `JobSettings` can have different rows."""

import sys
from bisect import bisect_left
from functools import partial

from exactstream.order.changes import compute_column_layout, count_built_items
from exactstream.order.defaults import choose_lane_counts
from exactstream.order.schedule import create_next_phase
from exactstream.order.settings import Changes, JobSettings, T, get_scheduled_value
from exactstream.order.state import JobState

ALL_STEPS = range(sys.maxsize)


def find_differing_step(
    first: JobSettings, second: JobSettings, state: JobState, steps: range, batch_stop_step: int
) -> int | None:
    """Return the first of `steps` at which the orders of two runs from `steps.start` can differ.

    `state` has the sources of their checkpoint. The result is None if their steps are equal.
    Batch sizes from `batch_stop_step` on are ignored.
    """

    def has_difference(last_step: int) -> bool:
        compared = range(steps.start, last_step + 1)
        describe = partial(_describe_order, state, compared, min(compared.stop, batch_stop_step))
        return describe(first) != describe(second)

    if _have_other_lane_counts(first, second, state):
        return steps.start
    if first.is_elastic or second.is_elastic or state.phase.schedule_origin:
        # Any schedule step can lie in `steps`.
        describe = partial(_describe_order, state, ALL_STEPS, ALL_STEPS.stop)
        return None if describe(first) == describe(second) else steps.start
    if not has_difference(steps[-1]):
        return None
    return steps[bisect_left(steps, True, key=has_difference)]


def have_same_rows(first: JobSettings, second: JobSettings, state: JobState, steps: range) -> bool:
    """Return whether two runs from `steps.start` are certain to have the same rows in `steps`."""
    batch_stop_step = steps.stop
    if first.is_mixture and state.phase.order_version < 3:
        steps, batch_stop_step = range(steps.start, sys.maxsize), sys.maxsize
    elif any(can_apply_weights_early(settings, steps.stop) for settings in (first, second)):
        steps = range(steps.start, sys.maxsize)
    return find_differing_step(first, second, state, steps, batch_stop_step) is None


def can_apply_weights_early(settings: JobSettings, stop_step: int) -> bool:
    """Return whether weights from `stop_step` on can add rows to earlier steps.

    `find_weight_step` reaches them only once all sources of the preceding step are finished.
    """
    active = {
        source.name: source for source in settings.sources if source.get_weight(stop_step - 1)
    }
    if any(source.ends_job or source.epoch_count is None for source in active.values()):
        return False
    changes = (c for s in settings.sources if s.name not in active for c in s.weight_changes)
    return any(weight for step, weight in changes if step >= stop_step)


def _have_other_lane_counts(first: JobSettings, second: JobSettings, state: JobState) -> bool:
    """A new source keeps the lane count of the run that adds it, even while it is paused."""
    first_counts, second_counts = (
        choose_lane_counts(s, state.split_count, state.phase.first_batch_sizes)
        for s in (first, second)
    )
    names = (first_counts.keys() & second_counts.keys()) - state.phase.settings_by_name.keys()
    return any(first_counts[name] != second_counts[name] for name in names)


def find_step_after_round(settings: JobSettings, state: JobState, step: int) -> int:
    """Return the first step of a mixture that shares no round with the steps before `step`."""
    first_item = create_next_phase(state).first_item
    item_count = count_built_items(settings, state, step)
    item_count += -(first_item + item_count) % state.split_count
    while count_built_items(settings, state, step) < item_count:
        step += 1
    return step


def _describe_order(
    state: JobState, steps: range, batch_stop_step: int, settings: JobSettings
) -> object:
    """Return the values that may change at a resume and that affect the rows of `steps`."""
    requested = {source.name: source for source in settings.sources}
    saved = state.phase.settings_by_name
    lane_counts = choose_lane_counts(settings, state.split_count, state.phase.first_batch_sizes)
    sources = {}
    for name, source in (saved | requested).items():
        weights = _select_steps(source.weight, source.weight_changes, steps)
        values: list[object] = [source.fingerprint, source.selection_key, source.columns]
        values += [source.has_filter, source.exclusion_key, name in saved or lane_counts[name]]
        if name in requested and any(weight for _, weight in weights):
            sources[name] = [*values, weights, source.epoch_count, source.ends_job]
        elif name in saved:
            sources[name] = values
    batch_steps = range(steps.start, batch_stop_step)
    return (
        sources,
        _select_steps(settings.global_batch_size, settings.batch_size_changes, batch_steps),
        compute_column_layout(settings, state.split_count, state.phase.order_version, steps.start),
        settings.batch_size_targets,
        (settings.is_mixture, settings.drop_last, settings.packing, settings.transform_version),
    )


def _select_steps(first_value: T, changes: Changes[T], steps: range) -> list[tuple[int, T]]:
    first = (steps.start, get_scheduled_value(first_value, changes, steps.start))
    return [first, *(change for change in changes if change[0] in steps[1:])]
