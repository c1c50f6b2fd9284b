"""Selects the whole rows that fill one sequence. journal/best-fit-packing.md has the reasons.

Changing any result here requires a new `ORDER_VERSION`.
"""

from typing import NamedTuple

WINDOW_SIZE = 63  # The candidates must fit in the bits of `SourceCursors.delivered_masks`.
_MAX_OPTIONAL_COUNT = 16  # Of the rows that fit in order, only the last ones can be postponed.
_TOLERANCE_DIVISOR = 128


class Selection(NamedTuple):
    """The rows of one sequence."""

    indices: list[int]  # Ascending.
    token_counts: list[int]  # Only the last of these rows can have further tokens.
    stop: int  # No row from this index on affects the selection.


def select_rows(
    lengths: list[int], start: int, stop: int, capacity: int, *, is_complete: bool
) -> Selection | None:
    """Fill a sequence from `lengths[start:stop]`. Return None if that needs further rows.

    The rows are taken in order while they fit. If the next exceeds `capacity`, its first tokens
    fill the sequence. Otherwise later rows become candidates one by one, until some subset leaves
    at most `capacity // 128` tokens free. The first row with tokens is always selected.

    Args:
        lengths: Each row's undelivered tokens. A negated count marks a row that must come first.
        is_complete: Whether no row follows `stop`.
    """
    indices: list[int] = []
    counts: list[int] = []
    free_count = capacity
    for index in range(start, stop):
        if not (length := lengths[index] if indices else abs(lengths[index])):
            continue
        if length < 0 or free_count < length <= capacity:
            first = max(indices[0] + 1, index - _MAX_OPTIONAL_COUNT)
            while indices[-1] >= first:
                indices.pop()
                free_count += counts.pop()
            candidates = lengths[first : min(stop, first + WINDOW_SIZE)]
            tolerance = capacity // _TOLERANCE_DIVISOR
            offsets, count = _select_subset(candidates, index - first, free_count, tolerance)
            if count is None and len(candidates) < WINDOW_SIZE and not is_complete:
                return None
            indices += [first + offset for offset in offsets]
            counts += [candidates[offset] for offset in offsets]
            stop = first + (len(candidates) if count is None else count)
            return Selection(indices, counts, max(stop, index + 1))
        indices.append(index)
        counts.append(min(length, free_count))
        if (free_count := free_count - length) <= 0:
            return Selection(indices, counts, index + 1)
    return Selection(indices, counts, stop) if is_complete and indices else None


def _select_subset(
    lengths: list[int], min_count: int, free_count: int, tolerance: int
) -> tuple[list[int], int | None]:
    """Return the indices of the fullest subset of a prefix of `lengths`, and that prefix's size.

    It is the shortest prefix of at least `min_count` rows that leaves at most `tolerance` tokens
    free. If there is none, all rows are candidates and the size is None. Ties omit the later row.
    """
    sums, mask, threshold = [1], (2 << free_count) - 1, max(0, free_count - tolerance)
    for length in lengths:  # Bit n of `sums[i]` is set if some of the first i rows have n tokens.
        if len(sums) > min_count and sums[-1].bit_length() > threshold:
            break
        sums.append(sums[-1] | sums[-1] << length & mask if 0 < length <= free_count else sums[-1])
    total, indices = sums[-1].bit_length() - 1, []
    count = len(sums) - 1 if total >= threshold else None
    for index in reversed(range(len(sums) - 1)):
        if not sums[index] >> total & 1:
            total -= lengths[index]
            indices.append(index)
    return indices[::-1], count
