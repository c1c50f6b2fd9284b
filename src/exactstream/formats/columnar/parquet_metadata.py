"""The parts of parquet.thrift that indexing needs. Each field is named by its Thrift field ID."""

import re
import zlib
from collections.abc import Iterator
from typing import Annotated, Any, NamedTuple

import msgspec

from exactstream.errors import DataError
from exactstream.formats.columnar.parquet_chunks import MAGIC
from exactstream.formats.columnar.source import MAX_READ_BYTES, SourceFile
from exactstream.formats.columnar.thrift import IncompleteThriftError, ThriftReader

UNCOMPRESSED, SNAPPY, HADOOP_LZ4 = 0, 1, 5
PLAIN, PLAIN_DICTIONARY, RLE, RLE_DICTIONARY = 0, 2, 3, 8
REPEATED = 2
_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2 = 0, 2, 3
_MAX_PAGE_HEADER_BYTES = 16 << 20

_Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]


def _map_field(field_id: int, **default: Any) -> Any:
    return msgspec.field(name=str(field_id), **default)


class SchemaElement(msgspec.Struct):
    span: tuple[int, int]
    repetition: int = _map_field(3, default=0)
    child_count: _Count = _map_field(5, default=0)


class ChunkMetadata(msgspec.Struct):
    physical_type: _Count = _map_field(1)
    codec: _Count = _map_field(4)
    value_count: _Count = _map_field(5)
    uncompressed_size: _Count = _map_field(6)
    compressed_size: _Count = _map_field(7)
    data_page_offset: _Count = _map_field(9)
    dictionary_page_offset: _Count = _map_field(11, default=0)

    @property
    def offset(self) -> int:
        return min(self.dictionary_page_offset or self.data_page_offset, self.data_page_offset)


class ColumnChunk(msgspec.Struct):
    metadata: ChunkMetadata = _map_field(3)


class RowGroup(msgspec.Struct):
    chunks: list[ColumnChunk] = _map_field(1)
    row_count: _Count = _map_field(3)


class Footer(msgspec.Struct):
    schema: Annotated[list[SchemaElement], msgspec.Meta(min_length=1)] = _map_field(2)
    row_count: _Count = _map_field(3)
    row_groups: list[RowGroup] = _map_field(4)
    created_by: bytes = _map_field(6, default=b"")


class _DataPageHeader(msgspec.Struct):
    value_count: _Count = _map_field(1)
    encoding: int = _map_field(2)
    repetition_encoding: int = _map_field(4)


class _DataPageHeaderV2(msgspec.Struct):
    value_count: _Count = _map_field(1)
    encoding: int = _map_field(4)
    definition_level_size: _Count = _map_field(5)
    repetition_level_size: _Count = _map_field(6)
    is_compressed: bool = _map_field(7, default=True)


class PageHeader(msgspec.Struct):
    span: tuple[int, int]
    page_type: int = _map_field(1)
    uncompressed_size: Annotated[int, msgspec.Meta(ge=0, le=MAX_READ_BYTES)] = _map_field(2)
    compressed_size: _Count = _map_field(3)
    crc: int | None = _map_field(4, default=None)
    v1: _DataPageHeader | None = _map_field(5, default=None)
    v2: _DataPageHeaderV2 | None = _map_field(8, default=None)


class ParquetPage(NamedTuple):
    """A page at `offset` of the file. `data` includes the header."""

    offset: int
    header: PageHeader
    data: bytes
    value_count: int = 0
    encoding: int = PLAIN

    @property
    def is_dictionary(self) -> bool:
        return self.header.page_type == _DICTIONARY_PAGE

    @property
    def uses_dictionary(self) -> bool:
        return self.encoding in (PLAIN_DICTIONARY, RLE_DICTIONARY)

    @property
    def body(self) -> memoryview:
        return memoryview(self.data)[self.header.span[1] :]


def read_footer(source: SourceFile) -> tuple[Footer, bytes]:
    """Return the footer, and the bytes to which its schema elements' spans refer."""
    magic = source.read_range(0, min(len(MAGIC), source.size))
    if magic == b"PARE":
        raise DataError("encrypted Parquet is not supported")
    if magic != MAGIC:
        raise ValueError(f"it starts with {magic!r}, expected {MAGIC!r}")
    trailer = source.read_range(max(len(MAGIC), source.size - 8), 8)
    if not trailer.endswith(MAGIC):
        raise ValueError(f"it is truncated: it does not end with {MAGIC!r}")
    footer_size = int.from_bytes(trailer[:4], "little")
    data = source.read_range(source.size - 8 - footer_size, footer_size)
    footer = msgspec.convert(ThriftReader(data).read_struct(), Footer)
    row_count = sum(row_group.row_count for row_group in footer.row_groups)
    # Old releases of parquet-rs leave the total at 0. Scanning verifies each row group's count.
    if footer.row_count not in (0, row_count):
        raise ValueError(f"its row groups declare {row_count} rows, expected {footer.row_count}")
    return footer, data


def has_writer_bug(source: SourceFile, footer: Footer) -> bool:
    """Return whether pyarrow needs the footer's `created_by` to decode the pages correctly.

    parquet-mr before 1.2.9 understates chunk sizes (PARQUET-816). parquet-cpp, the writer of old
    pyarrow releases, marks compressed version 2 pages as uncompressed (ARROW-10353).
    """
    writer, _, version = footer.created_by.lower().partition(b" version ")
    if writer.strip() == b"parquet-mr":
        return [int(number) for number in re.findall(rb"\d{1,9}", version)[:3]] < [1, 2, 9]
    if writer.strip() != b"parquet-cpp":
        return False
    chunks = (chunk.metadata for group in footer.row_groups for chunk in group.chunks)
    pages = (page for chunk in chunks for page in iterate_pages(source, chunk))
    return next((page.header.v2 is not None for page in pages if not page.is_dictionary), False)


def split_schema(footer: Footer) -> list[list[SchemaElement]]:
    """Return the schema elements of each top-level column, in depth-first order."""
    columns: list[list[SchemaElement]] = []
    pending_count = 0
    for element in footer.schema[1:]:
        if not pending_count:
            columns.append([])
            pending_count = 1
        columns[-1].append(element)
        pending_count += element.child_count - 1
    return columns


def iterate_pages(source: SourceFile, chunk: ChunkMetadata) -> Iterator[ParquetPage]:
    """Yield the pages of a column chunk, after checking the CRC of those that have one."""
    offset, stop = chunk.offset, chunk.offset + chunk.compressed_size
    remaining_value_count = chunk.value_count
    while remaining_value_count > 0:
        header = _read_page_header(source, offset, stop)
        page_size = header.span[1] + header.compressed_size
        if offset + page_size > stop:
            raise ValueError(f"the page at byte {offset} exceeds its column chunk")
        page = ParquetPage(offset, header, source.read_range(offset, page_size))
        if header.crc is not None and zlib.crc32(page.body) != header.crc & 0xFFFFFFFF:
            raise ValueError(f"the page at byte {offset} fails its CRC checksum")
        if data_header := {_DATA_PAGE: header.v1, _DATA_PAGE_V2: header.v2}.get(header.page_type):
            page = page._replace(value_count=data_header.value_count, encoding=data_header.encoding)
        elif not page.is_dictionary:
            raise ValueError(f"the page at byte {offset} has the type {header.page_type}")
        yield page
        offset += page_size
        remaining_value_count -= page.value_count


def _read_page_header(source: SourceFile, offset: int, stop: int) -> PageHeader:
    read_size = 1 << 10
    while True:
        data = source.read_range(offset, min(read_size, stop - offset))
        try:
            return msgspec.convert(ThriftReader(data).read_struct(), PageHeader)
        except IncompleteThriftError:
            if read_size >= min(stop - offset, _MAX_PAGE_HEADER_BYTES):
                raise
            read_size *= 4
