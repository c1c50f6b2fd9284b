"""Cuts the concatenated tokens of one split into fixed-length sequences."""

from array import array
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from exactstream.errors import TransformError
from exactstream.order.buffers import SplitBuffer, TakenItems
from exactstream.order.events import SplitSummary
from exactstream.order.shuffle import IntArray
from exactstream.order.splits import Ranges
from exactstream.order.state import CHANGED_TRANSFORM_REMEDY, BadRow, PackingSettings, TokenRange

TokenArray = NDArray[np.int32]


@dataclass(slots=True, eq=False)
class PackedSequence:
    """One item of `batch.rows` when packing.

    `token_ids[document_boundaries[i]:document_boundaries[i + 1]]` comes from `row_ids[i]`, and
    includes the separator if the row ends there. `token_offsets[i]` tokens of that row were
    in earlier sequences. Padding follows the last boundary.
    """

    token_ids: TokenArray
    document_boundaries: list[int]
    row_ids: list[int]
    token_offsets: list[int]
    padding_token_count: int

    @property
    def first_token_offset(self) -> int:
        """Equals `token_offsets[0]`. The others are 0, except in the last steps of an epoch."""
        return self.token_offsets[0]


def convert_token_ids(value: Any) -> TokenArray:
    """Convert a transform's result, or raise if it is not a sequence of 32-bit integers."""
    if isinstance(value, list | tuple):
        return np.frombuffer(array("i", value), np.int32)
    tokens = np.asarray(value)
    if tokens.ndim != 1 or (tokens.dtype.kind not in "iu" and tokens.size):
        raise TypeError(
            "packing needs a transform that returns a one-dimensional sequence of integers, got "
            f"{type(value).__name__} with dtype {tokens.dtype} and shape {tokens.shape}"
        )
    converted = tokens.astype(np.int32)
    if not np.can_cast(tokens.dtype, np.int32) and (converted != tokens).any():
        raise OverflowError("a token ID does not fit in a signed 32-bit integer")
    return converted


def compute_token_checksum(row_id: int, tokens: TokenArray) -> int:
    """Return a nonzero 32-bit value that ties a token offset to one row and its tokens."""
    return xxhash.xxh3_64_intdigest(tokens.data, row_id) & 0xFFFFFFFF or 1


def _create_change_error(context: str, bad_row: BadRow | None) -> TransformError:
    change = "gives other token IDs"
    if bad_row:
        change = f"fails with {bad_row.error_type}: {bad_row.message!r}"
    return TransformError(
        f"the transform differs: {context}, but the row now {change}. {CHANGED_TRANSFORM_REMEDY}"
    )


class TokenBuffer(SplitBuffer):
    """A split whose items are sequences. Its cursor stays at a partly consumed row."""

    def __init__(
        self,
        source_index: int,
        epoch: int,
        ranges: Ranges,
        cursor: int,
        token_offset: int,
        token_checksum: int,
        packing: PackingSettings,
        token_ranges: tuple[TokenRange, ...] = (),
    ) -> None:
        super().__init__(source_index, epoch, ranges, cursor)
        self.token_offset = token_offset
        self._token_checksum = token_checksum  # Of the row at the cursor, if partly delivered.
        self._packing = packing
        self.token_ranges = {bounds.index: bounds for bounds in token_ranges}
        self.divided_rows: dict[int, tuple[int, TokenArray]] = {}  # Those of `token_ranges`.
        self._separator_length = int(packing.separator_token_id is not None)
        self._rows: deque[tuple[int, int, TokenArray]] = deque()  # Index in the split, row ID.
        self._token_count = -token_offset
        self._seen_row_count = 0
        self._seen_token_count = 0

    def add_rows(self, values: list[Any], row_ids: IntArray, bad: Mapping[int, BadRow]) -> None:
        if self.token_offset and self.scan_index == self.cursor:
            self._check_partial_row(int(row_ids[0]), values[0], bad.get(0))
        for index, bounds in self.token_ranges.items():
            if 0 <= (offset := index - self.scan_index) < len(values):
                if (
                    offset in bad
                    or len(values[offset]) + self._separator_length != bounds.row_length
                ):
                    context = (
                        f"row ID {row_ids[offset]} had {bounds.row_length} tokens when measured"
                    )
                    raise _create_change_error(context, bad.get(offset))
                self.divided_rows[index] = (int(row_ids[offset]), values[offset])
        super().add_rows(values, row_ids, bad)

    def replace_tail(self, ranges: Ranges, token_ranges: tuple[TokenRange, ...]) -> None:
        super().replace_tail(ranges, token_ranges)
        self.token_offset = self._token_checksum = self._token_count = 0
        self.token_ranges = {bounds.index: bounds for bounds in token_ranges}
        self.divided_rows = {}

    def list_row_lengths(self) -> list[int]:
        lengths = [0] * (self.length - self.cursor)
        for index, _, tokens in self._rows:
            lengths[index - self.cursor] = len(tokens) + self._separator_length
        return lengths

    def estimate_row_count(self, item_count: int) -> int:
        missing_count = item_count * self._packing.sequence_length - self._token_count
        estimate = missing_count * self._seen_row_count // max(1, self._seen_token_count)
        # The mean length of a few rows is unreliable, so the sample at most quadruples.
        return min(estimate, 3 * self._seen_row_count) + 1

    def take_items(self, item_count: int) -> TakenItems:
        sequences, passed = [], []
        increments: tuple[list[int], ...] = ([], [], [])
        for item_index in range(item_count):
            cursor, token_offset, checksum = self.cursor, self.token_offset, self._token_checksum
            sequences.append(self._cut_sequence())
            if self.token_offset and not self._token_checksum:
                self._token_checksum = compute_token_checksum(*self._rows[0][1:])
            increments[0].append(self.cursor - cursor)
            increments[1].append(self.token_offset - token_offset)
            increments[2].append(self._token_checksum - checksum)
            while self._bad_rows and self._bad_rows[0][0] < self.cursor:
                passed.append((item_index, self._bad_rows.popleft()[1]))
        row_ids = array("q", [sequence.row_ids[0] for sequence in sequences])
        return TakenItems(sequences, row_ids, increments, passed)

    def get_summary(self) -> SplitSummary:
        """Fix the rows of the next sequence. An incomplete one requests as many again."""
        fixed_length, requested_count = self.length, self.length - self.cursor + 1
        missing_count = self._packing.sequence_length + self.token_offset
        for index, _, tokens in self._rows:
            missing_count -= len(self._get_offsets(index, tokens))
            if missing_count <= 0:
                fixed_length, requested_count = index + 1, 0
                break
        tail_count = -(-self._token_count // self._packing.sequence_length)
        return SplitSummary(
            fixed_length,
            self.count_bad_rows(fixed_length),
            tail_count,
            requested_count,
            self.cursor,
            self.token_offset,
        )

    def _check_partial_row(self, row_id: int, tokens: TokenArray, bad_row: BadRow | None) -> None:
        """Raise unless the first row after a resume has the tokens that `token_offset` counts."""
        if (
            bad_row
            or self.token_offset >= len(tokens) + self._separator_length
            or self._token_checksum not in (0, compute_token_checksum(row_id, tokens))
        ):
            context = f"{self.token_offset} tokens of row ID {row_id} were delivered"
            raise _create_change_error(f"{context} before the checkpoint", bad_row)

    def _get_offsets(self, index: int, tokens: TokenArray) -> range:
        """Return which tokens of the row at `index` belong to this split."""
        if bounds := self.token_ranges.get(index):
            return range(bounds.start, bounds.stop)
        return range(len(tokens) + self._separator_length)

    def _cut_sequence(self) -> PackedSequence:
        length = self._packing.sequence_length
        token_ids = np.empty(length, np.int32)
        boundaries, row_ids, token_offsets, filled_count = [0], [], [], 0
        while filled_count < length and self._rows:
            index, row_id, tokens = self._rows[0]
            offsets = self._get_offsets(index, tokens)
            taken = offsets[self.token_offset : self.token_offset + length - filled_count]
            part = tokens[taken.start : taken.stop]
            token_ids[filled_count : filled_count + len(part)] = part
            filled_count += len(taken)
            if self._packing.separator_token_id is not None and len(part) < len(taken):
                token_ids[filled_count - 1] = self._packing.separator_token_id
            self.cursor, self.token_offset = index, self.token_offset + len(taken)
            if taken.stop == offsets.stop:
                self._rows.popleft()
                self.cursor, self.token_offset, self._token_checksum = index + 1, 0, 0
            if taken:
                boundaries.append(filled_count)
                row_ids.append(row_id)
                token_offsets.append(taken.start)
        if filled_count < length:
            token_ids[filled_count:] = self._packing.padding_token_id
        self._add_token_count(-filled_count)
        return PackedSequence(token_ids, boundaries, row_ids, token_offsets, length - filled_count)

    def _add_token_count(self, token_count: int) -> None:
        self._token_count += token_count
        self.item_count = max(0, self._token_count) // self._packing.sequence_length

    def _add_good_rows(
        self, values: list[Any], row_ids: IntArray, bad: Mapping[int, BadRow]
    ) -> None:
        token_count = 0
        for offset, row_id in enumerate(row_ids.tolist()):
            if offset not in bad:
                self._rows.append((self.scan_index + offset, row_id, values[offset]))
                token_count += len(self._get_offsets(self.scan_index + offset, values[offset]))
        self._seen_row_count += len(values) - len(bad)
        self._seen_token_count += token_count
        self._add_token_count(token_count)

    def _remove_last_rows(self, row_count: int) -> None:
        for _ in range(row_count):
            index, _, tokens = self._rows.pop()
            self._add_token_count(-len(self._get_offsets(index, tokens)))
