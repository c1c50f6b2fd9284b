"""Cuts an Arrow IPC stream or file into blocks.

pyarrow parses the messages. It does not copy uncompressed buffers, so a buffer's address within
the bytes that were last read gives its offset in the file. Any other buffer has to be copied.
"""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from exactstream.formats.base import BlockRecord, DamagedFileError, Extent, FileScan, create_extent
from exactstream.formats.columnar import arrays
from exactstream.formats.columnar.builder import (
    SEQUENCE_KINDS,
    BlockBuilder,
    ColumnRecord,
    create_block,
    select_columns,
)
from exactstream.formats.columnar.layout import BufferColumn, ColumnKind
from exactstream.formats.columnar.source import SourceFile

_FORMAT_NAME = "Arrow IPC"
_FILE_MAGIC = b"ARROW1"
_CONTINUATION = b"\xff\xff\xff\xff"
_END_OF_STREAM = _CONTINUATION + bytes(4)


class _MessageBody:
    """The bytes of one record batch, at `offset` of the file."""

    def __init__(self, offset: int, data: bytes) -> None:
        self._offset = offset
        self._data = memoryview(data)
        self._address: int = pa.py_buffer(data).address

    def contains_array(self, array: pa.Array) -> bool:
        starts = [self.find_buffer(buffer) for buffer in array.buffers() if buffer]
        return bool(starts) and all(0 <= start < len(self._data) for start in starts)

    def find_buffer(self, buffer: pa.Buffer) -> int:
        return int(buffer.address) - self._address

    def create_extent(self, start: int, stop: int) -> Extent:
        return create_extent(self._offset + start, self._data[start:stop])


def scan_arrow(scan: FileScan) -> Iterator[BlockRecord]:
    source = SourceFile(scan.size, scan.read_range)
    with source.report_damage(_FORMAT_NAME):
        schema, batches = open_batches(source)
        if not schema.names and not any(map(len, batches)):
            return
        if scan.columns:
            indices = select_columns(scan, schema)
            schema = pa.schema(map(schema.field, indices))
            batches = (batch.select(indices) for batch in batches)
        builder = BlockBuilder(scan, schema, [])
    pending: list[pa.RecordBatch] = []  # Batches that are too small to be blocks.
    pending_size = 0
    try:
        with source.report_damage(_FORMAT_NAME):
            for batch in filter(len, map(builder.normalize_batch, batches)):
                size = batch.nbytes
                is_copied = scan.copy_mode == "always" or size < builder.min_block_bytes
                if is_copied:
                    pending.append(batch)
                    pending_size += size + len(batch)
                if not is_copied or pending_size >= builder.block_bytes:
                    ready, pending, pending_size = pending, [], 0
                    yield from builder.copy_batches(ready)
                if not is_copied:
                    yield from _scan_batch(builder, batch, _MessageBody(*source.last_read))
    except DamagedFileError:
        yield from builder.copy_batches(pending)
        raise
    yield from builder.copy_batches(pending)


def open_batches(source: SourceFile) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
    head = source.read_range(0, min(source.size, len(_FILE_MAGIC)))
    if not head.startswith((_FILE_MAGIC, _CONTINUATION)):
        raise ValueError(f"it starts with {head!r}, expected {_FILE_MAGIC!r} or {_CONTINUATION!r}")
    open_reader = pa.ipc.open_file if head == _FILE_MAGIC else pa.ipc.open_stream
    try:
        reader = open_reader(source, options=pa.ipc.IpcReadOptions(use_threads=False))
    except TypeError as error:  # pandas raises this for the dictionary of a `pandas.cut` column.
        raise pa.ArrowNotImplementedError(
            f"an imported package cannot load its extension type ({error}); write that column "
            "with a plain type"
        ) from error
    return reader.schema, (_iterate_file if head == _FILE_MAGIC else _iterate_stream)(
        reader, source
    )


def _iterate_file(file: pa.RecordBatchFileReader, source: SourceFile) -> Iterator[pa.RecordBatch]:
    """Yield the batches that the footer lists, and check that it omits none."""
    batch_stop = 0
    for batch in map(file.get_batch, range(file.num_record_batches)):
        batch_stop = max(batch_stop, source.tell())
        yield batch
    footer_size = int.from_bytes(source.read_range(source.size - 10, 4), "little") + 10
    source.seek(batch_stop or 8)
    while source.tell() < source.size - footer_size:
        prefix = source.read_range(source.tell(), 8)
        if prefix == _END_OF_STREAM or not prefix.startswith(_CONTINUATION):
            break
        if pa.ipc.read_message(source).type == "record batch":
            raise ValueError(f"it has more than its footer's {file.num_record_batches} batches")


def _iterate_stream(stream: pa.RecordBatchReader, source: SourceFile) -> Iterator[pa.RecordBatch]:
    """Yield all batches. pyarrow alone accepts a stream that is cut between two messages."""
    batch_stop = source.tell()
    for batch in stream:
        batch_stop = source.tell()
        yield batch
    marker_offset = source.tell() - len(_END_OF_STREAM)
    if marker_offset < batch_stop or source.read_range(marker_offset, 8) != _END_OF_STREAM:
        raise ValueError("it is truncated: the end-of-stream marker is missing")
    if source.tell() < source.size:
        raise ValueError(f"{source.size - source.tell()} bytes follow its end-of-stream marker")


def _scan_batch(
    builder: BlockBuilder, batch: pa.RecordBatch, body: _MessageBody
) -> Iterator[BlockRecord]:
    is_in_file = [body.contains_array(array) for array in batch.columns]
    sliced_indices = {
        index
        for index, (array, column) in enumerate(zip(batch.columns, builder.columns, strict=True))
        if is_in_file[index]
        and column.kind in SEQUENCE_KINDS
        and not (column.kind is ColumnKind.NUMBER_LIST and array.values.null_count)
        and len(array.buffers()[-1] or b"") > batch.nbytes // 32  # It costs a request per block.
    }
    sliced_size = sum(batch.column(index).nbytes for index in sliced_indices)
    needs_large_copy = sliced_size < 0.9 * batch.nbytes
    size_limit = builder.max_block_bytes if needs_large_copy else builder.small_block_bytes
    in_file_size = sum(array.nbytes for array in batch.columns if body.contains_array(array))
    if 0.9 * batch.nbytes <= in_file_size and batch.nbytes + len(batch) <= size_limit:
        columns = [
            _locate_column(array, body) if is_in_file[index] else builder.copy_column([array])
            for index, array in enumerate(batch.columns)
        ]
        yield create_block(len(batch), columns)
        return
    for rows in builder.cut_batch(batch):
        columns = [
            _locate_values(builder, index, array, body)
            if index in sliced_indices
            else builder.copy_column([array])
            for index, array in enumerate(rows.columns)
        ]
        yield create_block(len(rows), columns)


def _locate_column(array: pa.Array, body: _MessageBody) -> ColumnRecord:
    """Refer to all buffers of an unsliced array, which are adjacent in the file."""
    buffers = array.buffers()
    start = min(body.find_buffer(buffer) for buffer in buffers if buffer)
    spans = []
    for buffer in buffers:
        offset = body.find_buffer(buffer) - start if buffer else 0
        spans.append((offset, offset + len(buffer or b"")))
    size = max(stop for _, stop in spans)
    size += -size % 8  # With their padding, neighboring columns are read with one request.
    stored = BufferColumn(1, spans, tuple(arrays.list_node_lengths(array)))
    return ColumnRecord(stored, [body.create_extent(start, start + size)], size)


def _locate_values(
    builder: BlockBuilder, column_index: int, array: pa.Array, body: _MessageBody
) -> ColumnRecord:
    """Refer to the part of the value buffer that a slice of a sequence column uses."""
    column = builder.columns[column_index]
    offsets = arrays.get_value_offsets(array, column)
    byte_range = offsets[[0, -1]] * np.dtype(column.value_dtype).itemsize
    start, stop = (byte_range + body.find_buffer(array.buffers()[-1])).tolist()
    values = body.create_extent(start, stop)
    return builder.copy_offsets(array, column_index, offsets - offsets[0], values)
