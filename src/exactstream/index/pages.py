"""Converts block records to the integer columns of a page, and back.

A block with one extent and no context, such as a copied block of JSON Lines, is described by the
columns alone, in about 9 bytes. Any other block also has a MessagePack record. A resume reads a
page for every lane of the job, so their size matters as much as that of the blocks.
"""

from array import array
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from copy import copy
from itertools import pairwise

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace

from exactstream.formats.base import Block, BlockRecord, Extent, IntArray
from exactstream.index import layout
from exactstream.index.layout import IndexPage, pack_integers, unpack_integers
from exactstream.order.shuffle import compute_offsets
from exactstream.storage import Store

COLUMN_COUNT = 7
ROW_COUNT, RECORD_SIZE, DECODED_SIZE, START, SIZE, CHECKSUM, IS_IN_SIDECAR = range(COLUMN_COUNT)
SHORT_CHECKSUM_MASK = 0xFFFFFFFF  # The columns hold the low half of an extent's checksum.
_decode_record = msgspec.msgpack.Decoder(BlockRecord).decode
_PAGE_OVERHEAD_BYTES = 1000  # The Python objects of a page with one file.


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


def iterate_stored_pages(root: layout.Root, store: Store) -> Iterator[IndexPage]:
    """Yield all pages of a build, with one request for each table object."""
    offsets = compute_offsets(unpack_integers(root.page_sizes)) * root.page_alignment
    bounds = pairwise([*root.table_first_pages, len(offsets) - 1])
    for table_number, (start, stop) in enumerate(bounds):
        name, inline = layout.get_table_name(root.fingerprint, table_number), root.inline_table
        data = memoryview(zstandard.decompress(inline) if inline else store.read_object(name))
        for number in range(start, stop):
            seed = layout.get_page_seed(root.fingerprint, number)
            page = data[offsets[number] - offsets[start] :]
            yield layout.decode_object(page, IndexPage, name, seed)


class LoadedPage:
    """A page with the offsets that give access to any of its blocks."""

    __slots__ = ("_page", "_stored_position", "_table", "row_counts")

    def __init__(
        self, page: IndexPage, stored_position: int, blocks: "IntArray | None" = None
    ) -> None:
        """`blocks` replaces `page.columns` with the argument of `pack_columns`."""
        row_counts, *columns = unpack_columns(page) if blocks is None else blocks.T
        self._page = replace(page, row_counts=[], record_sizes=[], columns=[])
        self._stored_position = stored_position
        table = np.stack([row_counts.cumsum(), columns[0].cumsum(), *columns], axis=1)
        self._table = table.astype(np.min_scalar_type(table.max()))
        self.row_counts = array("q", row_counts.tobytes())

    @property
    def byte_count(self) -> int:
        """The approximate memory of the page."""
        array_bytes = self._table.nbytes + self.row_counts.itemsize * len(self.row_counts)
        return len(self._page.records) + array_bytes + _PAGE_OVERHEAD_BYTES

    def select_blocks(self, start: int, stop: int) -> "LoadedPage":
        """Return a page of only these blocks, which does not keep this one in memory."""
        part, page, table = copy(self), self._page, self._table[start:stop].copy()
        first_file = bisect_right(page.file_first_blocks, start) - 1
        files = slice(first_file, bisect_right(page.file_first_blocks, stop - 1))
        records = slice(table.item(0, 1) - table.item(0, 2), table.item(-1, 1))
        table[:, 1] -= records.start
        part._table, part.row_counts = table, self.row_counts[start:stop]
        part._page = replace(
            page,
            files=page.files[files],
            file_first_blocks=[index - start for index in page.file_first_blocks[files]],
            file_first_row_ids=page.file_first_row_ids[files],
            records=page.records[records],
        )
        return part

    def get_values(self) -> IntArray:
        """Return the argument of `pack_columns`."""
        return np.column_stack([self.row_counts, self._table[:, 2:].astype(np.int64)])

    def get_block(self, index: int) -> Block:
        page, row_count, values = self._page, self.row_counts[index], self._table[index].tolist()
        row_stop, record_stop, record_size, decoded_size, start, size, checksum, is_copy = values
        if record_size:
            record = _decode_record(page.records[record_stop - record_size : record_stop])
            decoded_size, extents = record.decoded_byte_count, record.extents
            context = record.context
        else:
            extents, context = (Extent(start, start + size, checksum, is_copy > 0),), b""
        stored_position = self._stored_position + row_stop - row_count
        file_index = bisect_right(page.file_first_blocks, index) - 1
        return Block(
            page.files[file_index],
            stored_position,
            stored_position - page.file_first_row_ids[file_index],
            row_count,
            decoded_size,
            extents,
            context,
        )
