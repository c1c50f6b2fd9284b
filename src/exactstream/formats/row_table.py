"""The undecoded rows of open blocks, in a form that is the same for all formats."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import accumulate, islice, pairwise
from operator import getitem
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import ConfigurationError, DataError

CODEC, ROW_ID, DATA = "codec", "row_id", "bytes 0"  # Keys of a `RowTable`.
# An object per row lets a block's memory shrink as it is read, but is slow for shorter rows.
MIN_SEPARATE_ROW_BYTES = 4096

DecodedRows: TypeAlias = tuple[list[Any], dict[int, Exception]]
"""Rows, and the errors of the bad ones by list index. A bad row is None."""


class RowCodec(Protocol):
    """Decodes the rows whose `CODEC` is this object. It is thread-safe."""

    def decode_rows(self, rows: "RowTable") -> DecodedRows:
        """Return new objects, which the caller may modify. `MemoryError` propagates."""


class RowTable(dict[str, NDArray[Any]]):
    """Arrays with an element per row. Each row's `CODEC` defines the other keys.

    A `ByteColumn` takes two keys: one for each row's `bytes` object, and one for its range there.
    """

    @property
    def row_count(self) -> int:
        return len(self[CODEC])

    def take_rows(self, indices: NDArray[np.int64]) -> "RowTable":
        return RowTable({key: values.take(indices, axis=0) for key, values in self.items()})

    def get_ranges(self, key: str = DATA) -> NDArray[np.uint32]:
        return self[f"{key} ranges"]

    def iterate_bytes(self, key: str = DATA) -> Iterator[bytes]:
        """Copy each value on demand, so that it is in the CPU cache when it is used."""
        # A list would make its creation and each garbage collection visit every row's block.
        starts, stops = (column.data for column in self.get_ranges(key).T)
        return map(getitem, self[key].flat, map(slice, starts, stops))

    def detach_rows(self, counts: Sequence[int]) -> None:
        """Copy each run of `counts[i]` rows into one object, which releases the rows' blocks."""
        for key in [key for key in self if f"{key} ranges" in self and self.row_count]:
            self[key][np.equal(self[key], np.empty(1, object))] = b""  # Another codec's rows.
            values, column = self.iterate_bytes(key), ByteColumn()
            for count in filter(None, counts):
                parts = list(islice(values, count))
                column.add_block(b"".join(parts), [0, *accumulate(map(len, parts))])
            self.update(column.create_arrays(key))

    def group_by_codec(self) -> Iterator[tuple[Any, NDArray[np.int64], "RowTable"]]:
        """Yield each codec with the indices and the table of its rows."""
        codecs = self[CODEC].tolist()
        if codecs and codecs.count(codecs[0]) == len(codecs):
            yield codecs[0], np.arange(len(codecs)), self
            return
        groups: dict[RowCodec, list[int]] = {}
        for index, codec in enumerate(codecs):
            groups.setdefault(codec, []).append(index)
        for codec, group in groups.items():
            yield codec, (indices := np.array(group)), self.take_rows(indices)

    def decode_rows(self) -> DecodedRows:
        rows, errors = np.empty(self.row_count, object), {}
        for codec, indices, group in self.group_by_codec():
            values, failed = codec.decode_rows(group)
            if group is self:
                return values, failed
            rows[indices] = create_object_array(values)
            errors.update({indices.item(index): error for index, error in failed.items()})
        return rows.tolist(), errors


class OpenBlocks(NamedTuple):
    """All rows of some blocks, in order."""

    rows: RowTable
    byte_counts: NDArray[np.int64]  # The sum of `ByteColumn.byte_counts` over the columns.


class ByteColumn:
    """Collects the values of variable length that consecutive blocks have in one column.

    Attributes:
        byte_counts: For each block, its memory, and the part of it that is freed row by row.
    """

    def __init__(self, separates_long_rows: bool = True) -> None:
        self._min_separate_bytes = MIN_SEPARATE_ROW_BYTES if separates_long_rows else math.inf
        self.byte_counts: list[tuple[int, int]] = []
        self._buffers: list[bytes] = []
        self._offsets: list[Any] = []
        self._prefix_sizes: list[int] = []

    def add_block(self, data: Any, offsets: Any, prefix_size: int = 0) -> None:
        """Add the value `data[offsets[i] + prefix_size : offsets[i + 1]]` for each row."""
        if is_separated := len(data) >= self._min_separate_bytes * (len(offsets) - 1):
            view = memoryview(data)
            self._buffers += [view[a + prefix_size : b].tobytes() for a, b in pairwise(offsets)]
        else:
            self._buffers.append(bytes(data))
        self.byte_counts.append((len(data), len(data) * is_separated))
        self._offsets.append(offsets)
        self._prefix_sizes.append(prefix_size)

    def create_arrays(self, key: str = DATA) -> RowTable:
        """Concatenate the blocks, with no NumPy call per block."""
        counts = np.fromiter(map(len, self._offsets), np.int64) - 1
        offsets = np.concatenate(self._offsets, dtype=np.int64)
        indices = np.arange(len(counts)).repeat(counts)
        indices += np.arange(len(indices))
        starts, stops = (
            offsets[indices] + np.repeat(self._prefix_sizes, counts),
            offsets[1:][indices],
        )
        if (is_separated := np.array(self.byte_counts)[:, 1] > 0).any():
            shifts = np.minimum(starts, stops) * is_separated.repeat(counts)
            starts, stops = starts - shifts, stops - shifts
            counts = np.where(is_separated, 1, counts).repeat(np.where(is_separated, counts, 1))
        if stops.max() >> 32:
            raise DataError(f"a value has {stops.max()} bytes, and the limit is 4 GiB")
        ranges = np.empty((len(starts), 2), np.uint32)
        ranges[:, 0], ranges[:, 1] = starts, stops
        buffers = create_object_array(self._buffers).repeat(counts)
        return RowTable({key: buffers, f"{key} ranges": ranges})


@dataclass(eq=False)
class ByteRowCodec:
    """The `RowCodec` of rows that are one `bytes` object each, under the key `DATA`."""

    decode_row: Callable[[bytes], Any]

    def decode_rows(self, rows: RowTable) -> DecodedRows:
        return map_values(self.decode_row, rows.iterate_bytes())


get_byte_row_codec = lru_cache(maxsize=256)(ByteRowCodec)


def map_values(function: Callable[[Any], Any], values: Iterable[Any]) -> DecodedRows:
    """Apply `function`, which raises `ValueError` or `ArithmeticError` for a bad row's value."""
    results: list[Any] = []
    errors: dict[int, Exception] = {}
    iterator = map(function, values)
    while True:
        try:
            results.extend(iterator)  # It keeps the results before an exception.
        except ConfigurationError:
            raise
        except (ValueError, ArithmeticError) as error:
            error.__context__ = None  # Frames would keep `values` alive in a cycle.
            errors[len(results)] = error.with_traceback(None)
            results.append(None)
        else:
            return results, errors


def create_object_array(values: Sequence[Any]) -> NDArray[np.object_]:
    """Return a one-dimensional array, also if the values are sequences."""
    return np.fromiter(values, object, len(values))


def collect_byte_rows(blocks: Iterable[tuple[RowCodec, bytes, Any]]) -> OpenBlocks:
    """Concatenate blocks, each of which is a codec and the arguments of `ByteColumn.add_block`."""
    column, codecs, row_counts = ByteColumn(), [], []
    for codec, data, offsets in blocks:
        column.add_block(data, offsets)
        codecs.append(codec)
        row_counts.append(len(offsets) - 1)
    (rows := column.create_arrays())[CODEC] = create_object_array(codecs).repeat(row_counts)
    return OpenBlocks(rows, np.array(column.byte_counts))
