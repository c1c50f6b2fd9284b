"""Decodes any run of Parquet pages with pyarrow, by presenting it as a file of one row group."""

import base64
import re
from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.parquet as pq

from exactstream.formats.columnar.layout import PageChunk
from exactstream.formats.columnar.thrift import (
    BINARY,
    I32,
    I64,
    STRUCT,
    Encoded,
    encode_binary,
    encode_integer,
    encode_list,
    encode_struct,
)

MAGIC = b"PAR1"
_BATCH_BYTES = 8 << 20
_MAX_BATCH_ROW_COUNT = 1024
# pyarrow's errors for a nested column with 2 GiB of values in one batch.
_OVERSIZED_BATCH_PATTERN = "offset overflow|chunked array outputs"


def open_parquet_file(source: object, buffer_size: int = 0) -> pq.ParquetFile:
    return pq.ParquetFile(
        source,
        buffer_size=buffer_size,
        pre_buffer=False,
        page_checksum_verification=True,
        coerce_int96_timestamp_unit="us",  # Nanoseconds overflow outside the years 1677 to 2262.
    )


def iterate_batches(
    file: pq.ParquetFile,
    group_index: int = 0,
    names: Sequence[str] | None = None,
    mean_row_size: int = 0,
) -> Iterator[pa.RecordBatch]:
    """Decode a row group in bounded memory, on the calling thread."""
    row_count = min(_MAX_BATCH_ROW_COUNT, 1 + _BATCH_BYTES // (mean_row_size + 1))
    yielded_count = 0
    while True:
        try:
            read_count = 0
            for batch in file.iter_batches(row_count, [group_index], names, use_threads=False):
                read_count += len(batch)
                if (new_count := read_count - yielded_count) > 0:
                    yield batch.slice(len(batch) - new_count)
                    yielded_count = read_count
            return
        except pa.ArrowException as error:
            # The footer counts a dictionary's value once, however many rows repeat it.
            if row_count == 1 or not re.search(_OVERSIZED_BATCH_PATTERN, str(error)):
                raise
            row_count = max(1, row_count // 128)


class ChunkReader:
    """Opens column chunks whose top-level columns have the given Thrift schema `elements`."""

    def __init__(self, elements: Sequence[Sequence[bytes]], schema: pa.Schema) -> None:
        root = encode_struct({4: encode_binary(b"schema"), 5: encode_integer(I32, len(elements))})
        descendants = [Encoded(STRUCT, element) for column in elements for element in column]
        self._parquet_schema = encode_list(STRUCT, [root, *descendants])
        key, value = b"ARROW:schema", base64.b64encode(schema.serialize())
        self._metadata = encode_list(
            STRUCT, [encode_struct({1: encode_binary(key), 2: encode_binary(value)})]
        )

    def open_chunks(
        self, chunks: Sequence[PageChunk], data: Sequence[bytes | memoryview], row_count: int
    ) -> pq.ParquetFile:
        return open_parquet_file(pa.BufferReader(self.build_file(chunks, data, row_count)))

    def build_file(
        self, chunks: Sequence[PageChunk], data: Sequence[bytes | memoryview], row_count: int
    ) -> bytes:
        """Return a file of `chunks`, whose bytes are the concatenation of `data`."""
        columns = []
        offset = len(MAGIC)
        for chunk in chunks:
            columns.append(_encode_column_chunk(chunk, offset))
            offset += chunk.size
        rows = encode_integer(I64, row_count)
        row_group = {1: encode_list(STRUCT, columns), 2: encode_integer(I64, offset), 3: rows}
        footer = encode_struct(
            {
                1: encode_integer(I32, 2),
                2: self._parquet_schema,
                3: rows,
                4: encode_list(STRUCT, [encode_struct(row_group)]),
                5: self._metadata,
            }
        ).data
        return b"".join([MAGIC, *data, footer, len(footer).to_bytes(4, "little"), MAGIC])


def _encode_column_chunk(chunk: PageChunk, offset: int) -> Encoded:
    size, start = encode_integer(I64, chunk.size), encode_integer(I64, offset)
    metadata = {
        1: encode_integer(I32, chunk.physical_type),
        2: encode_list(I32, []),
        3: encode_list(BINARY, []),
        4: encode_integer(I32, chunk.codec),
        5: encode_integer(I64, chunk.value_count),
        6: size,
        7: size,
        9: start,
    }
    return encode_struct({2: start, 3: encode_struct(metadata)})
