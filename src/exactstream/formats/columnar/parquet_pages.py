"""Cuts the largest column chunk of a row group into blocks at its page boundaries."""

from collections.abc import Iterator
from dataclasses import dataclass, field

import pyarrow as pa

from exactstream.formats.base import create_extent
from exactstream.formats.columnar import parquet_metadata as metadata
from exactstream.formats.columnar.builder import MAX_IN_PLACE_ROW_COUNT, BlockBuilder, ColumnRecord
from exactstream.formats.columnar.layout import PageChunk, PageColumn
from exactstream.formats.columnar.parquet_chunks import ChunkReader, iterate_batches
from exactstream.formats.columnar.parquet_metadata import ParquetPage
from exactstream.formats.columnar.parquet_slices import can_slice_pages, slice_page
from exactstream.formats.columnar.thrift import ThriftReader

_CODEC_NAMES = {1: "snappy", 2: "gzip", 4: "brotli", 6: "zstd", 7: "lz4_raw"}
_MAX_DICTIONARY_FRACTION = 0.05  # Of the bytes of a block, each of which reads it again.
_MAX_SLICED_PAGE_BYTES = 256 << 20  # DuckDB writes pages of 100 MiB.


@dataclass
class _PageRun:
    """Consecutive data pages that hold whole rows."""

    pages: list[ParquetPage] = field(default_factory=list)
    row_count: int = 0
    decoded_size: int = 0


@dataclass
class PageScanner:
    """Scans the chunk of a column with one leaf, which is nested in `list_depth` lists."""

    builder: BlockBuilder
    column_index: int
    chunk: metadata.ChunkMetadata
    chunk_reader: ChunkReader
    list_depth: int
    _dictionary: ParquetPage | None = None

    def iterate_blocks(self, pages: Iterator[ParquetPage]) -> Iterator[tuple[int, ColumnRecord]]:
        """Yield each block's row count and column. Stop early if the next would be too large."""
        block = _PageRun()
        for row_pages in self._group_pages(pages):
            if block.pages and self._is_complete(block, row_pages):
                yield block.row_count, self._create_column(block)
                block = _PageRun()
            value_page = self._find_page_to_slice(row_pages)
            size_limit = self.builder.max_block_bytes
            if value_page:
                size_limit += 3 * value_page.header.uncompressed_size
            if (array := self._decode_pages(row_pages, size_limit)) is None:
                return
            slices = value_page and slice_page(
                self.builder, self.column_index, array, value_page, self.chunk.codec
            )
            if slices:
                if block.pages:
                    yield block.row_count, self._create_column(block)
                    block = _PageRun()
                yield from slices
                continue
            block.pages += row_pages
            block.row_count += len(array)
            block.decoded_size += max(array.nbytes, len(array))  # Nulls take no bytes.
            if (
                block.decoded_size > self.builder.max_block_bytes
                or block.row_count > MAX_IN_PLACE_ROW_COUNT
            ):
                return
        if block.pages:
            yield block.row_count, self._create_column(block)

    def _group_pages(self, pages: Iterator[ParquetPage]) -> Iterator[list[ParquetPage]]:
        """Yield the shortest runs of data pages that hold whole rows."""
        group: list[ParquetPage] = []
        for page in pages:
            if page.is_dictionary:
                if self._dictionary or group:
                    raise ValueError(f"unexpected dictionary page at byte {page.offset}")
                self._dictionary = page
                continue
            if group and self._starts_row(page):
                yield group
                group = []
            elif group and page.offset - group[0].offset > self.builder.max_block_bytes:
                return
            group.append(page)
        if group:
            yield group

    def _starts_row(self, page: ParquetPage) -> bool:
        """Return whether the page's first repetition level is known to be 0."""
        if not self.list_depth or not page.value_count:
            return page.value_count > 0
        levels = page.body
        if v1 := page.header.v1:
            if self.chunk.codec in _CODEC_NAMES:
                codec = pa.Codec(_CODEC_NAMES[self.chunk.codec])
                levels = memoryview(codec.decompress(levels, page.header.uncompressed_size))
            elif self.chunk.codec != metadata.UNCOMPRESSED:
                return False
            if v1.repetition_encoding != metadata.RLE:
                return False
            levels = levels[4:]
        # Both kinds of run have a varint header, and then their first value in the lowest bits.
        reader = ThriftReader(levels)
        reader.read_varint()
        return reader.read_bytes(1)[0] % (1 << self.list_depth.bit_length()) == 0

    def _get_dictionary(self, pages: list[ParquetPage]) -> ParquetPage | None:
        return self._dictionary if any(page.uses_dictionary for page in pages) else None

    def _is_complete(self, block: _PageRun, next_pages: list[ParquetPage]) -> bool:
        if block.decoded_size < self.builder.block_bytes:
            return False
        shared = self._get_dictionary(block.pages) and self._get_dictionary(next_pages)
        stored_size = next_pages[0].offset - block.pages[0].offset
        return not shared or len(shared.data) <= stored_size * _MAX_DICTIONARY_FRACTION

    def _find_page_to_slice(self, pages: list[ParquetPage]) -> ParquetPage | None:
        """Return the page that holds the values of `pages` in sequence, if it is large."""
        if pages[1:] or not can_slice_pages(self.builder, self.column_index, self.chunk.codec):
            return None
        page = pages[0]
        dictionary = self._get_dictionary(pages)
        if dictionary and dictionary.offset + len(dictionary.data) == page.offset:
            page = dictionary
        elif page.encoding != metadata.PLAIN:
            return None
        size = page.header.uncompressed_size
        return page if self.builder.block_bytes // 2 <= size <= _MAX_SLICED_PAGE_BYTES else None

    def _join_pages(self, pages: list[ParquetPage]) -> tuple[PageChunk, list[tuple[int, bytes]]]:
        """Return the chunk that `pages` form, and the offset and bytes of each of its extents."""
        parts = [(pages[0].offset, b"".join(page.data for page in pages))]
        if dictionary := self._get_dictionary(pages):
            parts.insert(0, (dictionary.offset, dictionary.data))
        value_count = sum(page.value_count for page in pages)
        size = sum(len(data) for _, data in parts)
        return PageChunk(self.chunk.physical_type, self.chunk.codec, value_count, size), parts

    def _decode_pages(self, pages: list[ParquetPage], size_limit: int) -> "pa.Array | None":
        """Return the rows of `pages`, or None if they exceed `size_limit`."""
        if sum(page.header.uncompressed_size for page in pages) > size_limit:
            return None
        chunk, parts = self._join_pages(pages)
        # A page header lacks the row count of a list column. The value count is an upper bound.
        data = [data for _, data in parts]
        file = self.chunk_reader.open_chunks([chunk], data, chunk.value_count)
        arrays, size = [], 0
        for batch in iterate_batches(file):
            arrays.append(self.builder.normalize_batch(batch).column(0))
            size += arrays[-1].nbytes + len(batch)
            if size > size_limit:
                return None
        return pa.concat_arrays(arrays) if arrays else None

    def _create_column(self, block: _PageRun) -> ColumnRecord:
        chunk, parts = self._join_pages(block.pages)
        extents = [create_extent(offset, data) for offset, data in parts]
        return ColumnRecord(PageColumn(len(extents), [chunk]), extents, block.decoded_size)
