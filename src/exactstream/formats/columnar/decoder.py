"""Selects a block's extents by column, and opens them. pyarrow is imported only if needed."""

from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, lru_cache
from itertools import accumulate, groupby
from operator import itemgetter
from typing import TYPE_CHECKING, Any, TypedDict, cast

import msgspec
import numpy as np

from exactstream.formats.base import (
    Block,
    Buffer,
    Extent,
    FetchedBlocks,
    FileRecord,
    Payload,
    ReadOptions,
)
from exactstream.formats.columnar.layout import (
    BufferColumn,
    ColumnKind,
    NarrowListColumn,
    PageChunk,
    ShardSchema,
    StoredColumn,
)
from exactstream.formats.columnar.rows import (
    Column,
    ColumnarCodec,
    open_arrow_column,
    open_buffer_column,
)
from exactstream.formats.columnar.snappy import decompress_elements
from exactstream.formats.compressed import thread_state
from exactstream.formats.row_table import (
    CODEC,
    ByteRowCodec,
    OpenBlocks,
    get_byte_row_codec,
)
from exactstream.formats.sized_rows import check_columns
from exactstream.formats.value_encoding import create_value_decoder, encode_value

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


@lru_cache(maxsize=1024)
def _get_codec(
    shard: _ShardReader, indices: Sequence[int], lists_as_numpy: bool, *forms: Any
) -> ColumnarCodec:
    return ColumnarCodec([shard.columns[index] for index in indices], forms, lists_as_numpy)


def _decompress_buffers(column: BufferColumn, data: Payload) -> list[memoryview]:
    first = data[0]
    if column.zstd_size:
        first = thread_state.zstd_decompressor.decompress(first, column.zstd_size)
    view = memoryview(first)
    buffers = [view[start:stop] for start, stop in column.spans]
    if column.snappy_size:
        buffers.append(decompress_elements(data[1], column.snappy_size))
    elif column.extent_count == 2:
        buffers.append(data[1])
    return buffers


class ColumnarDecoder:
    """The `BlockDecoder` of Parquet and Arrow IPC files."""

    def __init__(self, options: ReadOptions) -> None:
        self._options = options

    def select_extents(self, block: Block) -> Sequence[Extent]:
        if self._options.columns is None:
            return block.extents
        bounds = [0, *accumulate(column.extent_count for column in _decode_columns(block.context))]
        indices = self._select_columns(block.file, _load_shard_reader(block.file.context))
        return [extent for i in indices for extent in block.extents[bounds[i] : bounds[i + 1]]]

    def open_blocks(self, blocks: FetchedBlocks) -> Iterator[OpenBlocks]:
        """Yield a result for each run of blocks with the same schema and columns with nulls."""
        for codec, group in groupby(self._iterate_columns(blocks), itemgetter(0)):
            yield codec.collect_blocks(map(itemgetter(1), group))

    def encode_rows(self, block: Block, payload: Payload) -> list[bytes]:
        """Return a MessagePack map of each row's selected columns, in the file's column order."""
        decoder = ColumnarDecoder(ReadOptions(self._options.columns, lists_as_numpy=True))
        rows = next(decoder.open_blocks([(block, payload)])).rows
        codec = rows[CODEC][0]
        columns = dict(zip(codec.names, codec.decode_columns(rows)[0], strict=True))
        names = sorted(
            columns, key=_load_shard_reader(block.file.context).index_by_name.__getitem__
        )
        return [encode_value({n: columns[n][i] for n in names}) for i in range(block.row_count)]

    def get_copy_codec(self, file: FileRecord) -> ByteRowCodec:
        indices = list(self._select_columns(file, _load_shard_reader(file.context)))
        return get_byte_row_codec(_compile_row_decoder(self._options, indices == sorted(indices)))

    def _iterate_columns(
        self, blocks: FetchedBlocks
    ) -> Iterator[tuple[ColumnarCodec, list[Column]]]:
        """Yield each block's codec and its selected columns."""
        lists_as_numpy, get_form = self._options.lists_as_numpy, itemgetter(0)
        for block, payload in blocks:
            shard = _load_shard_reader(block.file.context)
            indices = self._select_columns(block.file, shard)
            columns = _open_columns(shard, indices, block, payload)
            yield _get_codec(shard, indices, lists_as_numpy, *map(get_form, columns)), columns

    def _select_columns(self, file: FileRecord, shard: _ShardReader) -> range | tuple[int, ...]:
        if self._options.columns is None:
            return range(len(shard.columns))
        check_columns(self._options.columns, shard.index_by_name, file.path)
        return tuple([shard.index_by_name[name] for name in self._options.columns])


@lru_cache(maxsize=256)
def _compile_row_decoder(options: ReadOptions, is_in_file_order: bool) -> Callable[[Buffer], Any]:
    """msgspec skips the keys that a `TypedDict` lacks, and so the stored errors of their values."""
    names, arrays_as_lists = options.columns, not options.lists_as_numpy
    if names is None:
        return create_value_decoder(Any, arrays_as_lists)
    row_type = cast(Any, TypedDict)("Row", dict.fromkeys(names, Any))
    decode_row = create_value_decoder(row_type, arrays_as_lists)

    def decode_reordered_row(data: Buffer) -> dict[str, Any]:
        try:
            row = decode_row(data)
        except (ValueError, ArithmeticError):
            for name in names:  # The first invalid value in the order of `names` is the error.
                _compile_row_decoder(ReadOptions([name]), True)(data)
            raise
        return {name: row[name] for name in names}

    return decode_row if is_in_file_order else decode_reordered_row


def _open_columns(
    shard: _ShardReader, indices: Sequence[int], block: Block, payload: Payload
) -> list[Column]:
    """Open the columns at `indices` of one block, whose extents `payload` holds in that order."""
    stored_columns, row_count = _decode_columns(block.context), block.row_count
    columns: dict[int, Column] = {}
    chunks: list[PageChunk] = []
    pages: Payload = []
    position = 0
    for index in indices:
        stored, schema = stored_columns[index], shard.columns[index]
        data = payload[position : (position := position + stored.extent_count)]
        if not isinstance(stored, BufferColumn):
            chunks += stored.chunks
            pages += data
        elif schema.kind is ColumnKind.OTHER:
            from exactstream.formats.columnar.arrays import build_array

            data = list(map(bytes, data))  # pyarrow needs aligned buffers.
            nodes = iter(stored.node_lengths), iter(_decompress_buffers(stored, data))
            columns[index] = open_arrow_column(build_array(shard.fields[index].type, *nodes))
        else:
            buffers = _decompress_buffers(stored, data)
            if isinstance(stored, NarrowListColumn):
                values = np.frombuffer(buffers[-1], stored.stored_dtype)
                buffers[-1] = values.astype(schema.value_dtype).view(np.uint8).data
            columns[index] = open_buffer_column(schema, buffers, stored.prefix_size, row_count)
    if chunks:
        from exactstream.formats.columnar.arrays import get_buffers

        page_indices = tuple(index for index in indices if index not in columns)
        arrays = shard.decode_pages(page_indices, chunks, pages, row_count)
        for index, array in zip(page_indices, arrays, strict=True):
            if (schema := shard.columns[index]).kind is ColumnKind.OTHER:
                columns[index] = open_arrow_column(array)
            else:
                columns[index] = open_buffer_column(schema, get_buffers(array), 0, row_count)
    return [columns[index] for index in indices]
