"""Selects a block's extents by column, and opens them. pyarrow is imported only if needed."""

from collections.abc import Callable, Iterator, Sequence
from functools import cache, cached_property, lru_cache, partial
from itertools import accumulate, chain, groupby
from operator import attrgetter, itemgetter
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
    ColumnSchema,
    ConstantColumn,
    NarrowListColumn,
    PageChunk,
    PageColumn,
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
from exactstream.formats.row_table import ByteRowCodec, OpenBlocks, get_byte_row_codec
from exactstream.formats.sized_rows import check_columns
from exactstream.formats.value_encoding import create_value_decoder, encode_value

if TYPE_CHECKING:
    import pyarrow as pa

    from exactstream.formats.columnar.parquet_chunks import ChunkReader

_decode_columns = msgspec.msgpack.Decoder(list[StoredColumn]).decode
_get_form = attrgetter("form")
_OTHER = ColumnKind.OTHER  # Enum attributes are slow.


class _ShardReader:
    """Opens the selected columns of all files with one context.

    Attributes:
        indices: Those of the selected columns that these files have.
    """

    def __init__(self, context: bytes, names: Sequence[str] | None, lists_as_numpy: bool) -> None:
        self._schema = schema = msgspec.msgpack.decode(context, type=ShardSchema)
        self.index_by_name = known = {column.name: i for i, column in enumerate(schema.columns)}
        self.indices = [known[name] for name in names or known if name in known]
        self._selected = {index: schema.columns[index] for index in self.indices}
        columns = list(self._selected.values())
        self._get_codec = cache(partial(ColumnarCodec, columns, lists_as_numpy))
        self._chunk_readers: dict[tuple[int, ...], ChunkReader] = {}

    def open_block(self, block: Block, payload: Payload) -> tuple[ColumnarCodec, list[Column]]:
        stored_columns, row_count = _decode_columns(block.context), block.row_count
        columns: list[Any] = []
        pages: list[tuple[int, list[PageChunk], Payload]] = []
        position = 0
        for index, schema in self._selected.items():
            stored = stored_columns[index]
            data = payload[position : (position := position + stored.extent_count)]
            if isinstance(stored, PageColumn):
                pages.append((index, stored.chunks, data))
                columns.append(None)
            elif isinstance(stored, ConstantColumn):
                offsets = np.arange(row_count + 1) * len(stored.value)
                columns.append(Column((_OTHER, False), None, stored.value * row_count, offsets))
            elif schema.kind is _OTHER:
                from exactstream.formats.columnar.arrays import build_array

                nodes = iter(stored.node_lengths), iter(_decompress_buffers(schema, stored, data))
                columns.append(open_arrow_column(build_array(self._fields[index].type, *nodes)))
            else:
                buffers = _decompress_buffers(schema, stored, data)
                columns.append(open_buffer_column(schema, buffers, stored.prefix_size, row_count))
        if pages:
            decoded = self._decode_pages(pages, row_count)
            columns = [column or next(decoded) for column in columns]
        return self._get_codec(*map(_get_form, columns)), columns

    @cached_property
    def _fields(self) -> "list[pa.Field]":
        import pyarrow as pa

        return list(pa.ipc.read_schema(pa.py_buffer(self._schema.arrow_schema)))

    def _decode_pages(
        self, pages: list[tuple[int, list[PageChunk], Payload]], row_count: int
    ) -> Iterator[Column]:
        """Each of `pages` has a column's index, its chunks and their bytes."""
        import pyarrow as pa

        from exactstream.formats.columnar.arrays import cast_array, get_buffers
        from exactstream.formats.columnar.parquet_chunks import ChunkReader

        indices, chunks, data = zip(*pages, strict=True)
        if (reader := self._chunk_readers.get(indices)) is None:
            elements = [self._schema.parquet_elements[index] for index in indices]
            reader = ChunkReader(elements, pa.schema([self._fields[index] for index in indices]))
            self._chunk_readers[indices] = reader
        file = reader.open_chunks([*chain(*chunks)], [*chain(*data)], row_count)
        for index, column in zip(indices, file.read(use_threads=False).columns, strict=True):
            array = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
            array, schema = cast_array(array, self._fields[index].type), self._selected[index]
            if schema.kind is _OTHER:
                yield open_arrow_column(array)
            else:
                yield open_buffer_column(schema, list(map(bytes, get_buffers(array))), 0, row_count)


_load_shard_reader = lru_cache(maxsize=256)(_ShardReader)


def _decompress_buffers(schema: ColumnSchema, column: BufferColumn, data: Payload) -> list[bytes]:
    if column.zstd_size:
        first = thread_state.zstd_decompressor.decompress(data[0], column.zstd_size)
    else:
        first = bytes(data[0])
    buffers = [first[start:stop] for start, stop in column.spans]
    if column.snappy_size:
        buffers.append(decompress_elements(data[1], column.snappy_size))
    elif column.extent_count == 2:
        buffers.append(bytes(data[1]))
    elif isinstance(column, NarrowListColumn):
        values = np.frombuffer(buffers[-1], column.stored_dtype)
        buffers[-1] = values.astype(schema.value_dtype).tobytes()
    return buffers


class ColumnarDecoder:
    """The `BlockDecoder` of Parquet and Arrow IPC files."""

    def __init__(self, options: ReadOptions) -> None:
        self._options = options

    def select_extents(self, block: Block) -> Sequence[Extent]:
        if self._options.columns is None:
            return block.extents
        bounds = [0, *accumulate(column.extent_count for column in _decode_columns(block.context))]
        indices = self._get_reader(block.file).indices
        extents = [extent for i in indices for extent in block.extents[bounds[i] : bounds[i + 1]]]
        return extents or list(block.extents[:1])  # Readers expect one, also for constant columns.

    def open_blocks(self, blocks: FetchedBlocks) -> Iterator[OpenBlocks]:
        """Yield a result for each run of blocks with the same schema and columns with nulls."""
        opened = (self._get_reader(block.file).open_block(block, data) for block, data in blocks)
        for codec, group in groupby(opened, itemgetter(0)):
            yield codec.collect_blocks(map(itemgetter(1), group))

    def encode_rows(self, block: Block, payload: Payload) -> list[bytes]:
        """Return a MessagePack map of each row's selected columns, in the file's column order."""
        codec, opened = (reader := self._get_reader(block.file)).open_block(block, payload)
        values, _ = codec.decode_columns(codec.collect_blocks([opened]).rows, lists_as_numpy=True)
        columns = dict(zip(codec.names, values, strict=True))
        names = sorted(columns, key=reader.index_by_name.__getitem__)
        return [encode_value({n: columns[n][i] for n in names}) for i in range(block.row_count)]

    def get_copy_codec(self, file: FileRecord) -> ByteRowCodec:
        indices = self._get_reader(file).indices
        return get_byte_row_codec(_compile_row_decoder(self._options, indices == sorted(indices)))

    def _get_reader(self, file: FileRecord) -> _ShardReader:
        options = self._options
        reader = _load_shard_reader(file.context, options.columns, options.lists_as_numpy)
        check_columns(options.columns, reader.index_by_name, file.path)
        return reader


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
