"""Converts block records to the integer columns of a page, and back.

A block with one extent and no context, such as a copied block of JSON Lines, is described by the
columns alone, in about 9 bytes. Any other block also has a MessagePack record. A resume reads a
page for every lane of the job, so their size matters as much as that of the blocks.
"""

from collections.abc import Sequence

import msgspec
import numpy as np

from exactstream.formats.base import BlockRecord, IntArray
from exactstream.index.layout import IndexPage, pack_integers, unpack_integers

COLUMN_COUNT = 7
ROW_COUNT, RECORD_SIZE, DECODED_SIZE, START, SIZE, CHECKSUM, IS_IN_SIDECAR = range(COLUMN_COUNT)
SHORT_CHECKSUM_MASK = 0xFFFFFFFF  # The columns hold the low half of an extent's checksum.


def describe_block(record: BlockRecord) -> tuple[Sequence[int], bytes]:
    """Return the block's value for each column, and its record unless the values suffice."""
    if len(record.extents) != 1 or record.context or record.decoded_byte_count >> 31:
        encoded_record = msgspec.msgpack.encode(record)
        return (record.row_count, len(encoded_record), 0, 0, 0, 0, 0), encoded_record
    start, stop, checksum, is_in_sidecar = msgspec.structs.astuple(record.extents[0])
    extent_values = (start, stop - start, checksum & SHORT_CHECKSUM_MASK, is_in_sidecar)
    return (record.row_count, 0, record.decoded_byte_count, *extent_values), b""


def pack_columns(blocks: IntArray) -> list[bytes]:
    """Compress a matrix that has one result of `describe_block` in each row."""
    columns = list(blocks.T)
    gaps = np.diff(columns[START] + columns[SIZE], prepend=0) - columns[SIZE]  # Mostly zero.
    columns[START] = (gaps << 1) ^ (gaps >> 63)  # The zigzag encoding of a signed integer.
    return list(map(pack_integers, columns))


def unpack_columns(page: IndexPage) -> list[IntArray]:
    """Return the columns of a page of any version."""
    if not page.columns:
        matrix = np.zeros((COLUMN_COUNT, len(page.row_counts)), np.int64)
        matrix[ROW_COUNT], matrix[RECORD_SIZE] = page.row_counts, page.record_sizes
        return list(matrix)
    columns = list(map(unpack_integers, page.columns))
    gaps = (columns[START] >> 1) ^ -(columns[START] & 1)
    columns[START] = (gaps + columns[SIZE]).cumsum() - columns[SIZE]
    return columns
