"""Rows as Arrow tables, without a Python object for each value. See journal/table-transform.md."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, repeat
from operator import attrgetter
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec import Struct

from exactstream.formats.row_table import RowTable
from exactstream.order.shuffle import IntArray, compute_offsets, group_indices

_BYTES_HEADER_SIZE = b"".__sizeof__() - 1  # The data of a `bytes` object follows it.


class TableChunk:
    """Consecutive rows. `table` is None if they have failed, and need a call of their own."""

    def __init__(self, table: Any, row_count: int = 0) -> None:
        self.table = table
        self._row_count = row_count if table is None else len(table)

    def __len__(self) -> int:
        return self._row_count

    def __getitem__(self, rows: slice) -> "TableChunk":
        return TableChunk(self.table[rows])

    def __reduce__(self) -> tuple[Any, ...]:
        """A table's own pickle is slow, and has all buffers of which it is a slice."""
        if self.table is None:
            return TableChunk, (None, self._row_count)
        return _load_chunk, (_write_stream(self.table).to_pybytes(),)

    def list_rows(self) -> list[Any]:
        if self.table is None:
            return [None] * len(self)
        return list(map(TableRow, repeat(self), range(len(self))))


class TableRow(Struct, gc=False):
    """Stands for a result until its step is built."""

    chunk: TableChunk
    index: int

    @property
    def nbytes(self) -> int:
        return int(self.chunk.table.get_total_buffer_size()) // len(self.chunk)


def _write_stream(table: Any) -> Any:
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue()


def _load_chunk(data: Any) -> TableChunk:
    return TableChunk(pa.ipc.open_stream(data).read_all())


def copy_table(table: Any) -> TableChunk:
    """The copy has one array per column, since `take` would otherwise join them in every call."""
    return _load_chunk(_write_stream(table.combine_chunks()))


def convert_rows(rows: Sequence[Any], schema: Any) -> Any:
    """Return dicts as a table. Missing keys give nulls, and those outside `schema` are ignored."""
    array = pa.array(rows, pa.struct(schema))
    _check_integers(rows, array.type)
    return pa.Table.from_struct_array(array)


def _check_integers(values: Iterable[Any], data_type: Any) -> None:
    """Raise `ValueError` for a fraction in an integer column, which `pyarrow.array` truncates."""
    if pa.types.is_struct(data_type):
        dicts = [value for value in values if type(value) is dict]
        for field in data_type:
            _check_integers(map(dict.get, dicts, repeat(field.name)), field.type)
    elif pa.types.is_nested(data_type) and hasattr(data_type, "value_type"):
        lists = (value for value in values if type(value) is list)
        _check_integers(chain.from_iterable(lists), data_type.value_type)
    elif pa.types.is_integer(data_type) and float in set(map(type, values := list(values))):
        floats = (value for value in values if type(value) is float)
        if not all(map(float.is_integer, floats)):
            raise ValueError(f"a value with a fraction does not fit the type {data_type}")


def bisect_failures(
    create_chunk: Callable[[int, int], TableChunk], start: int, stop: int
) -> Iterator[TableChunk]:
    """Yield chunks for a range of rows. `create_chunk` has failed only for single rows."""
    if (chunk := create_chunk(start, stop)).table is not None or stop - start == 1:
        yield chunk
    else:
        yield from bisect_failures(create_chunk, start, middle := (start + stop) // 2)
        yield from bisect_failures(create_chunk, middle, stop)


def convert_valid_rows(rows: list[Any], schema: Any) -> tuple[TableChunk, Any]:
    """Return the rows that fit `schema`, and a mask of them."""

    def convert_range(start: int, stop: int) -> TableChunk:
        try:
            return TableChunk(convert_rows(rows[start:stop], schema))
        except (ValueError, TypeError, ArithmeticError):
            return TableChunk(None, stop - start)

    chunks = list(bisect_failures(convert_range, 0, len(rows)))
    is_valid = np.repeat([chunk.table is not None for chunk in chunks], list(map(len, chunks)))
    tables = [chunk.table for chunk in chunks if chunk.table is not None]
    return TableChunk(pa.concat_tables(tables).combine_chunks() if tables else None), is_valid


def gather_rows(rows: list[Any], schema: Any, load_row: Callable[[Any], Any]) -> TableChunk:
    """Return a step's table. Each of `rows` is a `TableRow`, or what `load_row` makes a dict."""
    try:
        chunks = list(map(attrgetter("chunk"), rows))
    except AttributeError:
        chunks = [getattr(row, "chunk", None) for row in rows]

    def take_rows(part: list[Any], chunk: TableChunk | None) -> Any:
        if chunk is None:
            return convert_rows(list(map(load_row, part)), schema)
        start = (indices := list(map(attrgetter("index"), part)))[0]
        if indices == list(range(start, start + len(indices))):
            return chunk.table.slice(start, len(indices))
        return chunk.table.take(np.array(indices))

    if chunks.count(chunks[0]) == len(chunks):
        return TableChunk(take_rows(rows, chunks[0]))
    groups = list(group_indices(np.fromiter(map(id, chunks), np.int64)))
    tables = [take_rows([rows[i] for i in group.tolist()], chunks[group[0]]) for group in groups]
    return TableChunk(pa.concat_tables(tables).take(np.concatenate(groups).argsort()))


def gather_bytes(rows: RowTable, key: str, data_type: Any) -> Any:
    """Return a column of strings or bytes, or None unless all its values are valid.

    Slicing each value in Python takes twice as long. This copies them from their addresses.
    """
    buffers, (starts, stops) = rows[key], rows.get_ranges(key).T.astype(np.int64)
    addresses: IntArray = np.frombuffer(buffers.tobytes(), np.intp)
    _, indices, inverse = np.unique(addresses, return_index=True, return_inverse=True)
    if set(map(type, distinct := buffers[indices].tolist())) != {bytes}:
        return None
    sizes = np.fromiter(map(len, distinct), np.int64)[inverse]
    offsets = compute_offsets(stops - starts)
    if ((starts > stops) | (stops > sizes)).any() or offsets[-1] >= 1 << 31:
        return None
    starts += addresses - (first_address := int(addresses.min()))
    size = int((starts + np.diff(offsets)).max())
    memory = pa.foreign_buffer(first_address + _BYTES_HEADER_SIZE, size, distinct)
    values = pa.Array.from_buffers(pa.uint8(), size, [None, memory])
    data = pa.LargeListViewArray.from_arrays(starts, np.diff(offsets), values).flatten()
    is_large = data_type in (pa.large_string(), pa.large_binary())
    offset_buffer = pa.py_buffer(offsets.astype(np.int64 if is_large else np.int32))
    # The result for one value is a slice of `memory`.
    data_buffer = pa.py_buffer(data.to_numpy() if len(data) else b"")
    array = pa.Array.from_buffers(data_type, len(starts), [None, offset_buffer, data_buffer])
    try:
        array.validate(full=True)
    except pa.ArrowInvalid:
        return None
    return array
