"""Checks a state before it is committed."""

from collections import deque
from collections.abc import Mapping, Sequence
from itertools import compress

from exactstream.errors import CheckpointError
from exactstream.order.splits import Ranges, count_positions, is_partition
from exactstream.order.state import JobState, SourcePhase, TokenRange


def check_state(state: JobState, checked: JobState | None = None) -> None:
    """Raise unless each source's splits partition its positions and contain their cursors.

    The splits are not checked again if they equal those of `checked`, which has passed.
    """
    split_ids = range(state.split_count)
    has_checked_splits = checked and _get_splits(checked) == _get_splits(state)
    for index, (source, table, cursors) in enumerate(
        zip(state.phase.sources, state.split_tables, state.cursors, strict=True)
    ):
        name, token_ranges = source.settings.name, state.token_ranges.get(index, {})
        is_complete = len(table) == len(cursors.cursors) == state.split_count
        if not (
            is_complete and (has_checked_splits or _covers_source(source, table, token_ranges))
        ):
            raise CheckpointError(f"the splits of source {name!r} do not partition its positions")
        masks = cursors.list_columns()[-1]
        for split_id in compress(split_ids, cursors.cursors):
            length = count_positions(table[split_id]) - masks[split_id].bit_length()
            if not 0 <= (cursor := cursors.cursors[split_id]) <= length:
                raise CheckpointError(f"cursor {cursor} is outside split {split_id} of {name!r}")


def _get_splits(state: JobState) -> tuple[object, ...]:
    return state.phase, state.split_tables, state.token_ranges


def _covers_source(
    source: SourcePhase, table: list[Ranges], token_ranges: Mapping[int, Sequence[TokenRange]]
) -> bool:
    parts: list[Ranges] = [((0, source.first_position),)] if source.first_position else []
    for split_id in compress(range(len(table)), table):
        parts.append(_omit_leading_parts(table[split_id], token_ranges.get(split_id, ())))
    return is_partition(parts, source.stop_position)


def _omit_leading_parts(ranges: Ranges, token_ranges: Sequence[TokenRange]) -> Ranges:
    """Return a split's positions. A divided row counts only where its last token is."""
    if not token_ranges and len(ranges) == 1 and ranges[0][0] != ranges[0][1]:
        return ranges
    omitted_indices = deque(b.index for b in token_ranges if b.stop < b.row_length)
    kept_ranges, stop_index = [], 0
    for start, stop in ranges:
        next_position, stop_index = start, stop_index + stop - start
        while omitted_indices and omitted_indices[0] < stop_index:
            position = stop - (stop_index - omitted_indices.popleft())
            kept_ranges.append((next_position, position))
            next_position = position + 1
        kept_ranges.append((next_position, stop))
    return tuple((start, stop) for start, stop in kept_ranges if start != stop)
