"""What the index stores about a columnar shard and each of its blocks."""

import enum

import msgspec


class ColumnKind(enum.IntEnum):
    NUMBER = 0
    STRING = 1
    BINARY = 2
    NUMBER_LIST = 3
    OTHER = 4


class ColumnSchema(msgspec.Struct, array_like=True, frozen=True):
    """A top-level column. `list_size` is 0 unless its lists have a fixed size."""

    name: str
    kind: ColumnKind
    value_dtype: str = ""
    offset_dtype: str = ""
    list_size: int = 0


class ShardSchema(msgspec.Struct, array_like=True, frozen=True):
    """A shard's columns, with the Thrift schema elements of each one if the shard is Parquet."""

    columns: list[ColumnSchema]
    arrow_schema: bytes
    parquet_elements: list[list[bytes]]


class BufferColumn(msgspec.Struct, array_like=True, frozen=True, tag=0):
    """A block's column, stored as Arrow buffers.

    Attributes:
        extent_count: 1, or 2 if the last buffer has an extent of its own.
        spans: The start and stop of each buffer in the decompressed first extent.
        node_lengths: The length of each nested array, for `ColumnKind.OTHER`.
        zstd_size: The decompressed size of the first extent, or 0 if it is not compressed.
        snappy_size: The decompressed size of the second extent, or 0 if it is not compressed.
        prefix_size: The bytes between each offset and its value, such as Parquet's length prefix.
    """

    extent_count: int
    spans: list[tuple[int, int]]
    node_lengths: tuple[int, ...] = ()
    zstd_size: int = 0
    snappy_size: int = 0
    prefix_size: int = 0


class NarrowListColumn(BufferColumn, array_like=True, frozen=True, tag=2):
    """Copied lists of integers, whose last buffer has the smaller type `stored_dtype`."""

    stored_dtype: str = ""


class PageChunk(msgspec.Struct, array_like=True, frozen=True):
    """`size` bytes of Parquet pages of one leaf column, led by their dictionary page if any."""

    physical_type: int
    codec: int
    value_count: int
    size: int


class PageColumn(msgspec.Struct, array_like=True, frozen=True, tag=1):
    """A block's column, stored as Parquet pages. The concatenated extents hold the chunks."""

    extent_count: int
    chunks: list[PageChunk]


class ConstantColumn(msgspec.Struct, array_like=True, frozen=True, tag=3):
    """A partition column, which has no extent. `value` is a result of `encode_value`."""

    extent_count: int
    value: bytes


StoredColumn = BufferColumn | NarrowListColumn | PageColumn | ConstantColumn
