"""The rows of a rank's queues that a tail has divided among several sequences."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple

from exactstream.errors import TransformError
from exactstream.order.shuffle import IntArray
from exactstream.order.state import CHANGED_TRANSFORM_REMEDY, BadRow, TokenRange

_INDEX_BITS = 38
# Checkpoints of format 1 store no token checksums. A resume that accepts other results stores one
# of these values instead: the first matches no row, and the second every row.
CHANGED_TOKENS_CHECKSUM, SAME_TOKENS_CHECKSUM = 1 << 32, 1 << 33


class RowPart(NamedTuple):
    """What a queue's `TokenRange` and cursor say about a row. Without a range, its fields are 0."""

    start: int = 0
    stop: int = 0
    row_length: int = 0
    checksum: int = 0
    token_offset: int = 0

    def matches_row(self, length: int, checksum: int) -> bool:
        """Return whether a good row has the tokens to which the offsets refer."""
        has_tokens = self.start < self.stop if self.row_length else length > self.token_offset
        return has_tokens and self.resolve_checksum(checksum) == checksum

    def resolve_checksum(self, current: int) -> int:
        """Return the checksum of the tokens to which the offsets refer."""
        return current if abs(self.checksum) in (0, SAME_TOKENS_CHECKSUM) else abs(self.checksum)

    def create_change_error(
        self, row_id: int, bad_row: BadRow | None, *, is_filtered: bool
    ) -> TransformError:
        context = f"row ID {row_id} had {self.row_length} tokens when measured"
        if count := self.token_offset:
            context = f"{count} tokens of row ID {row_id} were delivered before the checkpoint"
        change = "is rejected by the filter" if is_filtered else "gives other token IDs"
        if bad_row:
            change = f"fails with {bad_row.error_type}: {bad_row.message!r}"
        return TransformError(
            f"the transform differs: {context}, but the row now {change}. "
            f"{CHANGED_TRANSFORM_REMEDY}"
        )


class TokenRangeTable:
    """Finds the `TokenRange` of many positions at once. It is false while it holds none."""

    def __init__(self) -> None:
        self._records: dict[int, IntArray] = {}  # By source: a key and the range's other fields.
        self._sorted_records: IntArray | None = None

    def __bool__(self) -> bool:
        return bool(self._records)

    def set_ranges(self, source_index: int, ranges: dict[int, tuple[TokenRange, ...]]) -> None:
        """Replace a source's token ranges. The keys of `ranges` are queue IDs."""
        records = [
            ((queue_id << _INDEX_BITS) + bounds.index, *astuple(bounds)[1:])
            for queue_id, queue_ranges in ranges.items()
            for bounds in queue_ranges
        ]
        if self._records.pop(source_index, None) is not None or records:
            self._sorted_records = None
        if records:
            self._records[source_index] = np.array(records, np.int64)

    def list_ranges(self) -> IntArray:
        """Return the start, stop, length and checksum of each range."""
        return np.concatenate([np.empty((0, 5), np.int64), *self._records.values()])[:, 1:]

    def find_ranges(self, queue_ids: IntArray, indices: IntArray) -> tuple[IntArray, IntArray]:
        """Return which pairs have a range, and the start, stop, length and checksum of each."""
        if (records := self._sorted_records) is None:
            records = np.concatenate(list(self._records.values()))
            records = self._sorted_records = np.asfortranarray(records[records[:, 0].argsort()])
        keys = (queue_ids << _INDEX_BITS) + indices
        rows = records[:-1, 0].searchsorted(keys)
        offsets = (records[rows, 0] == keys).nonzero()[0]
        return offsets, records[rows[offsets], 1:]
