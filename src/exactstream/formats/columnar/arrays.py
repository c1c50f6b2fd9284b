"""Type normalization and buffer access for pyarrow arrays."""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from exactstream.formats.columnar.layout import ColumnKind, ColumnSchema

_TypeMapping = Callable[[pa.DataType], pa.DataType]


def _map_type(data_type: pa.DataType, map_node: _TypeMapping) -> pa.DataType:
    """Apply `map_node` at every level of `data_type`, and drop the metadata of nested fields."""

    def map_field(field: pa.Field) -> pa.Field:
        return pa.field(field.name, _map_type(field.type, map_node), field.nullable)

    data_type = map_node(data_type)
    if pa.types.is_struct(data_type):
        return pa.struct([map_field(field) for field in data_type])
    if pa.types.is_map(data_type):
        key_field, item_field = map_field(data_type.key_field), map_field(data_type.item_field)
        return pa.map_(key_field, item_field, data_type.keys_sorted)
    if hasattr(data_type, "value_field"):
        return _replace_value_field(data_type, map_field(data_type.value_field))
    return data_type


def _replace_value_field(data_type: pa.DataType, field: pa.Field) -> pa.DataType:
    """Return the list type that has the layout of `data_type`, and `field` for its values."""
    if pa.types.is_fixed_size_list(data_type):
        return pa.list_(field, data_type.list_size)
    if pa.types.is_list_view(data_type):
        return pa.list_view(field)
    if pa.types.is_large_list_view(data_type):
        return pa.large_list_view(field)
    return pa.large_list(field) if pa.types.is_large_list(data_type) else pa.list_(field)


def _normalize_node(data_type: pa.DataType) -> pa.DataType:
    if isinstance(data_type, pa.BaseExtensionType):
        return _normalize_node(data_type.storage_type)
    if pa.types.is_dictionary(data_type):
        return _normalize_node(data_type.value_type)
    if getattr(data_type, "unit", None) == "ns":
        return pa.int64()
    if pa.types.is_timestamp(data_type) and data_type.tz:
        return pa.timestamp(data_type.unit, "+00:00")
    return _replace_view_type(data_type)


def _replace_view_type(data_type: pa.DataType) -> pa.DataType:
    if pa.types.is_dictionary(data_type):
        value_type = _replace_view_type(data_type.value_type)
        return pa.dictionary(data_type.index_type, value_type, data_type.ordered)
    if pa.types.is_string_view(data_type):
        return pa.large_string()
    return pa.large_binary() if pa.types.is_binary_view(data_type) else data_type


def normalize_schema(schema: pa.Schema) -> pa.Schema:
    """Return the schema in which rows are stored in copies and converted to Python.

    pyarrow's conversion of extension types, nanoseconds and named time zones depends on what else
    is imported or installed, and a row must not. Slices of dictionary and view arrays would keep
    all of their parent's values.
    """
    if not schema.names or len(set(schema.names)) < len(schema):
        raise ValueError(f"expected one or more distinct column names, found {schema.names}")
    return pa.schema([(field.name, _map_type(field.type, _normalize_node)) for field in schema])


def cast_array(array: pa.Array, data_type: pa.DataType) -> pa.Array:
    """Cast without UTF-8 validation, and without importing pyarrow.compute for an equal type."""
    if array.type == data_type:
        return array
    if isinstance(array.type, pa.BaseExtensionType):
        return cast_array(array.storage, data_type)
    if _needs_cast_per_node(array.type):
        return _cast_children(array, data_type)
    # pyarrow cannot decode a dictionary of views, which is how Polars stores Categorical and Enum.
    if (type_without_views := _map_type(array.type, _replace_view_type)) != array.type:
        array = array.cast(type_without_views, safe=False)
    return array.cast(data_type, safe=False)


def _needs_cast_per_node(data_type: pa.DataType) -> bool:
    """Return whether `data_type` holds nulls, a list view, or a dictionary of nested values."""
    if pa.types.is_null(data_type):
        return True
    if isinstance(data_type, pa.BaseExtensionType):
        return _needs_cast_per_node(data_type.storage_type)
    if pa.types.is_dictionary(data_type):
        return bool(_normalize_node(data_type).num_fields)
    if pa.types.is_list_view(data_type) or pa.types.is_large_list_view(data_type):
        return True
    return any(_needs_cast_per_node(data_type.field(i).type) for i in range(data_type.num_fields))


def _cast_children(array: pa.Array, data_type: pa.DataType) -> pa.Array:
    if pa.types.is_dictionary(array.type):
        return cast_array(array.dictionary, data_type).take(array.indices)
    if pa.types.is_struct(data_type):
        children = [cast_array(array.field(i), field.type) for i, field in enumerate(data_type)]
        return pa.StructArray.from_arrays(children, fields=list(data_type), mask=array.is_null())
    return _replace_children(array, data_type, [cast_array(array.values, data_type.field(0).type)])


def _get_unconstrained_type(data_type: pa.DataType) -> pa.DataType:
    if pa.types.is_decimal(data_type) or pa.types.is_temporal(data_type):
        return pa.binary(data_type.byte_width)
    if pa.types.is_string(data_type):
        return pa.binary()
    if pa.types.is_large_string(data_type):
        return pa.large_binary()
    return pa.binary_view() if pa.types.is_string_view(data_type) else data_type


def validate_structure(array: pa.Array) -> None:
    """Check offsets, indices and buffer sizes. An invalid value is a bad row, and passes.

    Each node is checked alone, since `view` gives a nested array of nulls the wrong length.
    """
    array.validate()
    data_type = array.type
    if isinstance(data_type, pa.BaseExtensionType):
        validate_structure(array.storage)
    elif pa.types.is_dictionary(data_type):
        validate_structure(array.dictionary)
        validate_structure(array.indices)
        pa.DictionaryArray.from_arrays(array.indices, pa.nulls(len(array.dictionary)))  # Bounds.
    elif pa.types.is_struct(data_type):
        _validate_node(array, pa.struct([]), [])
        for index in range(data_type.num_fields):
            validate_structure(array.field(index))
    elif pa.types.is_map(data_type) or hasattr(data_type, "value_field"):
        node_type = _replace_value_field(data_type, pa.field("item", pa.null()))
        _validate_node(array, node_type, [pa.nulls(len(array.values))])
        validate_structure(array.values)
    elif data_type.num_fields:
        array.validate(full=True)
    else:
        array.view(_get_unconstrained_type(data_type)).validate(full=True)


def _validate_node(array: pa.Array, data_type: pa.DataType, children: list[pa.Array]) -> None:
    _replace_children(array, data_type, children).validate(full=True)


def _replace_children(
    array: pa.Array, data_type: pa.DataType, children: list[pa.Array]
) -> pa.Array:
    buffers = array.buffers()[: data_type.num_buffers]
    return pa.Array.from_buffers(
        data_type, len(array), buffers, array.null_count, array.offset, children
    )


def _get_number_dtype(data_type: pa.DataType) -> str:
    if pa.types.is_floating(data_type):
        return f"<f{data_type.byte_width}"
    if pa.types.is_signed_integer(data_type):
        return f"<i{data_type.byte_width}"
    return f"<u{data_type.byte_width}" if pa.types.is_unsigned_integer(data_type) else ""


def describe_column(field: pa.Field) -> ColumnSchema:
    """Return how a column of a normalized schema is converted to Python."""
    name, data_type = field.name, field.type
    if value_dtype := _get_number_dtype(data_type):
        return ColumnSchema(name, ColumnKind.NUMBER, value_dtype)
    for is_type, kind, offset_dtype in (
        (pa.types.is_string, ColumnKind.STRING, "<i4"),
        (pa.types.is_large_string, ColumnKind.STRING, "<i8"),
        (pa.types.is_binary, ColumnKind.BINARY, "<i4"),
        (pa.types.is_large_binary, ColumnKind.BINARY, "<i8"),
        (pa.types.is_list, ColumnKind.NUMBER_LIST, "<i4"),
        (pa.types.is_large_list, ColumnKind.NUMBER_LIST, "<i8"),
        (pa.types.is_fixed_size_list, ColumnKind.NUMBER_LIST, ""),
    ):
        if is_type(data_type):
            value_dtype = _get_number_dtype(getattr(data_type, "value_type", pa.uint8()))
            list_size = getattr(data_type, "list_size", 0)
            if value_dtype and (offset_dtype or list_size):
                return ColumnSchema(name, kind, value_dtype, offset_dtype, list_size)
    return ColumnSchema(name, ColumnKind.OTHER)


def get_buffers(array: pa.Array) -> list[memoryview]:
    """Return the buffers of `array` and its children as bytes. An absent buffer is empty."""
    buffers = array.buffers()
    # The Parquet reader allocates validity bitmaps even without nulls, which would slow conversion.
    if not array.null_count:
        buffers[0] = None
    if (
        _get_number_dtype(getattr(array.type, "value_type", pa.null()))
        and not array.values.null_count
    ):
        buffers[-2] = None
    return [memoryview(buffer or b"").cast("B") for buffer in buffers]


def narrow_list_values(array: pa.Array) -> NDArray[Any] | None:
    """Return the values of an unsliced array of integer lists in a smaller type, if they fit one.

    Token IDs in 16 bits take a fifth less space after zstd, and decompress twice as fast.
    """
    column = describe_column(pa.field("", array.type))
    if column.kind is not ColumnKind.NUMBER_LIST or "f" in column.value_dtype:
        return None
    values = np.frombuffer(array.buffers()[-1] or b"", column.value_dtype, len(array.values))
    if not len(values) or values.min() < 0:
        return None
    dtype = np.min_scalar_type(values.max())
    return values.astype(dtype) if dtype.itemsize < values.itemsize else None


def get_value_offsets(array: pa.Array, column: ColumnSchema) -> NDArray[np.int64]:
    """Return the `len(array) + 1` offsets of a string, binary or number list array."""
    start, stop = array.offset, array.offset + len(array) + 1
    if column.list_size:
        return np.arange(start, stop, dtype=np.int64) * column.list_size
    return np.frombuffer(array.buffers()[1], column.offset_dtype, stop)[start:].astype(np.int64)


def list_node_lengths(array: pa.Array) -> list[int]:
    """Return the lengths of an unsliced `array` and its descendants, in depth-first order."""
    if pa.types.is_struct(array.type) or pa.types.is_union(array.type):
        children = [array.field(index) for index in range(array.type.num_fields)]
    elif pa.types.is_run_end_encoded(array.type):
        children = [array.run_ends, array.values]
    else:
        children = [array.values] if array.type.num_fields else []
    return [len(array), *(length for child in children for length in list_node_lengths(child))]


def build_array(
    data_type: pa.DataType, node_lengths: Iterator[int], buffers: Iterator[bytes]
) -> pa.Array:
    """Rebuild an array from its `list_node_lengths` and `get_buffers`, without copying."""
    length = next(node_lengths)
    own: list[Any] = [pa.py_buffer(next(buffers)) for _ in range(data_type.num_buffers)]
    own[0] = own[0] or None
    children = [
        build_array(data_type.field(index).type, node_lengths, buffers)
        for index in range(data_type.num_fields)
    ]
    return pa.Array.from_buffers(data_type, length, own, children=children)
