"""Prepares a checkpoint's state for a run in which the undelivered rows give other results."""

from collections.abc import Iterable

from msgspec.structs import replace

from exactstream.order.packing.token_ranges import CHANGED_TOKENS_CHECKSUM, SAME_TOKENS_CHECKSUM
from exactstream.order.schedule import create_next_phase
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.order.state import JobState, Phase, SourceCursors, SourcePhase, TokenRanges


def apply_row_changes(settings: JobSettings, saved: JobSettings, state: JobState) -> JobState:
    """Cancel what `state` assumes about rows whose exclusions, columns or functions have changed.

    The run then starts with a new round.
    """
    requested = {source.name: source for source in settings.sources}
    packing, changed_indices = settings.packing, []
    has_other_limit = bool(
        packing and packing.overlong_rows == "reject" and packing != saved.packing
    )
    for index, source in enumerate(state.phase.sources):
        old = source.settings
        new = requested.get(old.name, old)
        keeps_tokens = has_same_tokenization(settings, saved, new, old)
        if is_redefined := not keeps_tokens or new.has_filter != old.has_filter or has_other_limit:
            state = _accept_other_results(state, index, keeps_tokens)
        if is_redefined or new.exclusion_key != old.exclusion_key:
            changed_indices.append(index)
    if not changed_indices:
        return state
    return state.start_phase(_cancel_tails(create_next_phase(state), changed_indices))


def has_same_tokenization(
    settings: JobSettings, saved: JobSettings, source: SourceSettings, saved_source: SourceSettings
) -> bool:
    has_same_version = settings.transform_version == saved.transform_version
    return has_same_version and source.columns == saved_source.columns


def withhold_deferred_rows(phase: Phase, step: int) -> Phase:
    """Remove the `deferred_skips` that are due at `step`, and then cancel the tails of all sources.

    `phase` must have no consumed item if any skip is due.
    """
    deferred_skips = tuple(skip for skip in phase.deferred_skips if skip.withheld_step > step)
    if deferred_skips == phase.deferred_skips:
        return phase
    return _cancel_tails(replace(phase, deferred_skips=deferred_skips), range(len(phase.sources)))


def start_withholding(state: JobState, step: int) -> JobState:
    """Apply `withhold_deferred_rows` at a resume. If a skip is due, a new round starts."""
    if all(skip.withheld_step > step for skip in state.phase.deferred_skips):
        return state
    return state.start_phase(withhold_deferred_rows(create_next_phase(state), step))


def _cancel_tails(phase: Phase, source_indices: Iterable[int]) -> Phase:
    def cancel_tail(source: SourcePhase) -> SourcePhase:
        if phase.order_version == 1:
            return replace(source, tail_counts=None, is_remixed=True)
        return replace(source, tail_item_count=None)

    return phase.replace_sources({i: cancel_tail(phase.sources[i]) for i in source_indices})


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
