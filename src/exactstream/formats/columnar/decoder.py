"""Selects a block's extents by column, and opens them. pyarrow is imported only if needed."""

from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache
from itertools import accumulate
from typing import TYPE_CHECKING

import cramjam
import msgspec

from exactstream.errors import ConfigurationError
from exactstream.formats.base import Block, Extent, IntArray, Payload, ReadOptions
from exactstream.formats.columnar.layout import (
    BufferColumn,
    ColumnKind,
    ColumnSchema,
    PageChunk,
    ShardSchema,
    StoredColumn,
)
from exactstream.formats.columnar.rows import (
    Buffers,
    Column,
    create_row_table,
    open_arrow_column,
    open_buffer_column,
)
from exactstream.formats.columnar.snappy import decompress_elements
from exactstream.formats.row_table import RowTable, TableRows

if TYPE_CHECKING:
    import pyarrow as pa

    from exactstream.formats.columnar.parquet_chunks import ChunkReader

_decode_columns = msgspec.msgpack.Decoder(list[StoredColumn]).decode


class _ShardReader:
    """The parsed schema that files with the same context share."""

    def __init__(self, context: bytes) -> None:
        self._schema = msgspec.msgpack.decode(context, type=ShardSchema)
        self.columns = self._schema.columns
        self.index_by_name = {column.name: index for index, column in enumerate(self.columns)}
        self._chunk_readers: dict[tuple[int, ...], ChunkReader] = {}

    @cached_property
    def fields(self) -> "list[pa.Field]":
        import pyarrow as pa

        return list(pa.ipc.read_schema(pa.py_buffer(self._schema.arrow_schema)))

    def decode_pages(
        self, indices: tuple[int, ...], chunks: list[PageChunk], data: Payload, row_count: int
    ) -> "Iterator[pa.Array]":
        import pyarrow as pa

        from exactstream.formats.columnar.arrays import cast_array
        from exactstream.formats.columnar.parquet_chunks import ChunkReader

        fields = [self.fields[index] for index in indices]
        if indices not in self._chunk_readers:
            elements = [self._schema.parquet_elements[index] for index in indices]
            self._chunk_readers[indices] = ChunkReader(elements, pa.schema(fields))
        file = self._chunk_readers[indices].open_chunks(chunks, data, row_count)
        for field, column in zip(fields, file.read(use_threads=False).columns, strict=True):
            array = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
            yield cast_array(array, field.type)


_load_shard_reader = lru_cache(maxsize=256)(_ShardReader)


def _decompress_buffers(column: BufferColumn, data: Payload) -> list[memoryview]:
    first = data[0]
    if column.zstd_size:
        first = cramjam.zstd.decompress(first, output_len=column.zstd_size)
    view = memoryview(first)
    buffers = [view[start:stop] for start, stop in column.spans]
    if column.snappy_size:
        buffers.append(decompress_elements(data[1], column.snappy_size))
    elif column.extent_count == 2:
        buffers.append(memoryview(data[1]))
    return buffers


class ColumnarDecoder:
    """The `BlockDecoder` of Parquet and Arrow IPC files."""

    def __init__(self, options: ReadOptions) -> None:
        self._options = options

    def select_extents(self, block: Block) -> Sequence[Extent]:
        if self._options.columns is None:
            return block.extents
        bounds = [0, *accumulate(column.extent_count for column in _decode_columns(block.context))]
        indices = self._select_columns(block, _load_shard_reader(block.file.context))
        return [extent for i in indices for extent in block.extents[bounds[i] : bounds[i + 1]]]

    def open_block(self, block: Block, payload: Payload, row_order: IntArray) -> TableRows:
        return TableRows(self.open_table(block, payload), row_order)

    def open_table(self, block: Block, payload: Payload) -> RowTable:
        shard = _load_shard_reader(block.file.context)
        stored_columns = _decode_columns(block.context)
        indices = self._select_columns(block, shard)
        columns: dict[int, Column] = {}
        chunks: list[PageChunk] = []
        pages: Payload = []
        position = 0
        for index in indices:
            stored = stored_columns[index]
            data = payload[position : position + stored.extent_count]
            position += stored.extent_count
            if isinstance(stored, BufferColumn):
                columns[index] = self._open_buffers(shard, index, stored, data)
            else:
                chunks += stored.chunks
                pages += data
        if chunks:
            page_indices = tuple(index for index in indices if index not in columns)
            arrays = shard.decode_pages(page_indices, chunks, pages, block.row_count)
            for index, array in zip(page_indices, arrays, strict=True):
                columns[index] = self._open_array(shard.columns[index], array)
        return create_row_table([columns[index] for index in indices], block.row_count)

    def _select_columns(self, block: Block, shard: _ShardReader) -> Sequence[int]:
        if self._options.columns is None:
            return range(len(shard.columns))
        try:
            return [shard.index_by_name[name] for name in self._options.columns]
        except KeyError as error:
            raise ConfigurationError(
                f"columns includes {error}, but {block.path!r} has only the columns "
                f"{list(shard.index_by_name)}"
            ) from None

    def _open_buffers(
        self, shard: _ShardReader, index: int, stored: BufferColumn, data: Payload
    ) -> Column:
        buffers = _decompress_buffers(stored, data)
        if shard.columns[index].kind is not ColumnKind.OTHER:
            return self._create_column(shard.columns[index], buffers, stored.prefix_size)
        from exactstream.formats.columnar.arrays import build_array

        data_type = shard.fields[index].type
        array = build_array(data_type, iter(stored.node_lengths), iter(buffers))
        return open_arrow_column(shard.columns[index].name, array)

    def _open_array(self, schema: ColumnSchema, array: "pa.Array") -> Column:
        from exactstream.formats.columnar.arrays import get_buffers

        if schema.kind is ColumnKind.OTHER:
            return open_arrow_column(schema.name, array)
        return self._create_column(schema, get_buffers(array), 0)

    def _create_column(self, schema: ColumnSchema, buffers: Buffers, prefix_size: int) -> Column:
        return open_buffer_column(schema, buffers, prefix_size, self._options.lists_as_numpy)
