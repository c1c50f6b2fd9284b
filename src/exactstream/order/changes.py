"""Weights and batch sizes that change at given steps."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import pairwise

from msgspec.structs import replace

from exactstream.errors import ConfigurationError
from exactstream.order.batch_sizes import apply_targets
from exactstream.order.mixer import choose_column_stride
from exactstream.order.settings import Changes, JobSettings, get_scheduled_value
from exactstream.order.state import JobState, Phase

_Schedule = tuple[float, Changes[float]]  # The value at step 0, and its changes.
# The name of each schedule of a run, that schedule, and the one of an earlier run.
_SchedulePairs = Iterator[tuple[str, _Schedule, _Schedule]]


def check_weights(schedules: Sequence[_Schedule], first_step: int = 0) -> None:
    """Raise `ConfigurationError` if all sources are paused at some step from `first_step` on."""
    steps = {max(first_step, step) for _, changes in schedules for step, _ in changes}
    for step in sorted({first_step, *steps}):
        if not any(get_scheduled_value(*schedule, step) for schedule in schedules):
            raise ConfigurationError(
                f"a mixture needs a source with a positive weight, but all are 0 at step {step}"
            )


def count_items(settings: JobSettings, start_step: int, stop_step: int) -> int:
    """Return the items of the steps from `start_step` to `stop_step`, if all are full."""
    item_count = 0
    for step, batch_size in reversed(
        [(0, settings.global_batch_size), *settings.batch_size_changes]
    ):
        if (first_step := max(step, start_step)) < stop_step:
            item_count += (stop_step - first_step) * batch_size
            stop_step = first_step
    return item_count


def list_change_steps(settings: JobSettings, state: JobState, item: int) -> dict[int, int]:
    """Return the steps from `state.step` on that start a phase, by their ascending first items.

    Such a step has new weights, a new period or further withheld rows. `item` is the first item of
    `state.step`. The keys assume full steps, so they hold up to the end of the job's epoch.
    """
    get_layout = partial(
        compute_column_layout, settings, state.split_count, state.phase.order_version
    )
    steps = {step for source in settings.sources for step, _ in source.weight_changes}
    size_changes = (*settings.batch_size_changes, *settings.batch_size_targets[1:])
    steps.update(s for s, _ in size_changes if get_layout(s) != get_layout(s - 1))
    steps.update(skip.withheld_step for skip in state.phase.deferred_skips)
    return {
        item + count_built_items(settings, state, s): s for s in sorted(steps) if s >= state.step
    }


def count_built_items(settings: JobSettings, state: JobState, stop_step: int) -> int:
    """Like `count_items` from `state.step` on, without the items of `state.omitted_steps`."""
    return count_items(settings, state.step, stop_step) - sum(
        count_items(settings, max(state.step, steps.start), min(stop_step, steps.stop))
        for steps in state.omitted_steps
    )


def compute_column_layout(
    settings: JobSettings, split_count: int, order_version: int, step: int
) -> tuple[int, int]:
    """Return the largest period that divides a round and the target of `step`, and its stride."""
    settings = apply_targets(settings)
    if order_version < 3 or not settings.is_mixture:
        period = compute_period(settings, split_count)
    else:
        period = math.gcd(split_count, settings.get_batch_size(step))
    return period, choose_column_stride(period) if settings.is_step_elastic(step) else 1


def set_column_layout(settings: JobSettings, phase: Phase, split_count: int, step: int) -> Phase:
    period, stride = compute_column_layout(settings, split_count, phase.order_version, step)
    return replace(phase, period=period, column_stride=stride)


def compute_period(settings: JobSettings, split_count: int) -> int:
    """Return the largest `Phase.period` that divides a round and every scheduled batch size."""
    return math.gcd(split_count, *settings.batch_sizes) if settings.is_mixture else 1


def apply_weights(settings: JobSettings, phase: Phase, step: int) -> Phase:
    """Give each source its settings at `step`. A source that `settings` omits is paused."""
    requested = {source.name: replace(source, weight_changes=()) for source in settings.sources}
    for name, saved in phase.settings_by_name.items():
        if saved.partitions and (source := requested.get(name)):
            kept = replace(source, partitions=saved.partitions, row_count=saved.row_count)
            requested[name] = kept.add_partitions(source.partitions)
    sources = (
        replace(s, settings=requested.get(s.settings.name, s.settings)) for s in phase.sources
    )
    return set_weights(settings, replace(phase, sources=tuple(sources)), step)


def find_weight_step(settings: JobSettings, phase: Phase, step: int) -> int:
    """Return the step whose scheduled weights apply at `step`.

    If all sources with a weight at `step` are finished and none has `ends_job`, the weights of the
    next scheduled step apply early.
    """
    later_steps = {s for source in settings.sources for s, _ in source.weight_changes if s > step}
    for weight_step in (step, *sorted(later_steps)):
        names = {source.name for source in settings.sources if source.get_weight(weight_step)}
        enabled = (source for source in phase.sources if source.settings.name in names)
        if any(source.settings.ends_job or not source.is_finished for source in enabled):
            break
    return weight_step


def set_weights(settings: JobSettings, phase: Phase, step: int) -> Phase:
    """Change only the weights, during a run. The phase keeps the indexes that its resume chose."""
    weight_step = find_weight_step(settings, phase, step)
    weights = {source.name: source.get_weight(weight_step) for source in settings.sources}
    sources = (
        replace(s, settings=replace(s.settings, weight=weights.get(s.settings.name, 0.0)))
        for s in phase.sources
    )
    return replace(phase, sources=tuple(sources))


def has_new_schedule(settings: JobSettings, saved: JobSettings) -> bool:
    """Return whether `settings` has a schedule that `saved` lacks. A new world size adds none."""
    pairs = (*_pair_batch_sizes(settings, saved), *_pair_weights(settings, saved))
    return any(schedule != saved_schedule for _, schedule, saved_schedule in pairs)


def check_consumed_batch_sizes(
    settings: JobSettings,
    history: dict[int, JobSettings],
    step: int,
    skipped_steps: Sequence[tuple[int, int]],
) -> None:
    """Apply `_check_consumed_steps` to the batch sizes. Elastic ones count with their targets."""
    _check_consumed_steps(partial(_pair_batch_sizes, settings), history, step, skipped_steps)


def check_consumed_weights(
    settings: JobSettings,
    history: dict[int, JobSettings],
    step: int,
    skipped_steps: Sequence[tuple[int, int]],
) -> None:
    """Apply `_check_consumed_steps` to the weights. `history` and `step` are in schedule steps."""
    is_elastic = any(saved.is_elastic for saved in history.values())
    note = ". With ElasticBatchSize, this schedule counts target rows as one step" * is_elastic
    _check_consumed_steps(partial(_pair_weights, settings), history, step, skipped_steps, note)


def _check_consumed_steps(
    pair_schedules: Callable[[JobSettings], _SchedulePairs],
    history: dict[int, JobSettings],
    step: int,
    skipped_steps: Sequence[tuple[int, int]],
    note: str = "",
) -> None:
    """Raise `ConfigurationError` if a schedule has other values before `step` than the job had.

    `history` has the settings of the earlier runs by their first step, in ascending order. A
    single number is no schedule: it applies from the resume on. `skipped_steps` may have any value.
    Later checkpoints no longer list them, so a value that a later run's schedule had stays valid.
    """
    accepted: defaultdict[str, list[_Schedule]] = defaultdict(list)
    for start_step, stop_step in reversed(list(pairwise([*history, step]))):
        for name, schedule, saved_schedule in pair_schedules(history[start_step]):
            valid_schedules = [saved_schedule, *accepted[name]]
            if saved_schedule[1]:
                accepted[name].append(saved_schedule)
            steps = {s for _, changes in (schedule, *valid_schedules) for s, _ in changes}
            steps.update((start_step, *(stop for _, stop in skipped_steps)))
            for checked_step in sorted(s for s in steps if start_step <= s < stop_step):
                value = get_scheduled_value(*schedule, checked_step)
                values = [get_scheduled_value(*valid, checked_step) for valid in valid_schedules]
                is_skipped = any(start <= checked_step < stop for start, stop in skipped_steps)
                if value not in values and not is_skipped:
                    raise ConfigurationError(
                        f"the schedule of {name} rewrites consumed steps: it has {value:.15g} at "
                        f"step {checked_step}, which ran with {values[0]:.15g}. Keep the values "
                        f"before step {step}, where the checkpoint resumes{note}"
                    )


def _pair_batch_sizes(settings: JobSettings, saved: JobSettings) -> _SchedulePairs:
    settings, saved = apply_targets(settings), apply_targets(saved)
    if settings.batch_size_changes:
        yield "global_batch_size", settings.batch_size_schedule, saved.batch_size_schedule


def _pair_weights(settings: JobSettings, saved: JobSettings) -> _SchedulePairs:
    saved_weights = {s.name: (s.weight, s.weight_changes) for s in saved.sources}
    for source in settings.sources:
        if source.weight_changes:
            yield (
                f"the weight of source {source.name!r}",
                (source.weight, source.weight_changes),
                saved_weights.get(source.name, (0.0, ())),
            )
