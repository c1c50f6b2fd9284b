"""Decides whether two `JobSettings` put the same rows in some steps."""

import sys

from exactstream.order.changes import compute_step_period, count_built_items
from exactstream.order.defaults import choose_lane_counts
from exactstream.order.schedule import create_schedule
from exactstream.order.state import Changes, JobSettings, JobState, T, get_scheduled_value


def have_same_steps(
    first: JobSettings, second: JobSettings, state: JobState, start_step: int, stop_step: int | None
) -> bool:
    """Return whether two runs from `start_step` certainly have equal steps before `stop_step`.

    `state` lies between those steps, and has the runs' `omitted_steps`. A `stop_step` of None
    compares all steps.
    """
    if stop_step is not None and first.is_mixture:
        # A change of the mix inside a round can postpone a rebalance at the start of that round.
        stop_step = _find_step_after_round(first, state, stop_step)
    steps = range(start_step, sys.maxsize if stop_step is None else stop_step)
    return _describe_order(first, state, steps) == _describe_order(second, state, steps)


def _find_step_after_round(settings: JobSettings, state: JobState, step: int) -> int:
    """Return the first step of a mixture that shares no round with the steps before `step`."""
    schedule = create_schedule(state.phase, state.split_count)
    first_item = schedule.create_next_phase(state.slot).first_item
    item_count = count_built_items(settings, state, step)
    item_count += -(first_item + item_count) % state.split_count
    while count_built_items(settings, state, step) < item_count:
        step += 1
    return step


def _describe_order(settings: JobSettings, state: JobState, steps: range) -> object:
    """Return the values that may change at a resume and that affect the rows of `steps`."""
    requested = {source.name: source for source in settings.sources}
    saved = {source.settings.name: source.settings for source in state.phase.sources}
    lane_counts, sources = choose_lane_counts(settings, state.split_count), {}
    for name, source in (saved | requested).items():
        weights = _select_steps(source.weight, source.weight_changes, steps)
        values: list[object] = [source.fingerprint, source.subset, source.columns]
        values += [source.has_filter, source.exclusion_key, name in saved or lane_counts[name]]
        if name in requested and any(weight for _, weight in weights):
            sources[name] = [*values, weights, source.epoch_count, source.ends_job]
        elif name in saved:
            sources[name] = values
    return (
        sources,
        _select_steps(settings.global_batch_size, settings.batch_size_changes, steps),
        compute_step_period(settings, state.split_count, state.phase.order_version, steps.start),
        (settings.is_mixture, settings.drop_last, settings.packing, settings.transform_version),
    )


def _select_steps(first_value: T, changes: Changes[T], steps: range) -> list[tuple[int, T]]:
    first = (steps.start, get_scheduled_value(first_value, changes, steps.start))
    return [first, *(change for change in changes if change[0] in steps[1:])]
