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
from exactstream.formats.row_table import DecodedRows, RowTable

if TYPE_CHECKING:
    import pyarrow as pa

Buffers: TypeAlias = Sequence[memoryview]
"""An array's buffers in the order of `pyarrow.Array.buffers`. An absent buffer is empty."""

_WIDE_DTYPES = {"i": "i8", "u": "u8", "f": "f8"}


class ColumnForm(NamedTuple):
    """How a column's values follow from its content and from its fields of a row's record."""

    name: str
    kind: ColumnKind
    has_nulls: bool = False  # If so, the last field is 0 for a null.
    number_dtype: str = ""
    lists_as_numpy: bool = False


class Column(NamedTuple):
    form: ColumnForm
    content: Any
    fields: list[NDArray[Any]]  # Each has at least one integer per row.
    byte_count: int = 0


def _unpack_validity(bitmap: memoryview) -> NDArray[np.bool_] | None:
    if not bitmap:
        return None
    return np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little").view(np.bool_)


def _insert_nulls(values: list[Any], validity: NDArray[np.bool_]) -> list[Any]:
    return [
        value if valid else None for value, valid in zip(values, validity.tolist(), strict=True)
    ]


def _view_numbers(buffer: memoryview, dtype: str) -> NDArray[Any]:
    return np.frombuffer(buffer, dtype, len(buffer) // int(dtype[2:]))


def open_buffer_column(
    schema: ColumnSchema, buffers: Buffers, prefix_size: int, lists_as_numpy: bool
) -> Column:
    """Describe numbers by their bits, and strings, bytes or lists by a range of the last buffer."""
    validity = _unpack_validity(buffers[0])
    null_fields = [] if validity is None else [validity]
    if schema.kind is ColumnKind.NUMBER:
        numbers = _view_numbers(buffers[1], schema.value_dtype)
        dtype = _WIDE_DTYPES[numbers.dtype.kind]
        form = ColumnForm(schema.name, schema.kind, bool(null_fields), dtype)
        with np.errstate(invalid="ignore"):  # A signaling NaN.
            return Column(form, None, [numbers.astype(dtype).view(np.int64), *null_fields])
    content: Any = buffers[-1]
    if schema.kind is ColumnKind.NUMBER_LIST:
        content = (_view_numbers(content, schema.value_dtype), _unpack_validity(buffers[-2]))
    if schema.list_size:
        offsets = np.arange(0, len(content[0]) + 1, schema.list_size)
    else:
        offsets = _view_numbers(buffers[1], schema.offset_dtype)
    form = ColumnForm(schema.name, schema.kind, bool(null_fields), "", lists_as_numpy)
    fields = [offsets + prefix_size if prefix_size else offsets, offsets[1:], *null_fields]
    return Column(form, content, fields, len(buffers[-1]))


def open_arrow_column(name: str, array: "pa.Array") -> Column:
    """Describe values of any other type by their index. pyarrow converts them."""
    byte_count = array.get_total_buffer_size()
    return Column(ColumnForm(name, ColumnKind.OTHER), array, [np.arange(len(array))], byte_count)


def create_row_table(columns: Sequence[Column], row_count: int) -> RowTable:
    forms, contents, column_fields, byte_counts = zip(*columns, strict=True)
    fields = [field[:row_count] for fields in column_fields for field in fields]
    return RowTable(_get_codec(forms), contents, np.array(fields, np.int64).T, sum(byte_counts))


def _decode_strings(
    name: str, ranges: list[list[Any]], errors: dict[int, Exception]
) -> list[str | None]:
    try:
        return [str(data[start:stop], "utf-8") for data, start, stop in zip(*ranges, strict=True)]
    except UnicodeDecodeError:
        values: list[str | None] = []
    for data, start, stop in zip(*ranges, strict=True):
        try:
            values.append(str(data[start:stop], "utf-8"))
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
    if form.kind is ColumnKind.OTHER:
        return _convert_arrow_values(contents, fields[0], errors)
    # The range of a null may hold arbitrary bytes, so it is read as an empty range.
    stops = fields[1] * fields[2] if form.has_nulls else fields[1]
    ranges = [contents, fields[0].tolist(), stops.tolist()]
    if form.kind is ColumnKind.STRING:
        return _decode_strings(form.name, ranges, errors)
    if form.kind is ColumnKind.BINARY:
        return [data[start:stop].tobytes() for data, start, stop in zip(*ranges, strict=True)]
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


class _ColumnarCodec:
    """Implements `RowCodec` for the blocks whose columns have the same forms."""

    def __init__(self, forms: tuple[ColumnForm, ...]) -> None:
        self._forms = forms

    def decode_rows(self, contents: Sequence[Any], records: IntArray) -> DecodedRows:
        fields, columns = records.T, []
        errors: dict[int, Exception] = {}
        for index, form in enumerate(self._forms):
            if form.kind is ColumnKind.NUMBER:
                values = fields[0].view(form.number_dtype).tolist()
            else:
                column_contents = list(map(itemgetter(index), contents))
                values = _convert_values(form, column_contents, fields, errors)
            count = 1 if form.kind in (ColumnKind.NUMBER, ColumnKind.OTHER) else 2
            columns.append(_insert_nulls(values, fields[count]) if form.has_nulls else values)
            fields = fields[count + form.has_nulls :]
        rows = _create_dicts([form.name for form in self._forms], columns)
        for index in errors:
            rows[index] = None
        return rows, errors


_get_codec = lru_cache(maxsize=1024)(_ColumnarCodec)
