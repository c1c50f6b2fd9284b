"""Derives a run's first state from its settings and the checkpoint that it resumes."""

import math
import sys

from msgspec.structs import replace

from exactstream.order.batch_sizes import (
    ScheduleView,
    apply_targets,
    create_schedule_view,
    update_schedule_origin,
)
from exactstream.order.changes import (
    apply_weights,
    check_weights,
    find_weight_step,
    list_change_steps,
    set_column_layout,
)
from exactstream.order.defaults import choose_lane_counts
from exactstream.order.live_weights import merge_live_weights, remove_replaced_entries
from exactstream.order.resume_checks import check_resumable, list_shortened_sources
from exactstream.order.row_changes import apply_row_changes, start_withholding
from exactstream.order.schedule import create_next_phase, create_schedule
from exactstream.order.schedule_base import compute_shares
from exactstream.order.settings import JobSettings
from exactstream.order.splits import create_split_table
from exactstream.order.state import (
    ORDER_VERSION,
    JobState,
    Phase,
    SourceCursors,
    SourcePhase,
    get_next_step,
    needs_lookahead,
)
from exactstream.order.transitions_v2 import has_other_mix, reset_placement, start_mix, start_passes


def create_initial_state(settings: JobSettings, order_version: int | None = None) -> JobState:
    """Return the state before step 0. A new job has the latest order version."""
    split_count = settings.split_count or settings.default_split_count
    phase = Phase(0, (), order_version or ORDER_VERSION)
    if phase.order_version >= 4:
        sizes = apply_targets(settings).batch_sizes
        phase = replace(phase, first_batch_sizes=(max(sizes), math.gcd(*sizes)))
    state = update_schedule_origin(
        settings, settings, JobState(split_count, 0, 0, phase, [], [], [])
    )
    return _apply_settings(settings, state, False)


def create_resumed_state(settings: JobSettings, saved: JobSettings, state: JobState) -> JobState:
    """Apply `settings` to a checkpoint's `state`, or raise if they would repeat or lose rows.

    If `settings` equals `saved`, the run continues exactly as the one that saved `state` did.
    """
    check_resumable(settings, saved, state)
    state = replace(state, phase=remove_replaced_entries(settings, saved, state.phase))
    settings = merge_live_weights(settings, state.phase.live_weights)
    # Checkpoint formats 1 and 2 do not record `has_ended`.
    state = replace(state, has_ended=state.has_ended or not compute_shares(state.phase.sources))
    state = apply_row_changes(settings, saved, update_schedule_origin(settings, saved, state))
    if state.phase.order_version >= 4 and _adds_lookahead(settings, saved, state):
        state = state.start_phase(create_next_phase(state))
    if indices := list_shortened_sources(settings, state):
        state = _cancel_passes(state, indices)
    return _apply_settings(settings, state, settings.packing != saved.packing or bool(indices))


def _adds_lookahead(settings: JobSettings, saved: JobSettings, state: JobState) -> bool:
    """The checkpoint's round was confirmed without the rows that a new `ends_job` requires."""
    phase = apply_weights(settings, state.phase, state.step)
    return any(
        needs_lookahead(settings, phase, index) and not needs_lookahead(saved, state.phase, index)
        for index in range(len(phase.sources))
    )


def _cancel_passes(state: JobState, indices: list[int]) -> JobState:
    """Return the sources `indices`, which have consumed no row of their passes, to their starts."""
    phase, tables = create_next_phase(state), list(state.split_tables)
    for index in indices:
        source = replace(phase.sources[index], stripes=(), tail_item_count=None, is_in_tail=False)
        phase, tables[index] = phase.replace_sources({index: source}), [()] * state.split_count
    return replace(state.start_phase(phase), split_tables=tables)


def _apply_settings(settings: JobSettings, state: JobState, has_other_items: bool) -> JobState:
    """`has_other_items` says that the undelivered rows may give other items than before."""
    state = _add_sources(settings, state)
    if state.phase.schedule_origin:  # `select_skips` defers no skip of such a job.
        state = start_withholding(state, sys.maxsize)
    view = create_schedule_view(settings, state)
    check_weights([(s.weight, s.weight_changes) for s in settings.sources], view.state.step)
    resumed = _apply_schedules(view, has_other_items)
    return replace(resumed, step=state.step, omitted_steps=state.omitted_steps)


def _apply_schedules(view: ScheduleView, has_other_items: bool) -> JobState:
    settings, state, _ = view
    step = get_next_step(state.omitted_steps, state.step)
    weight_step = find_weight_step(settings, apply_weights(settings, state.phase, step), step)
    state = start_withholding(state, weight_step)
    if state.phase.order_version == 1:
        return _resume_version_1(settings, state, has_other_items)
    return _resume_version_2(view._replace(state=state), has_other_items)


def _resume_version_1(settings: JobSettings, state: JobState, has_other_items: bool) -> JobState:
    phase = apply_weights(settings, state.phase, state.step)
    has_other_mix = settings.is_mixture and _describe_mix(phase) != _describe_mix(state.phase)
    if not (has_other_mix or has_other_items):
        return replace(state, phase=phase)
    phase = create_next_phase(state)
    if has_other_items:
        phase = replace(phase, sources=tuple(replace(s, tail_counts=None) for s in phase.sources))
    return state.start_phase(apply_weights(settings, phase, state.step))


def _describe_mix(phase: Phase) -> dict[int, tuple[int, bool]]:
    """Return the settings on which a schedule of order version 1 depends."""
    shares = compute_shares(phase.sources)
    return {index: (share, phase.sources[index].repeats) for index, share in shares.items()}


def _resume_version_2(view: ScheduleView, has_other_items: bool) -> JobState:
    settings, state, consumed_count = view
    schedule = create_schedule(state.phase, state.split_count)
    following = schedule.create_next_phase(state.slot)
    item = following.first_item
    change_items = list_change_steps(settings, state, item - consumed_count)
    last_step = state.step if consumed_count else state.step - 1

    def apply_mix(phase: Phase, step: int) -> Phase:
        phase = apply_weights(settings, phase, step)
        return set_column_layout(settings, phase, state.split_count, step)

    def keeps_placement(phase: Phase) -> bool:
        return not (has_other_items or has_other_mix(phase, schedule))

    if state.phase.stop_item == item and item in change_items:
        # The planner applies this step's mix, as it would have without the resume.
        phase = apply_mix(following, last_step)
        if keeps_placement(phase):
            return state.start_phase(phase)
    stop_item = next((stop for stop in change_items if stop > item), None)
    step = get_next_step(state.omitted_steps, state.step)
    if state.has_ended and not compute_shares(apply_mix(following, last_step).sources):
        step = last_step  # The last step's weights still end the job, so no later ones apply.
    phase = apply_mix(state.phase, step)
    if has_other_mix(phase, schedule):
        following = start_mix(following, state.phase, state.split_count)
    elif has_other_items:
        following = reset_placement(following)
    elif stop_item == phase.stop_item:
        return replace(state, phase=phase)
    following = apply_mix(replace(following, stop_item=stop_item), step)
    phase, tables, _ = start_passes(following, state.split_count)
    split_tables = [tables.get(index, table) for index, table in enumerate(state.split_tables)]
    return replace(state.start_phase(phase), split_tables=split_tables)


def _add_sources(settings: JobSettings, state: JobState) -> JobState:
    """Add the sources that `state` lacks, still paused, and sort all by name."""
    phase, split_count = state.phase, state.split_count
    names = list(phase.settings_by_name)
    rows = zip(phase.sources, state.split_tables, state.cursors, state.bad_row_counts, strict=True)
    entries = dict(zip(names, rows, strict=True))
    lane_counts = choose_lane_counts(settings, split_count, phase.first_batch_sizes)
    for added in settings.sources:
        if added.name not in entries:
            source = SourcePhase(replace(added, weight=0.0), 0, phase.first_round)
            if phase.order_version == 1:
                table = create_split_table(added.row_count, split_count)
            else:
                source = replace(source, lane_count=lane_counts[added.name], stripes=())
                table = [()] * split_count
            cursors = SourceCursors([0] * split_count, [0] * split_count)
            entries[added.name] = (source, table, cursors, 0)
    indices = {name: index for index, name in enumerate(sorted(entries))}
    return replace(
        state,
        phase=replace(phase, sources=tuple(entries[name][0] for name in indices)),
        split_tables=[entries[name][1] for name in indices],
        cursors=[entries[name][2] for name in indices],
        bad_row_counts=[entries[name][3] for name in indices],
        token_ranges={indices[names[i]]: ranges for i, ranges in state.token_ranges.items()},
    )
