"""A set of row IDs as sorted ranges, for subsets and exclusions."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np
import zstandard
from numpy.typing import NDArray

from exactstream.order.ragged import EMPTY_INTEGERS
from exactstream.order.shuffle import IntArray, compute_offsets


def encode_ascending(values: IntArray) -> bytes:
    """Compress sorted non-negative integers as differences, grouped by byte significance."""
    if not len(values):
        return b""
    differences = np.diff(values, prepend=0)
    item_size = np.min_scalar_type(differences.max()).itemsize
    planes = differences.astype(f"<u{item_size}").view(np.uint8).reshape(-1, item_size).T
    return bytes([item_size]) + zstandard.compress(planes.tobytes(), 1)


def decode_ascending(data: bytes) -> IntArray:
    """Invert `encode_ascending`."""
    if not data:
        return EMPTY_INTEGERS
    *planes, top = np.frombuffer(zstandard.decompress(data[1:]), np.uint8).reshape(data[0], -1)
    values: IntArray = top.astype(np.int64)
    for plane in reversed(planes):
        values = values << 8 | plane
    return values.cumsum(out=values)


class RowRanges:
    """The row IDs from each of `starts` up to its `stops`. The ranges may overlap or be empty.

    A row's *number* counts the set's rows before it.
    """

    def __init__(self, starts: IntArray = EMPTY_INTEGERS, stops: IntArray = EMPTY_INTEGERS) -> None:
        starts, stops = np.sort(starts[starts < stops]), np.sort(stops[starts < stops])
        is_first = np.ones(len(starts), bool)
        is_first[1:] = starts[1:] > stops[:-1]
        self.bounds: IntArray = np.stack(
            [starts[is_first], stops[np.roll(is_first, -1)]], 1
        ).ravel()

    @classmethod
    def decode(cls, data: bytes) -> "RowRanges":
        bounds = decode_ascending(data)
        return cls(bounds[::2], bounds[1::2])

    @classmethod
    def from_union(cls, parts: Iterable["RowRanges"]) -> "RowRanges":
        bounds = np.concatenate([part.bounds for part in parts])
        return cls(bounds[::2], bounds[1::2])

    @property
    def row_count(self) -> int:
        return self._first_numbers.item(-1)

    def encode(self) -> bytes:
        return encode_ascending(self.bounds)

    def subtract_rows(self, other: "RowRanges") -> "RowRanges":
        bounds = np.union1d(self.bounds, other.bounds)
        is_kept = self.contains_rows(bounds[:-1]) & ~other.contains_rows(bounds[:-1])
        return RowRanges(bounds[:-1][is_kept], bounds[1:][is_kept])

    def is_subset(self, other: "RowRanges") -> bool:
        return self._count_shared_rows(other) == self.row_count

    def is_disjoint(self, other: "RowRanges") -> bool:
        return not self._count_shared_rows(other)

    def slice_rows(self, start: int, stop: int) -> "RowRanges":
        """Return the row IDs from `start` up to `stop`, each less `start`."""
        first, last = self.bounds.searchsorted([start, stop]).tolist()
        bounds = self.bounds[first - first % 2 : last + last % 2].clip(start, stop) - start
        return RowRanges(bounds[::2], bounds[1::2])

    def contains_rows(self, row_ids: IntArray) -> NDArray[np.bool_]:
        return (self.bounds.searchsorted(row_ids, "right") & 1).astype(bool)

    def count_rows_before(self, row_ids: IntArray) -> IntArray:
        indices = self.bounds.searchsorted(row_ids, "right")
        counts: IntArray = self._first_numbers[indices >> 1]
        is_inside = (indices & 1).astype(bool)
        counts[is_inside] += row_ids[is_inside] - self.bounds[indices[is_inside] - 1]
        return counts

    def find_row_ids(self, numbers: IntArray) -> IntArray:
        indices = self._first_numbers.searchsorted(numbers, "right") - 1
        row_ids: IntArray = self.bounds[2 * indices] + numbers - self._first_numbers[indices]
        return row_ids

    def _count_shared_rows(self, other: "RowRanges") -> int:
        return int(np.diff(other.count_rows_before(self.bounds))[::2].sum())

    @cached_property
    def _first_numbers(self) -> IntArray:
        return compute_offsets(self.bounds[1::2] - self.bounds[::2])
