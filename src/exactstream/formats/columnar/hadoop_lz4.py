"""Decompresses the pages of Parquet's deprecated LZ4 codec that pyarrow cannot.

Hadoop writes a page as blocks: a decompressed size, and then parts that each have their compressed
size. A large page has several parts in one block, and pyarrow expects one.
"""

from collections.abc import Iterator
from contextlib import suppress

import cramjam

from exactstream.formats.columnar import parquet_metadata as metadata
from exactstream.formats.columnar.layout import PageChunk
from exactstream.formats.columnar.parquet_metadata import ParquetPage
from exactstream.formats.columnar.source import SourceFile
from exactstream.formats.columnar.thrift import (
    I32,
    STRUCT,
    Encoded,
    ThriftReader,
    encode_integer,
    encode_struct,
)

_MAX_EXPANSION = 255  # Of an LZ4 block.
_NESTED_HEADER_FIELDS = (5, 7, 8)  # Of a data page, a dictionary page and a version 2 data page.


def has_divided_blocks(source: SourceFile, footer: metadata.Footer) -> bool:
    """Return whether a page has a block of several parts. This reads all chunks with that codec."""
    chunks = (chunk.metadata for group in footer.row_groups for chunk in group.chunks)
    for chunk in (chunk for chunk in chunks if chunk.codec == metadata.HADOOP_LZ4):
        with suppress(ValueError, cramjam.DecompressionError):  # Other writers omit the sizes.
            for page in metadata.iterate_pages(source, chunk):
                values = _split_levels(page)[1]
                if 8 + int.from_bytes(values[4:8]) < len(values) and not all(
                    is_whole_block for _, is_whole_block in _iterate_parts(page)
                ):
                    return True
    return False


def read_chunk(source: SourceFile, chunk: metadata.ChunkMetadata) -> tuple[PageChunk, bytes]:
    """Return a column chunk that pyarrow can decode, and its bytes."""
    codec, pages = chunk.codec, metadata.iterate_pages(source, chunk)
    if codec == metadata.HADOOP_LZ4:
        codec, data = metadata.UNCOMPRESSED, b"".join(map(_decompress_page, pages))
    else:
        data = b"".join(page.data for page in pages)
    return PageChunk(chunk.physical_type, codec, chunk.value_count, len(data)), data


def _split_levels(page: ParquetPage) -> tuple[memoryview, memoryview]:
    """Return the uncompressed and the compressed bytes of the page's body."""
    size = 0
    if v2 := page.header.v2:
        size = v2.definition_level_size + v2.repetition_level_size
        size = size if v2.is_compressed else len(page.body)
    return page.body[:size], page.body[size:]


def _iterate_parts(page: ParquetPage) -> Iterator[tuple[bytes, bool]]:
    """Yield each decompressed part, and whether it is a whole block."""
    levels, data = _split_levels(page)
    remaining_size = page.header.uncompressed_size - len(levels)
    while remaining_size > 0:
        block_size, data, offset = int.from_bytes(data[:4]), data[4:], 0
        if not 0 < block_size <= min(remaining_size, _MAX_EXPANSION * len(data)):
            raise ValueError(f"the page at byte {page.offset} has an invalid LZ4 block size")
        output = memoryview(bytearray(block_size))
        while offset < block_size:
            stop = 4 + int.from_bytes(data[:4])
            if not (
                size := cramjam.lz4.decompress_block_into(
                    data[4:stop], output[offset:], block_size - offset
                )
            ):
                raise ValueError(f"the page at byte {page.offset} has an empty LZ4 part")
            yield bytes(output[offset : offset + size]), size == block_size
            data, offset = data[stop:], offset + size
        remaining_size -= block_size


def _decompress_page(page: ParquetPage) -> bytes:
    """`iterate_pages` has verified the CRC, which the new header omits."""
    body = b"".join([_split_levels(page)[0], *(part for part, _ in _iterate_parts(page))])
    size, fields = encode_integer(I32, len(body)), ThriftReader(page.data).read_struct()
    header = {1: encode_integer(I32, page.header.page_type), 2: size, 3: size}
    for field_id in _NESTED_HEADER_FIELDS:
        if isinstance(nested := fields.get(str(field_id)), dict):
            header[field_id] = Encoded(STRUCT, page.data[slice(*nested["span"])])
    return encode_struct(header).data + body
