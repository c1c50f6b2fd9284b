"""Tables of numbers in temporary files, so that memory does not grow with the row count."""

import os
import tempfile
from bisect import bisect_right
from collections.abc import Iterable, Mapping
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import DTypeLike, NDArray

Column: TypeAlias = NDArray[Any]


class _ColumnEncoding(NamedTuple):
    """A value is `base` plus the stored one. A constant column has no `dtype`, and stores none."""

    byte_offset: int
    dtype: str | None
    base: int


class _Part(NamedTuple):
    path: str
    row_count: int
    encodings: dict[str, _ColumnEncoding]


class StoredTable:
    """The concatenation of immutable files. It is cheap to pickle, and keeps no file open."""

    def __init__(self, parts: Iterable[_Part]) -> None:
        self._parts = [part for part in parts if part.row_count]
        self._offsets = [0, *accumulate(part.row_count for part in self._parts)]

    def __len__(self) -> int:
        return self._offsets[-1]

    @classmethod
    def concatenate(cls, tables: Iterable["StoredTable"]) -> "StoredTable":
        return cls(part for table in tables for part in table._parts)

    @classmethod
    def write_columns(cls, directory: str, columns: Mapping[str, Column]) -> "StoredTable":
        """Store `columns`, which must have equal lengths, in a new file of `directory`."""
        if not (row_count := len(next(iter(columns.values())))):
            return cls([])
        descriptor, path = tempfile.mkstemp(dir=directory)
        encodings = {}
        with os.fdopen(descriptor, "wb") as file:
            for name, column in columns.items():
                stored, base = _encode_column(column)
                dtype = stored.dtype.str if len(stored) else None
                encodings[name] = _ColumnEncoding(file.tell(), dtype, base)
                file.write(np.ascontiguousarray(stored).data)
        return cls([_Part(path, row_count, encodings)])

    def count_rows_with_column(self, name: str) -> int:
        return sum(part.row_count for part in self._parts if name in part.encodings)

    def read_column(
        self, name: str, start: int = 0, stop: int | None = None, dtype: DTypeLike = np.int64
    ) -> Column:
        """Return the rows from `start` up to `stop`. An absent column consists of zeros."""
        stop = len(self) if stop is None else min(stop, len(self))
        column = np.zeros(max(0, stop - start), dtype)
        row_index, part_index = start, bisect_right(self._offsets, start) - 1
        while row_index < stop:
            part, first_row = self._parts[part_index], self._offsets[part_index]
            values = column[row_index - start : first_row + part.row_count - start]
            if encoding := part.encodings.get(name):
                _decode_column(part.path, encoding, row_index - first_row, values)
            row_index, part_index = row_index + len(values), part_index + 1
        return column


def _encode_column(column: Column) -> tuple[Column, int]:
    """Return the values to store, in the smallest type, and their base."""
    if column.dtype.kind == "f":
        return column, 0
    minimum, maximum = int(column.min()), int(column.max())
    if minimum == maximum:
        return column[:0], minimum
    if maximum - minimum >= 2**32:
        return column, 0
    return (column - minimum).astype(np.min_scalar_type(maximum - minimum)), minimum


def _decode_column(path: str, encoding: _ColumnEncoding, start: int, output: Column) -> None:
    if encoding.dtype:
        dtype = np.dtype(encoding.dtype)
        with Path(path).open("rb") as file:
            file.seek(encoding.byte_offset + start * dtype.itemsize)
            output[:] = np.frombuffer(file.read(len(output) * dtype.itemsize), dtype, len(output))
    if encoding.base:
        output += output.dtype.type(encoding.base)
