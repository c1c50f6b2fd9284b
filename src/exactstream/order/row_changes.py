"""Prepares a checkpoint's state for a run in which the undelivered rows give other results."""

from msgspec.structs import replace

from exactstream.order.schedule import create_schedule
from exactstream.order.state import JobSettings, JobState, SourceCursors, SourcePhase, TokenRanges

_UNKNOWN_CHECKSUM = 1 << 32  # No row has it. Checkpoints of format 1 store no checksums.


def apply_row_changes(settings: JobSettings, saved: JobSettings, state: JobState) -> JobState:
    """Cancel what `state` assumes about rows whose exclusions, columns or functions have changed.

    The run then starts with a new round. The slots that this leaves unused consume nothing.
    """
    requested = {source.name: source for source in settings.sources}
    changed_indices, redefined_indices = [], []
    for index, source in enumerate(state.phase.sources):
        old = source.settings
        new = requested.get(old.name, old)
        is_redefined = settings.transform_version != saved.transform_version or (
            (new.columns, new.has_filter) != (old.columns, old.has_filter)
        )
        if is_redefined:
            redefined_indices.append(index)
        if is_redefined or new.exclusion_key != old.exclusion_key:
            changed_indices.append(index)
    if not changed_indices:
        return state
    state = _accept_other_results(state, redefined_indices)
    phase = create_schedule(state.phase, state.split_count).create_next_phase(state.slot)
    sources = {i: _cancel_tail(phase.sources[i], phase.order_version) for i in changed_indices}
    slot = phase.first_round * state.split_count
    return replace(state, phase=phase.replace_sources(sources), slot=slot)


def _cancel_tail(source: SourcePhase, order_version: int) -> SourcePhase:
    if order_version == 1:
        return replace(source, tail_counts=None, is_remixed=True)
    return replace(source, tail_item_count=None)


def _accept_other_results(state: JobState, source_indices: list[int]) -> JobState:
    """Forget the sources' sample rows, and let the tokens of their partly delivered rows differ."""
    samples, cursors = dict(state.samples), list(state.cursors)
    token_ranges = dict(state.token_ranges)
    for index in source_indices:
        samples.pop(state.phase.sources[index].settings.name, None)
        cursors[index] = _negate_cursor_checksums(cursors[index])
        if index in token_ranges:
            token_ranges[index] = _negate_range_checksums(token_ranges[index])
    return replace(state, samples=samples, cursors=cursors, token_ranges=token_ranges)


def _negate_cursor_checksums(cursors: SourceCursors) -> SourceCursors:
    pairs = zip(cursors.token_offsets, cursors.list_token_checksums(), strict=True)
    checksums = [-abs(checksum or _UNKNOWN_CHECKSUM) if offset else 0 for offset, checksum in pairs]
    return replace(cursors, token_checksums=checksums if any(checksums) else [])


def _negate_range_checksums(token_ranges: TokenRanges) -> TokenRanges:
    return {
        split_id: tuple(replace(bounds, checksum=-abs(bounds.checksum)) for bounds in ranges)
        for split_id, ranges in token_ranges.items()
    }
