"""Turns columns into Python rows, with one call for the rows of many blocks.

Numbers, strings, bytes and lists of numbers are read from their Arrow buffers with NumPy alone,
which saves the import of pyarrow at resume.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import partial
from itertools import accumulate, pairwise
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from exactstream.formats.columnar.layout import ColumnKind, ColumnSchema
from exactstream.formats.row_table import (
    CODEC,
    DecodedRows,
    OpenBlocks,
    RowTable,
    concatenate_values,
    map_values,
)
from exactstream.formats.value_encoding import create_value_decoder, encode_value

if TYPE_CHECKING:
    import pyarrow as pa

Buffers: TypeAlias = Sequence[memoryview]
"""An array's buffers in the order of `pyarrow.Array.buffers`. An absent buffer is empty."""

Column: TypeAlias = tuple[tuple[ColumnKind, bool], Any, Any]
"""One column of one block: its form, its values, and each row's validity or None.

The form is its kind and whether it has nulls. The values are the bytes of numbers, or else
`ByteValues`. Those of `ColumnKind.OTHER` come from `encode_value`."""

# Enum attributes are slow.
_NUMBER, _STRING, _NUMBER_LIST = ColumnKind.NUMBER, ColumnKind.STRING, ColumnKind.NUMBER_LIST
_OFFSET_FORMATS: dict[str, Any] = {"<i4": "i", "<i8": "q"}


def _unpack_validity(bitmap: memoryview) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little").view(np.bool_)


def _insert_nulls(values: list[Any], validity: NDArray[np.bool_]) -> list[Any]:
    pairs = zip(values, validity.tolist(), strict=False)
    return [value if is_valid else None for value, is_valid in pairs]


def open_buffer_column(
    schema: ColumnSchema, buffers: Buffers, prefix_size: int, row_count: int
) -> Column:
    validity = _unpack_validity(buffers[0])[:row_count] if buffers[0] else None
    form = schema.kind, validity is not None
    if schema.kind is _NUMBER:
        return form, buffers[1][: row_count * int(schema.value_dtype[2])].tobytes(), validity
    if schema.list_size:
        offsets: Any = range(0, (row_count + 1) * schema.list_size, schema.list_size)
    else:
        offsets = buffers[1][: (row_count + 1) * int(schema.offset_dtype[2])]
        offsets = offsets.cast(_OFFSET_FORMATS[schema.offset_dtype])
    if schema.kind is not _NUMBER_LIST:
        return form, (bytes(buffers[-1]), offsets, prefix_size), validity
    if not buffers[-2]:
        offsets = np.array(offsets, np.int64) * int(schema.value_dtype[2])
        return form, (bytes(buffers[-1]), offsets, 0), validity
    elements = np.frombuffer(buffers[-1], schema.value_dtype, offsets[-1])
    is_valid = _unpack_validity(buffers[-2])
    parts = [(elements[start:stop], is_valid[start:stop]) for start, stop in pairwise(offsets)]
    values = [v.copy() if mask.all() else _insert_nulls(v.tolist(), mask) for v, mask in parts]
    return _encode_column(values if validity is None else _insert_nulls(values, validity))


def open_arrow_column(array: "pa.Array") -> Column:
    """Encode each value of any other type, or the error with which pyarrow refuses it."""
    with suppress(ValueError, ArithmeticError):
        return _encode_column(array.to_pylist())
    values, errors = map_values(lambda i: array.slice(i, 1).to_pylist()[0], range(len(array)))
    return _encode_column(errors.get(index, value) for index, value in enumerate(values))


def _encode_column(values: Iterable[Any]) -> Column:
    parts = list(map(encode_value, values))
    return (ColumnKind.OTHER, False), (b"".join(parts), [0, *accumulate(map(len, parts))], 0), None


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
    """The `RowCodec` of the blocks whose columns have the same schemas and forms."""

    def __init__(
        self,
        schemas: Sequence[ColumnSchema],
        forms: Sequence[tuple[ColumnKind, bool]],
        lists_as_numpy: bool,
    ) -> None:
        self.names = [schema.name for schema in schemas]
        self._lists_as_numpy = lists_as_numpy
        self._decode_value = create_value_decoder(arrays_as_lists=not lists_as_numpy)
        # Codecs share the arrays of a `RowTable` whose keys are equal.
        types = [schema.value_dtype if schema.kind is _NUMBER else "bytes" for schema in schemas]
        keys = [f"{name} {types[:index].count(name)}" for index, name in enumerate(types)]
        self._columns = list(zip(keys, schemas, forms, strict=True))

    def collect_blocks(self, blocks: Iterable[Sequence[Column]]) -> OpenBlocks:
        rows, columns = RowTable(), list(zip(*blocks, strict=True))
        byte_counts = np.zeros(len(columns[0]), np.int64)
        for (key, schema, (kind, has_nulls)), parts in zip(self._columns, columns, strict=True):
            _, values, validities = zip(*parts, strict=True)
            if kind is _NUMBER:
                rows[key] = np.frombuffer(b"".join(values), schema.value_dtype)
            else:
                rows.update((opened := concatenate_values(values, key)).rows)
                byte_counts += opened.byte_counts
            if has_nulls:
                rows[f"{key} validity"] = np.concatenate(validities)
        rows[CODEC] = np.array([self]).repeat(len(rows[key]))
        return OpenBlocks(rows, byte_counts)

    def decode_rows(self, rows: RowTable) -> DecodedRows:
        columns, errors = self.decode_columns(rows)
        results = _create_dicts(self.names, columns)
        for index in errors:
            results[index] = None
        return results, errors

    def decode_columns(self, rows: RowTable) -> tuple[list[list[Any]], dict[int, Exception]]:
        """Return the columns, with exceptions for invalid values, and each row's first error."""
        columns, row_errors = [], dict[int, Exception]()
        for key, schema, (kind, has_nulls) in self._columns:
            values, errors = self._decode_column(rows, key, kind, schema.value_dtype)
            for index, error in errors.items():
                if kind is _STRING and isinstance(error, UnicodeDecodeError):
                    error.reason += f" (column {schema.name!r})"
                values[index] = error
            if has_nulls:  # The range of a null may hold arbitrary bytes.
                values = _insert_nulls(values, rows[f"{key} validity"])
            row_errors = {i: error for i, error in errors.items() if values[i]} | row_errors
            columns.append(values)
        return columns, row_errors

    def _decode_column(self, rows: RowTable, key: str, kind: ColumnKind, dtype: str) -> DecodedRows:
        if kind is _NUMBER:
            return rows[key].tolist(), {}
        values: Iterable[Any] = rows.iterate_bytes(key)
        if kind in (_STRING, ColumnKind.OTHER):
            return map_values(bytes.decode if kind is _STRING else self._decode_value, values)
        if kind is _NUMBER_LIST:
            arrays = map(partial(np.frombuffer, dtype=np.dtype(dtype)), values)
            values = [array.copy() if self._lists_as_numpy else array.tolist() for array in arrays]
        return list(values), {}
