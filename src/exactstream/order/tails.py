"""Moves the last items of a pass to the splits that have the source's next slots."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from exactstream.order.packing.row_selection import select_rows
from exactstream.order.splits import (
    Ranges,
    count_positions,
    create_ranges,
    list_positions,
    slice_ranges,
)
from exactstream.order.state import TokenRange, TokenRanges
from exactstream.order.transitions import SourceSummaries


class _RemainingTokens(NamedTuple):
    position: int
    start: int
    stop: int
    row_length: int
    checksum: int


class Tail:
    """The undelivered tokens of all splits of a source, concatenated in split order.

    Without packing, a good row counts as one token and `item_length` is 1. Without `splits_rows`,
    the first row of each sequence gets a `TokenRange`, which tells its rank where it starts.
    The rows that a split has delivered ahead of its cursor join its consumed prefix.
    """

    def __init__(
        self,
        table: Sequence[Ranges],
        token_ranges: TokenRanges,
        summaries: SourceSummaries,
        item_length: int,
        *,
        splits_rows: bool = True,
        selects_rows: bool = False,
    ) -> None:
        self._splits_rows = splits_rows
        self._consumed_table = list(table)
        self._consumed_token_ranges: TokenRanges = {}
        self._parts: dict[int, _RemainingTokens] = {}  # By position.
        for split_id, summary in sorted(summaries.items()):
            ranges, cursor = table[split_id], summary.cursor
            rest = slice_ranges(ranges, cursor, count_positions(ranges))
            checksum, *checksums = summary.checksums or [0] * (len(summary.row_lengths) + 1)
            rows = zip(list_positions(rest).tolist(), summary.row_lengths, checksums, strict=True)
            parts = [
                _RemainingTokens(position, 0, length, length, c) for position, length, c in rows
            ]
            split_ranges = token_ranges.get(split_id, ())
            for bounds in split_ranges:
                if (offset := bounds.index - cursor) >= 0:
                    parts[offset] = _skip_tokens(parts[offset], bounds.start, bounds.checksum)
            if summary.token_offset:
                parts[0] = _skip_tokens(parts[0], summary.token_offset, checksum)
            delivered = []
            for offset, part in enumerate(parts):
                if summary.delivered_mask >> offset & 1:
                    delivered.append(part.position)
                    continue
                # A row's tokens are delivered in order, so its earliest part implies the others.
                earliest = min(part, self._parts.get(part.position, part))
                self._parts[part.position] = earliest
            self._consumed_table[split_id] = slice_ranges(ranges, 0, cursor)
            self._consumed_table[split_id] += create_ranges(delivered)
            if consumed := tuple(bounds for bounds in split_ranges if bounds.index < cursor):
                self._consumed_token_ranges[split_id] = consumed
        parts = list(self._parts.values())
        if selects_rows:
            self._items = _select_items(parts, item_length)
        else:
            self._items = _cut_items(parts, item_length, splits_rows)
        self.item_count = len(self._items)

    def distribute_items(self, split_ids: Sequence[int]) -> tuple[list[Ranges], TokenRanges]:
        """Return tables in which item `i` follows the consumed prefix of `split_ids[i]`."""
        table, token_ranges = list(self._consumed_table), dict(self._consumed_token_ranges)
        first_parts = set()
        assigned: defaultdict[int, list[_RemainingTokens]] = defaultdict(list)
        for split_id, parts in zip(split_ids, self._items, strict=True):
            assigned[split_id] += parts
            if not self._splits_rows:
                first_parts.add(next(part for part in parts if part.start < part.stop))
        for split_id, parts in assigned.items():
            if added := tuple(
                TokenRange(index, part.start, part.stop, part.row_length, part.checksum)
                for index, part in enumerate(parts, count_positions(table[split_id]))
                if part.stop - part.start < part.row_length or part in first_parts
            ):
                token_ranges[split_id] = token_ranges.get(split_id, ()) + added
            table[split_id] += create_ranges(part.position for part in parts)
        return table, token_ranges


def _skip_tokens(part: _RemainingTokens, token_count: int, checksum: int) -> _RemainingTokens:
    """Remove the first tokens of `part`, or all if `checksum` says that they were other tokens."""
    start = part.start + token_count
    if start and checksum and abs(checksum) != part.checksum:
        return _RemainingTokens(part.position, start, start, start, -abs(checksum))
    return part._replace(start=start)


def _select_items(parts: list[_RemainingTokens], item_length: int) -> list[list[_RemainingTokens]]:
    """A started row comes first in its item. A row without tokens stays before the next row."""
    empty_parts: dict[int, list[_RemainingTokens]] = {}  # By the index of the next other part.
    all_parts, parts = parts, []
    for part in all_parts:
        (parts if part.start < part.stop else empty_parts.setdefault(len(parts), [])).append(part)
    lengths = [part.start - part.stop if part.start else part.stop for part in parts]
    items: list[list[_RemainingTokens]] = []
    start = 0
    while selection := select_rows(lengths, start, len(parts), item_length, is_complete=True):
        item: list[_RemainingTokens] = []
        for index, count in zip(selection.indices, selection.token_counts, strict=True):
            item += empty_parts.pop(index, ())
            part = parts[index]
            lengths[index] = (stop := part.start + count) - part.stop
            if stop < part.stop:
                part, parts[index] = part._replace(stop=stop), part._replace(start=stop)
            item.append(part)
        items.append(item)
        start = selection.indices[0]
    if items:
        items[-1] += empty_parts.get(len(parts), ())
    return items


def _cut_items(
    parts: list[_RemainingTokens], item_length: int, splits_rows: bool
) -> list[list[_RemainingTokens]]:
    token_count, stack = sum(part.stop - part.start for part in parts), parts[::-1]
    items: list[list[_RemainingTokens]] = []
    while token_count:
        items.append(_pop_tokens(stack, min(item_length, token_count), splits_rows))
        token_count -= sum(part.stop - part.start for part in items[-1])
    if items:
        items[-1] += reversed(stack)
    return items


def _pop_tokens(
    stack: list[_RemainingTokens], token_count: int, splits_rows: bool
) -> list[_RemainingTokens]:
    parts: list[_RemainingTokens] = []
    capacity = token_count
    while token_count:
        part = stack.pop()
        needs_new_item = 0 < part.start < part.stop or part.stop - part.start > token_count
        if needs_new_item and not splits_rows and token_count < capacity:
            stack.append(part)
            while parts[-1].start == parts[-1].stop:
                stack.append(parts.pop())
            break
        if (stop := part.start + token_count) < part.stop:
            stack.append(part._replace(start=stop))
            part = part._replace(stop=stop)
        parts.append(part)
        token_count -= part.stop - part.start
    return parts
