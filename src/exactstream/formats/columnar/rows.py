"""Turns columns into Python rows, with one call for the rows of many blocks.

Numbers, strings, bytes and lists of numbers are read from their Arrow buffers with NumPy alone.
That saves the import of pyarrow at resume, and the copy that `Array.take` would make.
"""

from collections import defaultdict
from collections.abc import Sequence
from functools import lru_cache
from operator import itemgetter
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from exactstream.formats.base import IntArray
from exactstream.formats.columnar.layout import ColumnKind, ColumnSchema
from exactstream.formats.row_table import DecodedRows, RowTable, StoreBuffer

if TYPE_CHECKING:
    import pyarrow as pa

Buffers: TypeAlias = Sequence[memoryview]
"""An array's buffers in the order of `pyarrow.Array.buffers`. An absent buffer is empty."""

_WIDE_DTYPES = {"i": "i8", "u": "u8", "f": "f8"}
_NUMBER, _NUMBER_LIST = ColumnKind.NUMBER, ColumnKind.NUMBER_LIST  # Enum attributes are slow.


class ColumnForm(NamedTuple):
    """How a column's values follow from its content and from its fields of a row's record."""

    schema: ColumnSchema
    has_nulls: bool  # If so, the last field is 0 for a null.
    lists_as_numpy: bool


Column: TypeAlias = tuple[Any, int, Any, Any, int, int]
"""One column of one block: its content, that content's size, its stored numbers or offsets, each
row's validity or None, and what to add to an offset for a value's start and for its stop."""

OpenBlock: TypeAlias = tuple[int, int, list[Column]]
"""A block's key, row count and columns."""


def _unpack_validity(bitmap: memoryview) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little").view(np.bool_)


def _insert_nulls(values: list[Any], validity: NDArray[np.bool_]) -> list[Any]:
    return [
        value if valid else None for value, valid in zip(values, validity.tolist(), strict=True)
    ]


def open_buffer_column(
    schema: ColumnSchema,
    buffers: Buffers,
    prefix_size: int,
    row_count: int,
    key: int,
    store_buffer: StoreBuffer,
) -> Column:
    """Store the values of strings, bytes or lists. Numbers go into the records instead.

    Numbers and offsets are copied, because a view would keep the whole payload in memory.
    """
    validity = _unpack_validity(buffers[0])[:row_count] if buffers[0] else None
    if schema.kind is _NUMBER:
        numbers = buffers[1][: row_count * int(schema.value_dtype[2])].tobytes()
        return None, 0, numbers, validity, 0, 0
    content, offset = store_buffer(key, values := buffers[-1])
    if schema.kind is _NUMBER_LIST:
        item_size = int(schema.value_dtype[2])
        elements = np.frombuffer(content, schema.value_dtype, len(values) // item_size, offset)
        content, offset = (elements, _unpack_validity(buffers[-2]) if buffers[-2] else None), 0
    if schema.list_size:
        offsets: Any = np.arange(row_count + 1, dtype=np.int64) * schema.list_size
    else:
        offsets = buffers[1][: (row_count + 1) * int(schema.offset_dtype[2])].tobytes()
    return content, len(values), offsets, validity, offset + prefix_size, offset


def open_arrow_column(array: "pa.Array") -> Column:
    """Describe values of any other type by their index. pyarrow converts them."""
    return array, array.get_total_buffer_size(), None, None, 0, 0


def create_row_table(forms: tuple[ColumnForm, ...], blocks: list[OpenBlock]) -> RowTable:
    """Build the records of blocks with equal `forms`, with no NumPy call per block."""
    keys, row_counts, block_columns = zip(*blocks, strict=True)
    counts, rows = np.array(row_counts), np.arange(sum(row_counts))
    offset_indices = rows + np.arange(len(blocks)).repeat(counts)  # A block has an extra offset.
    fields, column_contents, column_sizes = [], [], []
    for form, columns in zip(forms, zip(*block_columns, strict=True), strict=True):
        contents, sizes, stored, validities, *bases = zip(*columns, strict=True)
        column_contents.append(contents)
        column_sizes.append(sizes)
        if form.schema.kind is ColumnKind.OTHER:
            fields.append(rows - (counts.cumsum() - counts).repeat(counts))
        elif form.schema.kind is _NUMBER:
            numbers = np.frombuffer(b"".join(stored), form.schema.value_dtype)
            with np.errstate(invalid="ignore"):  # A signaling NaN.
                fields.append(numbers.astype(_WIDE_DTYPES[numbers.dtype.kind]).view(np.int64))
        else:
            offsets = np.frombuffer(b"".join(stored), form.schema.offset_dtype or "i8")
            starts, stops = np.array(bases, np.int64).repeat(counts, axis=1)
            fields += [starts + offsets[offset_indices], stops + offsets[1:][offset_indices]]
        if form.has_nulls:
            fields.append(np.concatenate(validities))
    block_contents = list(zip(*column_contents, strict=True))
    byte_counts = list(map(sum, zip(*column_sizes, strict=True)))
    records = np.array(fields, np.int64).T
    return RowTable(_get_codec(forms), keys, block_contents, row_counts, byte_counts, records)


def _decode_strings(
    name: str, ranges: list[list[Any]], errors: dict[int, Exception]
) -> list[str | None]:
    values: list[str | None] = []
    for data, start, stop in zip(*ranges, strict=True):
        part = data[start:stop]
        try:
            values.append(part.decode() if type(part) is bytes else str(part, "utf-8"))
        except UnicodeDecodeError as error:
            error.reason += f" (column {name!r})"
            errors.setdefault(len(values), error.with_traceback(None))
            values.append(None)
    return values


def _convert_lists(ranges: list[list[Any]], lists_as_numpy: bool) -> list[Any]:
    values = []
    for (elements, validity), start, stop in zip(*ranges, strict=True):
        if validity is not None and not validity[start:stop].all():
            values.append(_insert_nulls(elements[start:stop].tolist(), validity[start:stop]))
        elif lists_as_numpy:  # A copy is writable, and does not keep the block in memory.
            values.append(elements[start:stop].copy())
        else:
            values.append(elements[start:stop].tolist())
    return values


def _convert_arrow_values(
    arrays: "list[pa.Array]", indices: IntArray, errors: dict[int, Exception]
) -> list[Any]:
    import pyarrow as pa

    values: list[Any] = [None] * len(arrays)
    groups = defaultdict(list)
    for offset, array in enumerate(arrays):
        groups[id(array)].append(offset)
    for offsets in groups.values():
        # `pa.array(indices)` would import pandas wherever that is installed.
        array, buffers = arrays[offsets[0]], [None, pa.py_buffer(indices[offsets])]
        try:
            taken = array.take(pa.Array.from_buffers(pa.int64(), len(offsets), buffers))
            for offset, value in zip(offsets, taken.to_pylist(), strict=True):
                values[offset] = value
        except (ValueError, ArithmeticError, NotImplementedError):  # `take` lacks a few types.
            for offset in offsets:
                try:
                    (values[offset],) = array.slice(indices.item(offset), 1).to_pylist()
                except (ValueError, ArithmeticError) as error:
                    error.__context__ = None
                    errors.setdefault(offset, error.with_traceback(None))
    return values


def _convert_values(
    form: ColumnForm, contents: list[Any], fields: IntArray, errors: dict[int, Exception]
) -> list[Any]:
    if form.schema.kind is ColumnKind.OTHER:
        return _convert_arrow_values(contents, fields[0], errors)
    # The range of a null may hold arbitrary bytes, so it is read as an empty range.
    stops = fields[1] * fields[2] if form.has_nulls else fields[1]
    ranges = [contents, fields[0].tolist(), stops.tolist()]
    if form.schema.kind is ColumnKind.STRING:
        return _decode_strings(form.schema.name, ranges, errors)
    if form.schema.kind is ColumnKind.BINARY:
        return [bytes(data[start:stop]) for data, start, stop in zip(*ranges, strict=True)]
    return _convert_lists(ranges, form.lists_as_numpy)


def _create_dicts(names: list[str], columns: list[list[Any]]) -> list[Any]:
    """A dict display is twice as fast as insertions, and five times as fast as `dict(zip())`."""
    if len(names) == 1:
        return [{names[0]: value} for value in columns[0]]
    first_name, second_name = names[:2]
    pairs = zip(columns[0], columns[1], strict=True)
    rows = [{first_name: first, second_name: second} for first, second in pairs]
    for name, values in zip(names[2:], columns[2:], strict=True):
        for row, value in zip(rows, values, strict=True):
            row[name] = value
    return rows


class ColumnarCodec:
    """Implements `RowCodec` for the blocks whose columns have the same forms."""

    def __init__(self, forms: tuple[ColumnForm, ...]) -> None:
        self._forms = forms

    def decode_rows(self, contents: Sequence[Any], records: IntArray) -> DecodedRows:
        rows, errors = self.convert_rows(contents, records)
        for index in errors:
            rows[index] = None
        return rows, errors

    def convert_rows(self, contents: Sequence[Any], records: IntArray) -> DecodedRows:
        """Like `decode_rows`, but a bad row holds an exception in place of each invalid value."""
        fields, columns = records.T, []
        row_errors: dict[int, Exception] = {}
        for index, form in enumerate(self._forms):
            errors: dict[int, Exception] = {}
            if form.schema.kind is ColumnKind.NUMBER:
                values = fields[0].view(_WIDE_DTYPES[form.schema.value_dtype[1]]).tolist()
            else:
                column_contents = list(map(itemgetter(index), contents))
                values = _convert_values(form, column_contents, fields, errors)
            for row_index, error in errors.items():
                values[row_index] = error
                row_errors.setdefault(row_index, error)
            count = 1 if form.schema.kind in (ColumnKind.NUMBER, ColumnKind.OTHER) else 2
            columns.append(_insert_nulls(values, fields[count]) if form.has_nulls else values)
            fields = fields[count + form.has_nulls :]
        return _create_dicts([form.schema.name for form in self._forms], columns), row_errors


_get_codec = lru_cache(maxsize=1024)(ColumnarCodec)
