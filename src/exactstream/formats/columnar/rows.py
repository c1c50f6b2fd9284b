"""Turns columns into Python rows, with one call for the rows of many blocks.

Numbers, strings, bytes and lists of numbers are read from their Arrow buffers with NumPy alone,
which saves the import of pyarrow at resume.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import accumulate, pairwise, repeat
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from msgspec import Struct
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

Buffers: TypeAlias = Sequence[bytes]
"""An array's buffers in the order of `pyarrow.Array.buffers`. An absent buffer is empty."""

# Enum attributes are slow.
_NUMBER, _STRING, _NUMBER_LIST = ColumnKind.NUMBER, ColumnKind.STRING, ColumnKind.NUMBER_LIST
_VALUE_DECODERS = (create_value_decoder(arrays_as_lists=True), create_value_decoder())


class Column(Struct, gc=False):
    """One column of one block. The values of `ColumnKind.OTHER` come from `encode_value`.

    Attributes:
        form: Its kind, and whether it has nulls.
        data, offsets, prefix_size: The `ByteValues`. Numbers have no offsets.
    """

    form: tuple[ColumnKind, bool]
    validity: Any
    data: bytes
    offsets: Any = None
    prefix_size: int = 0


def _unpack_validity(bitmap: bytes) -> NDArray[np.bool_]:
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
        return Column(form, validity, buffers[1][: row_count * int(schema.value_dtype[2])])
    if schema.list_size:
        offsets = np.arange(row_count + 1) * schema.list_size
    else:
        offsets = np.frombuffer(buffers[1], schema.offset_dtype, row_count + 1)
    if schema.kind is not _NUMBER_LIST:
        return Column(form, validity, buffers[-1], offsets, prefix_size)
    if not buffers[-2]:
        byte_offsets = offsets.astype(np.int64) * int(schema.value_dtype[2])
        return Column(form, validity, buffers[-1], byte_offsets)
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
    offsets = [0, *accumulate(map(len, parts))]
    return Column((ColumnKind.OTHER, False), None, b"".join(parts), offsets)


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
        self, schemas: Sequence[ColumnSchema], lists_as_numpy: bool, *forms: tuple[ColumnKind, bool]
    ) -> None:
        self.names = [schema.name for schema in schemas]
        self._lists_as_numpy = lists_as_numpy
        # Codecs share the arrays of a `RowTable` whose keys are equal.
        types = [schema.value_dtype if schema.kind is _NUMBER else "bytes" for schema in schemas]
        keys = [f"{name} {types[:index].count(name)}" for index, name in enumerate(types)]
        self._columns = list(zip(keys, schemas, forms, strict=True))

    def collect_blocks(self, blocks: Iterable[Sequence[Column]]) -> OpenBlocks:
        rows, columns = RowTable(), list(zip(*blocks, strict=True))
        byte_counts = np.zeros(len(columns[0]), np.int64)
        for (key, schema, (kind, has_nulls)), parts in zip(self._columns, columns, strict=True):
            if kind is _NUMBER:
                data = b"".join([part.data for part in parts])
                rows[key] = np.frombuffer(data, schema.value_dtype)
            else:
                values = [(part.data, part.offsets, part.prefix_size) for part in parts]
                rows.update((opened := concatenate_values(values, key)).rows)
                byte_counts += opened.byte_counts
            if has_nulls:
                rows[f"{key} validity"] = np.concatenate([part.validity for part in parts])
        rows[CODEC] = np.array([self]).repeat(len(rows[key]))
        return OpenBlocks(rows, byte_counts)

    def decode_rows(self, rows: RowTable) -> DecodedRows:
        columns, errors = self.decode_columns(rows, self._lists_as_numpy)
        results = _create_dicts(self.names, columns)
        for index in errors:
            results[index] = None
        return results, errors

    def decode_columns(
        self, rows: RowTable, lists_as_numpy: bool
    ) -> tuple[list[list[Any]], dict[int, Exception]]:
        """Return the columns, with exceptions for invalid values, and each row's first error."""
        columns, row_errors = [], dict[int, Exception]()
        for key, schema, (kind, has_nulls) in self._columns:
            values, errors = _decode_column(rows, key, kind, schema.value_dtype, lists_as_numpy)
            for index, error in errors.items():
                if kind is _STRING and isinstance(error, UnicodeDecodeError):
                    error.reason += f" (column {schema.name!r})"
                values[index] = error
            if has_nulls:  # The range of a null may hold arbitrary bytes.
                values = _insert_nulls(values, rows[f"{key} validity"])
            row_errors = {i: error for i, error in errors.items() if values[i]} | row_errors
            columns.append(values)
        return columns, row_errors


def _decode_column(
    rows: RowTable, key: str, kind: ColumnKind, dtype: str, lists_as_numpy: bool
) -> DecodedRows:
    if kind is _NUMBER:
        return rows[key].tolist(), {}
    values: Iterable[Any] = rows.iterate_bytes(key)
    if kind is _STRING:
        return map_values(bytes.decode, values)
    if kind is ColumnKind.OTHER:
        return map_values(_VALUE_DECODERS[lists_as_numpy], values)
    if kind is _NUMBER_LIST:
        arrays = map(np.frombuffer, values, repeat(np.dtype(dtype)))
        values = [array.copy() if lists_as_numpy else array.tolist() for array in arrays]
    return list(values), {}
