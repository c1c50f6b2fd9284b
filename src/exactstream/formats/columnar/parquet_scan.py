"""Cuts a Parquet file into blocks: whole row groups, pages of the largest column, or a copy."""

from collections.abc import Iterator, Sequence
from itertools import accumulate, groupby, pairwise

import pyarrow as pa

from exactstream.formats.base import BlockRecord, FileScan, create_extent
from exactstream.formats.columnar import hadoop_lz4
from exactstream.formats.columnar import parquet_metadata as metadata
from exactstream.formats.columnar.builder import (
    MAX_IN_PLACE_ROW_COUNT,
    BlockBuilder,
    ColumnRecord,
    create_block,
    select_columns,
)
from exactstream.formats.columnar.layout import PageChunk, PageColumn
from exactstream.formats.columnar.parquet_chunks import (
    ChunkReader,
    iterate_batches,
    open_parquet_file,
)
from exactstream.formats.columnar.parquet_pages import PageScanner
from exactstream.formats.columnar.parquet_slices import can_slice_pages
from exactstream.formats.columnar.source import SourceFile

# The share of a row group's bytes from which its largest column is read in place while the others
# are copied. The lower one applies if the alternative is to copy all columns.
_PREFERRED_SHARE = 0.95
_MIN_SHARE = 0.5


def scan_parquet(scan: FileScan) -> Iterator[BlockRecord]:
    source = SourceFile(scan.size, scan.read_range)
    with source.report_damage("Parquet"):
        footer, footer_bytes = metadata.read_footer(source)
        if footer.schema[1:] or any(group.row_count for group in footer.row_groups):
            yield from _ParquetScanner(scan, source, footer, footer_bytes).iterate_blocks()


class _RowCursor:
    """Reads any number of rows at a time from a sequence of batches."""

    def __init__(self, batches: Iterator[pa.RecordBatch]) -> None:
        self._batches = batches
        self._batch: pa.RecordBatch | None = None

    def iterate_rows(self, row_count: int) -> Iterator[pa.RecordBatch]:
        while row_count:
            if not (batch := self._batch or next(self._batches, None)):
                raise ValueError(f"a row group lacks {row_count} of its declared rows")
            rows = batch.slice(0, min(row_count, len(batch)))
            self._batch = batch.slice(len(rows))
            row_count -= len(rows)
            yield rows


class _ParquetScanner:
    def __init__(
        self, scan: FileScan, source: SourceFile, footer: metadata.Footer, footer_bytes: bytes
    ) -> None:
        self._source = source
        self._is_copied = scan.copy_mode == "always" or metadata.has_writer_bug(source, footer)
        self._has_divided_lz4 = hadoop_lz4.has_divided_blocks(source, footer)
        self._is_copied |= self._has_divided_lz4
        self._row_groups = footer.row_groups
        self._columns = metadata.split_schema(footer)
        leaf_counts = [sum(not node.child_count for node in nodes) for nodes in self._columns]
        self._leaf_ranges = list(pairwise([0, *accumulate(leaf_counts)]))
        if any(len(group.chunks) != sum(leaf_counts) for group in footer.row_groups):
            raise ValueError(f"a row group does not have the schema's {sum(leaf_counts)} columns")
        self._file = open_parquet_file(source, buffer_size=1 << 20)
        if len(schema := self._file.schema_arrow) != len(self._columns):
            raise ValueError("its schema has elements outside the root")
        if scan.columns:
            indices = select_columns(scan, schema)
            schema = pa.schema(map(schema.field, indices))
            self._columns = [self._columns[index] for index in indices]
            self._leaf_ranges = [self._leaf_ranges[index] for index in indices]
        self._elements = [
            [footer_bytes[slice(*node.span)] for node in nodes] for nodes in self._columns
        ]
        self._builder = BlockBuilder(scan, schema, self._elements)
        self._chunk_reader = ChunkReader(self._elements, self._builder.schema)

    def iterate_blocks(self) -> Iterator[BlockRecord]:
        indices = [index for index, group in enumerate(self._row_groups) if group.row_count]
        for is_copied, adjacent_indices in groupby(indices, self._should_copy):
            if is_copied:
                yield from self._builder.copy_batches(
                    batch for index in adjacent_indices for batch in self._iterate_rows(index, 0)
                )
            else:
                for index in adjacent_indices:
                    yield from self._scan_row_group(index)

    def _should_copy(self, group_index: int) -> bool:
        size = sum(self._get_column_sizes(group_index))
        return self._is_copied or size < self._builder.min_block_bytes

    def _get_chunks(self, group_index: int) -> list[list[metadata.ChunkMetadata]]:
        chunks = [chunk.metadata for chunk in self._row_groups[group_index].chunks]
        return [chunks[start:stop] for start, stop in self._leaf_ranges]

    def _get_column_sizes(self, group_index: int) -> list[int]:
        columns = self._get_chunks(group_index)
        return [sum(chunk.uncompressed_size for chunk in chunks) for chunks in columns]

    def _scan_row_group(self, group_index: int) -> Iterator[BlockRecord]:
        sizes = self._get_column_sizes(group_index)
        size, largest_index = sum(sizes), sizes.index(max(sizes))
        leaves = self._get_chunks(group_index)[largest_index]
        share = max(sizes) / max(1, size) if len(leaves) == 1 else 0
        size_limit = self._builder.small_block_bytes
        if share and can_slice_pages(self._builder, largest_index, leaves[0].codec):
            size_limit = self._builder.block_bytes  # Slices decode faster than pyarrow does.
        prefers_pages = share >= _PREFERRED_SHARE and size > size_limit
        may_fit = size <= self._builder.max_block_bytes
        if may_fit and not prefers_pages and (block := self._create_whole_block(group_index)):
            yield block
            return
        row_count = 0
        if share >= _MIN_SHARE:
            for block in self._scan_pages(group_index, largest_index):
                row_count += block.row_count
                if row_count > self._row_groups[group_index].row_count:
                    raise ValueError(f"row group {group_index} has more rows than it declares")
                yield block
        if row_count < self._row_groups[group_index].row_count:
            yield from self._builder.copy_batches(self._iterate_rows(group_index, row_count))

    def _create_whole_block(self, group_index: int) -> BlockRecord | None:
        """Return the row group as one block, or None if it is too large once decoded."""
        row_count = self._row_groups[group_index].row_count
        if row_count > MAX_IN_PLACE_ROW_COUNT:
            return None
        columns, all_chunks, all_data = [], [], []
        for leaves in self._get_chunks(group_index):
            chunks, extents = [], []
            for leaf in leaves:
                data = self._source.read_range(leaf.offset, leaf.compressed_size)
                chunks.append(
                    PageChunk(leaf.physical_type, leaf.codec, leaf.value_count, len(data))
                )
                extents.append(create_extent(leaf.offset, data))
                all_data.append(data)
            all_chunks += chunks
            columns.append((PageColumn(len(extents), chunks), extents))
        file = self._chunk_reader.open_chunks(all_chunks, all_data, row_count)
        size = 0
        for batch in _RowCursor(iterate_batches(file)).iterate_rows(row_count):
            size += self._builder.normalize_batch(batch).nbytes + len(batch)
            if size > self._builder.max_block_bytes:
                return None
        block = create_block(row_count, [ColumnRecord(*column, 0) for column in columns])
        block.decoded_byte_count = size
        return block

    def _scan_pages(self, group_index: int, column_index: int) -> Iterator[BlockRecord]:
        """Yield blocks that read one column in place and the others from the sidecar."""
        builder = self._builder
        (chunk,) = self._get_chunks(group_index)[column_index]
        schema = pa.schema([builder.schema.field(column_index)])
        reader = ChunkReader([self._elements[column_index]], schema)
        depth = sum(node.repetition == metadata.REPEATED for node in self._columns[column_index])
        scanner = PageScanner(builder, column_index, chunk, reader, depth)
        other_names = builder.schema.remove(column_index).names
        cursor = _RowCursor(self._iterate_batches(group_index, other_names))
        pages = metadata.iterate_pages(self._source, chunk)
        for row_count, column in scanner.iterate_blocks(pages):
            columns = []
            if other_names:
                table = pa.Table.from_batches(cursor.iterate_rows(row_count))
                columns = [builder.copy_column(other.chunks) for other in table.columns]
            columns.insert(column_index, column)
            yield create_block(row_count, columns)

    def _iterate_rows(self, group_index: int, first_row: int) -> Iterator[pa.RecordBatch]:
        cursor = _RowCursor(self._iterate_batches(group_index, self._builder.schema.names))
        for _ in cursor.iterate_rows(first_row):
            pass
        return cursor.iterate_rows(self._row_groups[group_index].row_count - first_row)

    def _iterate_batches(self, group_index: int, names: Sequence[str]) -> Iterator[pa.RecordBatch]:
        row_size = (
            sum(self._get_column_sizes(group_index)) // self._row_groups[group_index].row_count
        )
        file, group = self._file, self._row_groups[group_index]
        if self._has_divided_lz4:
            leaves = (leaf for leaves in self._get_chunks(group_index) for leaf in leaves)
            results = (hadoop_lz4.read_chunk(self._source, leaf) for leaf in leaves)
            chunks, data = zip(*results, strict=True)
            file, group_index = self._chunk_reader.open_chunks(chunks, data, group.row_count), 0
        for batch in iterate_batches(file, group_index, names, row_size):
            # pyarrow also matches a name with a dot against the fields of struct columns.
            yield self._builder.normalize_batch(batch.select(names))
