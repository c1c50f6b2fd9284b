"""Decides whether two `JobSettings` put the same rows in some steps."""

import sys

from exactstream.order.changes import compute_step_period
from exactstream.order.defaults import choose_lane_counts
from exactstream.order.state import Changes, JobSettings, JobState, T, get_scheduled_value


def have_same_steps(
    first: JobSettings, second: JobSettings, state: JobState, start_step: int, stop_step: int | None
) -> bool:
    """Return whether two runs from `start_step` certainly have equal steps before `stop_step`.

    `state` is that of a checkpoint at `start_step`. A `stop_step` of None compares all steps.
    """
    steps = range(start_step, sys.maxsize)
    if stop_step is not None:
        # A change of the mix inside a round can postpone a rebalance at the start of that round.
        round_step_count = -(-state.split_count // min(*first.batch_sizes, *second.batch_sizes))
        steps = range(start_step, stop_step + round_step_count * first.is_mixture)
    return _describe_order(first, state, steps) == _describe_order(second, state, steps)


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
