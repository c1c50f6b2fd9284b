"""Assembles block records from columns that are read in place and columns that are copied."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import cramjam
import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import asdict, replace

from exactstream.formats.base import BlockRecord, Extent, FileScan, IntArray
from exactstream.formats.columnar import arrays
from exactstream.formats.columnar.layout import (
    BufferColumn,
    ColumnKind,
    NarrowListColumn,
    ShardSchema,
    StoredColumn,
)
from exactstream.formats.sized_rows import check_columns

SEQUENCE_KINDS = (ColumnKind.STRING, ColumnKind.BINARY, ColumnKind.NUMBER_LIST)
MAX_IN_PLACE_ROW_COUNT = 1 << 20
"""Each reader of a block permutes its rows, even if they are nulls that take no bytes."""

_BUFFER_ALIGNMENT = 16
_MIN_COMPRESSED_BYTES = 512
# Each column of a block costs about 50 µs, whatever its size.
_COLUMN_BLOCK_BYTES, _MAX_WIDE_BLOCK_BYTES = 16 << 10, 4 << 20


class ColumnRecord(NamedTuple):
    """One column of one block."""

    stored: StoredColumn
    extents: list[Extent]
    decoded_size: int


def create_block(row_count: int, columns: Sequence[ColumnRecord]) -> BlockRecord:
    return BlockRecord(
        row_count,
        sum(column.decoded_size for column in columns),
        tuple(extent for column in columns for extent in column.extents),
        msgspec.msgpack.encode([column.stored for column in columns]),
    )


def select_columns(scan: FileScan, schema: pa.Schema) -> list[int]:
    """Return the indices of the columns that `scan` reads."""
    names = [*schema.names, *dict(scan.table_entry.partition_values)]
    check_columns(scan.columns, names, scan.path)
    indices = [i for i, name in enumerate(schema.names) if not scan.columns or name in scan.columns]
    return indices or [0]  # A scan of only partition columns still needs the row count.


class BlockBuilder:
    """The state that all blocks of one file share. Creating it sets `scan.file_context`.

    Attributes:
        small_block_bytes: A row group or record batch up to this size need not be cut.
        max_block_bytes: The largest block that is accepted to avoid a copy: only a small one, or
            with `prefer_in_place` 32 MiB, which holds the usual 1,024 rows of a page of 16 KB rows.
    """

    def __init__(
        self, scan: FileScan, schema: pa.Schema, parquet_elements: list[list[bytes]]
    ) -> None:
        self._sidecar = scan.sidecar
        self.block_bytes = scan.block_bytes
        if scan.has_wide_blocks:
            byte_count = min(_COLUMN_BLOCK_BYTES * len(schema), _MAX_WIDE_BLOCK_BYTES)
            self.block_bytes = max(scan.block_bytes, byte_count)
        self.small_block_bytes = 4 * scan.block_bytes
        self.max_block_bytes = (128 if scan.copy_mode == "minimal" else 4) * scan.block_bytes
        self.min_block_bytes = scan.block_bytes // 16
        self.schema = arrays.normalize_schema(schema)
        self.columns = [arrays.describe_column(field) for field in self.schema]
        scan.file_context = msgspec.msgpack.encode(
            ShardSchema(self.columns, self.schema.serialize().to_pybytes(), parquet_elements)
        )

    def normalize_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        """Validate a batch of some or all columns, and cast it to the normalized types."""
        columns = []
        for name, array in zip(batch.schema.names, batch.columns, strict=True):
            arrays.validate_structure(array)
            columns.append(arrays.cast_array(array, self.schema.field(name).type))
        batch.validate()
        return pa.RecordBatch.from_arrays(columns, batch.schema.names)

    def cut_batch(self, batch: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
        """Yield slices of about `block_bytes`."""
        sizes = np.arange(len(batch) + 1)
        for array, column in zip(batch.columns, self.columns, strict=True):
            if column.kind in SEQUENCE_KINDS:
                offsets = arrays.get_value_offsets(array, column)
                sizes += (offsets - offsets[0]) * np.dtype(column.value_dtype).itemsize
            else:
                sizes += np.linspace(0, array.nbytes, len(sizes), dtype=np.int64)
        block_count = max(1, round(int(sizes[-1]) / self.block_bytes))
        targets = np.arange(1, block_count + 1) * sizes[-1] // block_count
        start = 0
        for stop in np.unique(np.searchsorted(sizes, targets)).tolist():
            yield batch.slice(start, stop - start)
            start = stop

    def copy_batches(self, batches: Iterable[pa.RecordBatch]) -> Iterator[BlockRecord]:
        """Copy normalized batches of any size to the sidecar, as blocks of about `block_bytes`."""
        pending, pending_size = [], 0
        for batch in batches:
            pending.append(batch)
            pending_size += batch.nbytes + len(batch)
            if pending_size >= self.block_bytes:
                yield from self._copy_concatenation(pending)
                pending, pending_size = [], 0
        if pending:
            yield from self._copy_concatenation(pending)

    def _copy_concatenation(self, batches: list[pa.RecordBatch]) -> Iterator[BlockRecord]:
        for rows in self.cut_batch(pa.concat_batches(batches) if batches[1:] else batches[0]):
            yield create_block(len(rows), [self.copy_column([array]) for array in rows.columns])

    def copy_column(self, chunks: list[pa.Array]) -> ColumnRecord:
        array = pa.concat_arrays(chunks)  # This also drops the bytes outside a slice.
        buffers, node_lengths = arrays.get_buffers(array), arrays.list_node_lengths(array)
        if (narrow := arrays.narrow_list_values(array)) is None:
            return self._copy_buffers(buffers, node_lengths)
        stored, extents, size = self._copy_buffers([*buffers[:-1], narrow.tobytes()], node_lengths)
        size += len(buffers[-1]) - narrow.nbytes
        column = NarrowListColumn(**asdict(stored), stored_dtype=narrow.dtype.str)
        return ColumnRecord(column, extents, size)

    def copy_offsets(
        self, array: pa.Array, column_index: int, offsets: IntArray, values: Extent, **fields: int
    ) -> ColumnRecord:
        """Copy the `offsets` and nulls of a sequence column whose `values` stay in the data file.

        `fields` are further fields of `BufferColumn`.
        """
        column = self.columns[column_index]
        validity = b""
        if array.null_count:
            is_valid = array.is_valid().to_numpy(zero_copy_only=False)
            validity = np.packbits(is_valid, bitorder="little").tobytes()
        offset_bytes = b"" if column.list_size else offsets.astype(column.offset_dtype).tobytes()
        buffers = [validity, offset_bytes] + [b""] * (column.kind is ColumnKind.NUMBER_LIST)
        stored, extents, size = self._copy_buffers(buffers, [])
        size += int(offsets[-1]) * np.dtype(column.value_dtype).itemsize
        return ColumnRecord(replace(stored, extent_count=2, **fields), [*extents, values], size)

    def _copy_buffers(
        self, buffers: Sequence[bytes | memoryview], node_lengths: list[int]
    ) -> ColumnRecord:
        data = bytearray()
        spans = []
        for buffer in buffers:
            spans.append((len(data), len(data) + len(buffer)) if buffer else (0, 0))
            data += buffer
            data += bytes(-len(data) % _BUFFER_ALIGNMENT)
        size, zstd_size = len(data), 0
        if size >= _MIN_COMPRESSED_BYTES:
            data, zstd_size = bytearray(cramjam.zstd.compress(data, level=3)), size
        stored = BufferColumn(1, spans, tuple(node_lengths), zstd_size)
        return ColumnRecord(stored, [self._sidecar.append_extent(data)], size)
