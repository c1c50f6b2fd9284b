"""Decides which skips a run consumes, and from which step it withholds the rows of the others.

A run that has the order of a skip's definition consumes its steps without delivering them, so all
other steps keep their rows. Any other run omits the steps' numbers, and withholds the stored rows
from the first step at which its order differs.

A job that has had an elastic batch size always withholds the rows at once. Otherwise its order
would depend on whether a run has the world size of the skip's definition.
"""

import math
import sys
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from exactstream.checkpoint.records import CheckpointEntry, Skip
from exactstream.checkpoint.skips.skipped_rows import SkipDefinition, SkipStore, list_withheld_skips
from exactstream.order.comparison import (
    can_apply_weights_early,
    find_differing_step,
    find_step_after_round,
)
from exactstream.order.live_weights import describe_weight_arguments, merge_recorded_changes
from exactstream.order.settings import JobSettings
from exactstream.order.state import OmittedSteps


def select_skips(
    skip_store: SkipStore,
    entry: CheckpointEntry,
    settings: JobSettings,
    run_number: float = math.inf,
) -> tuple[Skip, ...]:
    """Return the skips of a run that resumes `entry` with `settings`.

    A skip gets a `withheld_step` if that run's order would have other rows in its steps.
    An earlier run needs its `run_number`, since it lacked the later changes of weights.
    """
    skips = [s for s in entry.skips if s.is_withheld or s.stop > entry.step]
    pending_indices = [index for index, skip in enumerate(skips) if not skip.is_withheld]
    while True:  # Withholding the rows of one skip changes the order for all others.
        for index in pending_indices:
            skip = skips[index]
            step = _find_withheld_step(
                skip_store, skip, list_withheld_skips(skips), settings, run_number
            )
            if step is None:
                continue
            step = max(step, entry.step)
            if skip.withheld_step is None or step < skip.withheld_step:
                skips[index] = replace(skip, withheld_step=step)
                break
        else:
            return tuple(skips)


def _find_withheld_step(
    skip_store: SkipStore,
    skip: Skip,
    withheld_skips: Sequence[Skip],
    settings: JobSettings,
    run_number: float,
) -> int | None:
    """Return the step from which a run with `withheld_skips` and `settings` withholds `skip`.

    The result is None if that run has the skip's rows in its steps, and so can consume them.
    """
    definition = skip_store.read_definition(skip)
    schedules = (settings, *(run.settings for run in definition.runs))
    if definition.state.phase.schedule_origin or any(s.is_elastic for s in schedules):
        return 0
    if settings.is_mixture:
        if not (merged := _add_live_weights(skip_store, definition, settings, run_number)):
            return 0
        definition, settings = merged
    stop_step = _find_stop_step(skip_store, skip, definition, withheld_skips, settings)
    # A run from the rollback's checkpoint chooses its own lane counts for the added sources.
    phase = definition.state.phase
    sources = tuple(s for s in phase.sources if s.settings.name not in definition.added_names)
    state = replace(definition.state, phase=replace(phase, sources=sources))
    run_stops = [run.previous_stop_step or stop_step for run in definition.runs[1:]]
    # Before order version 3, later batch sizes decide which weights are in the skip's last round.
    batch_stop_step = definition.stop if phase.order_version >= 3 else stop_step
    differing_steps = []
    for run, run_stop in zip(definition.runs, [*run_stops, stop_step], strict=True):
        steps = range(run.step, run_stop)
        own_skips, defining_skips = (
            {other.to_deferred(run.step) for other in skips}
            for skips in (withheld_skips, run.withheld_skips)
        )
        withheld_steps = (other.withheld_step for other in own_skips ^ defining_skips)
        differing_steps += [step for step in withheld_steps if step in steps]
        step = find_differing_step(run.settings, settings, state, steps, batch_stop_step)
        if step is not None:
            differing_steps.append(step)
    if not differing_steps:
        return None
    return min(skip.start, *differing_steps) if phase.order_version >= 3 else 0


def _add_live_weights(
    skip_store: SkipStore, definition: SkipDefinition, settings: JobSettings, run_number: float
) -> tuple[SkipDefinition, JobSettings] | None:
    """Return both with their live weights in their schedules, or None if those are unknown.

    Another `weight` argument removes a source's entries, and a later state lacks replaced ones.
    """
    live, changes = definition.state.phase.live_weights, definition.weight_changes
    if live.entries or changes:
        schedules = (definition.saved_settings, *(run.settings for run in definition.runs))
        keys = describe_weight_arguments(settings)
        if (
            definition.has_late_weights
            or (definition.first_run_index and live.entries)
            or any(describe_weight_arguments(other) != keys for other in schedules)
        ):
            return None
    runs = [
        replace(run, settings=merge_recorded_changes(run.settings, changes, live))
        for run in definition.runs
    ]
    own_changes = skip_store.read_weight_changes(live.number, run_number - 1)
    return replace(definition, runs=runs), merge_recorded_changes(settings, own_changes, live)


def _find_stop_step(
    skip_store: SkipStore,
    skip: Skip,
    definition: SkipDefinition,
    withheld_skips: Iterable[Skip],
    settings: JobSettings,
) -> int:
    """Return the first step whose scheduled values cannot affect the rows of `skip`."""
    resolution = skip_store.find_resolution(skip)
    first_run, state = definition.runs[0], definition.state
    schedules = (settings, *(run.settings for run in definition.runs))
    has_early_weights = any(can_apply_weights_early(s, definition.stop) for s in schedules)
    if state.phase.order_version >= 3 and not has_early_weights:
        return definition.stop
    if resolution is None or resolution.is_exhausted:
        return sys.maxsize
    stop_step = definition.stop
    if state.phase.order_version < 3 and first_run.settings.is_mixture:
        # A change of the mix inside a round postpones a rebalance at the start of that round.
        added = (OmittedSteps(other.start, other.stop, 0) for other in withheld_skips)
        omitted = {steps.start: steps for steps in (*added, *state.withheld_steps)}
        state = replace(state, omitted_steps=tuple(omitted.values()))
        stop_step = find_step_after_round(first_run.settings, state, stop_step)
    return max(stop_step, resolution.weight_step + 1)
