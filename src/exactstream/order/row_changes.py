"""Prepares a checkpoint's state for a run in which the undelivered rows give other results."""

from collections.abc import Container

from msgspec.structs import replace

from exactstream.order.schedule import create_schedule
from exactstream.order.state import (
    JobSettings,
    JobState,
    Phase,
    SourceCursors,
    SourcePhase,
    TokenRanges,
)
from exactstream.order.token_ranges import CHANGED_TOKENS_CHECKSUM, SAME_TOKENS_CHECKSUM


def apply_row_changes(settings: JobSettings, saved: JobSettings, state: JobState) -> JobState:
    """Cancel what `state` assumes about rows whose exclusions, columns or functions have changed.

    The run then starts with a new round. The slots that this leaves unused consume nothing.
    """
    requested = {source.name: source for source in settings.sources}
    changed_names = []
    for index, source in enumerate(state.phase.sources):
        old = source.settings
        new = requested.get(old.name, old)
        keeps_tokens = (settings.transform_version, new.columns) == (
            saved.transform_version,
            old.columns,
        )
        if is_redefined := not keeps_tokens or new.has_filter != old.has_filter:
            state = _accept_other_results(state, index, keeps_tokens)
        if is_redefined or new.exclusion_key != old.exclusion_key:
            changed_names.append(old.name)
    return _restart_round(state, changed_names) if changed_names else state


def withhold_deferred_rows(phase: Phase, step: int) -> Phase:
    """Remove the `deferred_skips` that are due at `step`, and then cancel the tails of all sources.

    `phase` must have no consumed item if any skip is due.
    """
    deferred_skips = tuple(skip for skip in phase.deferred_skips if skip.withheld_step > step)
    if deferred_skips == phase.deferred_skips:
        return phase
    sources = tuple(_cancel_tail(source, phase.order_version) for source in phase.sources)
    return replace(phase, sources=sources, deferred_skips=deferred_skips)


def start_withholding(state: JobState, step: int) -> JobState:
    """Apply `withhold_deferred_rows` at a resume. If a skip is due, a new round starts."""
    if all(skip.withheld_step > step for skip in state.phase.deferred_skips):
        return state
    state = _restart_round(state, ())
    return replace(state, phase=withhold_deferred_rows(state.phase, step))


def _restart_round(state: JobState, source_names: Container[str]) -> JobState:
    """Start a new round, and cancel the tails of the sources whose undelivered rows change."""
    phase = create_schedule(state.phase, state.split_count).create_next_phase(state.slot)
    sources = {
        index: _cancel_tail(source, phase.order_version)
        for index, source in enumerate(phase.sources)
        if source.settings.name in source_names
    }
    slot = phase.first_round * state.split_count
    return replace(state, phase=phase.replace_sources(sources), slot=slot)


def _cancel_tail(source: SourcePhase, order_version: int) -> SourcePhase:
    if order_version == 1:
        return replace(source, tail_counts=None, is_remixed=True)
    return replace(source, tail_item_count=None)


def _accept_other_results(state: JobState, index: int, keeps_tokens: bool) -> JobState:
    """Forget a source's sample rows, and let the results of its partly delivered rows differ."""
    samples, cursors = dict(state.samples), list(state.cursors)
    token_ranges = dict(state.token_ranges)
    samples.pop(state.phase.sources[index].settings.name, None)
    cursors[index] = _negate_cursor_checksums(cursors[index], keeps_tokens)
    if index in token_ranges:
        token_ranges[index] = _negate_range_checksums(token_ranges[index])
    return replace(state, samples=samples, cursors=cursors, token_ranges=token_ranges)


def _negate_cursor_checksums(cursors: SourceCursors, keeps_tokens: bool) -> SourceCursors:
    default = SAME_TOKENS_CHECKSUM if keeps_tokens else CHANGED_TOKENS_CHECKSUM
    pairs = zip(cursors.token_offsets, map(abs, cursors.list_token_checksums()), strict=True)
    checksums = [
        -(default if checksum in (0, SAME_TOKENS_CHECKSUM) else checksum) if offset else 0
        for offset, checksum in pairs
    ]
    return replace(cursors, token_checksums=checksums if any(checksums) else [])


def _negate_range_checksums(token_ranges: TokenRanges) -> TokenRanges:
    return {
        split_id: tuple(replace(bounds, checksum=-abs(bounds.checksum)) for bounds in ranges)
        for split_id, ranges in token_ranges.items()
    }
