"""The evaluated but unassigned rows of one split."""

from abc import ABC, abstractmethod
from array import array
from bisect import bisect_left
from collections import deque
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from exactstream.order.events import SplitSummary
from exactstream.order.shuffle import IntArray
from exactstream.order.splits import Ranges, count_positions, slice_ranges
from exactstream.order.state import BadRow, TokenRange


class TakenItems(NamedTuple):
    items: list[Any]
    row_ids: "array[int]"
    # Per item, the change of each field of `CursorTable`. None: only the cursor changes, by 1.
    increments: tuple[list[int], ...] | None
    bad_rows: list[tuple[int, BadRow]]  # Each with the index of the item that passes it.


class SplitBuffer(ABC):
    """Holds the results for the split's indices from `cursor` up to `scan_index`."""

    def __init__(self, source_index: int, epoch: int, ranges: Ranges, cursor: int) -> None:
        self.source_index = source_index
        self.epoch = epoch
        self.ranges = ranges
        self.length = count_positions(ranges)
        self.cursor = cursor
        self.token_offset = 0
        self.scan_index = cursor
        self.pending_count = 0  # The positions from `scan_index` on that are being evaluated.
        self.item_count = 0  # Complete items only: a padded sequence does not count.
        self.consecutive_bad_count = 0
        self._bad_rows: deque[tuple[int, BadRow]] = deque()
        self._bad_indices = array("q")

    @property
    def is_scanned(self) -> bool:
        return self.scan_index == self.length

    def add_rows(self, values: list[Any], row_ids: IntArray, bad: Mapping[int, BadRow]) -> None:
        """Record the next `len(values)` positions. `bad` is keyed by index in `values`."""
        position_count = len(values)
        if bad:
            offsets = sorted(bad)
            self._bad_rows.extend((self.scan_index + offset, bad[offset]) for offset in offsets)
            self._bad_indices.extend(self.scan_index + offset for offset in offsets)
        if len(bad) == position_count:
            self.consecutive_bad_count += position_count
        else:
            self.consecutive_bad_count = 0
            self._add_good_rows(values, row_ids, bad)
        self.scan_index += position_count

    def set_ranges(self, ranges: Ranges) -> None:
        """Apply a rebalance, which either appends positions or removes a suffix."""
        self.ranges = ranges
        self.length = count_positions(ranges)
        if self.scan_index > self.length:
            removed_count = self.scan_index - self.length
            while self._bad_rows and self._bad_rows[-1][0] >= self.length:
                self._bad_rows.pop()
                self._bad_indices.pop()
                removed_count -= 1
            self._remove_last_rows(removed_count)
            self.scan_index = self.length

    def replace_tail(self, ranges: Ranges, token_ranges: tuple[TokenRange, ...]) -> None:
        """Discard everything from the cursor on, and continue with the rest of `ranges`."""
        self.set_ranges(slice_ranges(self.ranges, 0, self.cursor))
        self.set_ranges(ranges)

    def count_bad_rows(self, stop_index: int) -> int:
        return bisect_left(self._bad_indices, stop_index)

    def count_good_rows(self, stop_index: int) -> int:
        """Count the positions from the cursor to `stop_index` that are not known to be bad."""
        if not self._bad_rows:
            return stop_index - self.cursor
        bad_row_count = self.count_bad_rows(stop_index) - self.count_bad_rows(self.cursor)
        return stop_index - self.cursor - bad_row_count

    def get_trailing_bad_rows(self) -> list[BadRow]:
        return [bad_row for _, bad_row in self._bad_rows]

    @abstractmethod
    def estimate_row_count(self, item_count: int) -> int:
        """Return how many more good rows would raise `self.item_count` to `item_count`."""

    @abstractmethod
    def take_items(self, item_count: int) -> TakenItems:
        """Remove the next items and advance the cursor through them."""

    @abstractmethod
    def get_summary(self) -> SplitSummary:
        """Describe the split. It must hold an item or be fully scanned."""

    @abstractmethod
    def list_row_lengths(self) -> list[int]:
        """Return `SplitSummary.row_lengths`. The split must be fully scanned."""

    @abstractmethod
    def _add_good_rows(
        self, values: list[Any], row_ids: IntArray, bad: Mapping[int, BadRow]
    ) -> None: ...

    @abstractmethod
    def _remove_last_rows(self, row_count: int) -> None: ...


class RowBuffer(SplitBuffer):
    """A split whose items are its good rows."""

    def __init__(self, source_index: int, epoch: int, ranges: Ranges, cursor: int) -> None:
        super().__init__(source_index, epoch, ranges, cursor)
        self._values: list[Any] = []
        self._row_ids = array("q")

    def estimate_row_count(self, item_count: int) -> int:
        return item_count - self.item_count

    def take_items(self, item_count: int) -> TakenItems:
        items, row_ids = self._values[:item_count], self._row_ids[:item_count]
        del self._values[:item_count], self._row_ids[:item_count]
        self.item_count -= item_count
        passed: list[tuple[int, BadRow]] = []
        while self._bad_rows and self._bad_rows[0][0] < self.cursor + item_count:
            index, bad_row = self._bad_rows.popleft()
            passed.append((index - self.cursor, bad_row))
            self.cursor += 1
        self.cursor += item_count
        if not passed:
            return TakenItems(items, row_ids, None, passed)
        increments = [1] * item_count
        for item_index, _ in passed:
            increments[item_index] += 1
        return TakenItems(items, row_ids, (increments, [0] * item_count), passed)

    def get_summary(self) -> SplitSummary:
        good_index = self.cursor
        for index, _ in self._bad_rows:
            if index != good_index:
                break
            good_index += 1
        return SplitSummary(
            good_index, self.count_bad_rows(good_index), self.item_count, 0, self.cursor
        )

    def list_row_lengths(self) -> list[int]:
        bad_indices = {index for index, _ in self._bad_rows}
        return [int(index not in bad_indices) for index in range(self.cursor, self.length)]

    def _add_good_rows(
        self, values: list[Any], row_ids: IntArray, bad: Mapping[int, BadRow]
    ) -> None:
        if bad:
            values = [value for offset, value in enumerate(values) if offset not in bad]
            row_ids = np.delete(row_ids, list(bad))
        self._values += values
        self._row_ids.frombytes(row_ids.tobytes())
        self.item_count += len(values)

    def _remove_last_rows(self, row_count: int) -> None:
        self.item_count -= row_count
        del self._values[self.item_count :], self._row_ids[self.item_count :]
