"""Cuts one large page of strings or bytes into row ranges that can be read in place.

A PLAIN data page, like a dictionary page, holds its values in sequence, each after a 4-byte
length. If the page is uncompressed or uses Snappy, a range of those bytes can be read alone.
"""

from itertools import pairwise

import cramjam
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactstream.formats.base import IntArray, create_extent
from exactstream.formats.columnar.builder import BlockBuilder, ColumnRecord
from exactstream.formats.columnar.layout import ColumnKind
from exactstream.formats.columnar.parquet_metadata import SNAPPY, UNCOMPRESSED, ParquetPage
from exactstream.formats.columnar.snappy import FRAGMENT_BYTES, SnappyPage

_LENGTH_PREFIX_BYTES = 4
# A lower limit makes blocks of long rows larger. See journal/array-data-path.md.
_MAX_OVERLAP_FRACTION = 1 / 12
_MAX_COPIED_FRACTION = 0.25


def can_slice_pages(builder: BlockBuilder, column_index: int, codec: int) -> bool:
    kind = builder.columns[column_index].kind
    return kind in (ColumnKind.STRING, ColumnKind.BINARY) and codec in (UNCOMPRESSED, SNAPPY)


def slice_page(
    builder: BlockBuilder, column_index: int, array: pa.Array, page: ParquetPage, codec: int
) -> list[tuple[int, ColumnRecord]] | None:
    """Return the row count and column of each block, or None if `page` cannot be cut.

    `array` is the decoded data page. `page` holds its values: that page, or its dictionary.
    """
    v2 = page.header.v2
    stream = page.body[v2.definition_level_size + v2.repetition_level_size if v2 else 0 :]
    stream_offset = page.offset + len(page.data) - len(stream)
    snappy, decoded = None, stream
    if codec == SNAPPY and (not v2 or v2.is_compressed):
        decoded = memoryview(cramjam.snappy.decompress_raw(stream))
        snappy = SnappyPage(stream.tobytes(), decoded)
    offsets, is_located = _locate_values(array, decoded, page.is_dictionary)
    alignment = FRAGMENT_BYTES if snappy else 1
    ranges = list(pairwise(_choose_boundaries(offsets, builder.block_bytes, alignment)))
    copied_count = sum(stop - start for start, stop in ranges if not is_located[start:stop].all())
    if copied_count > _MAX_COPIED_FRACTION * len(array) or (snappy and not snappy.find_fragments()):
        return None
    blocks = []
    for start, stop in ranges:
        if not is_located[start:stop].all():
            blocks.append((stop - start, builder.copy_column([array[start:stop]])))
            continue
        first, last = int(offsets[start]) // alignment * alignment, int(offsets[stop])
        stream_start, stream_stop = first, last
        if snappy:
            stream_start, _ = snappy.find_boundary(first)
            stream_stop, last = snappy.find_boundary(last)
        column = builder.copy_offsets(
            array[start:stop],
            column_index,
            offsets[start : stop + 1] - first,
            create_extent(stream_offset + stream_start, stream[stream_start:stream_stop]),
            snappy_size=last - first if snappy else 0,
            prefix_size=_LENGTH_PREFIX_BYTES,
        )
        blocks.append((stop - start, column))
    return blocks


def _locate_values(
    array: pa.Array, decoded: memoryview, is_dictionary: bool
) -> tuple[IntArray, np.typing.NDArray[np.bool_]]:
    """Return each row's expected offset in `decoded`, and whether its value really is there."""
    values = array.cast(pa.large_binary())
    is_stored = values.is_valid().to_numpy(zero_copy_only=False)
    if is_dictionary:
        # Writers add a value to the dictionary at its first occurrence.
        indices = values.dictionary_encode().indices.fill_null(-1).to_numpy()
        is_stored = np.diff(np.maximum.accumulate(indices), prepend=-1) > 0
    lengths = pc.binary_length(values).fill_null(0).to_numpy()
    offsets = np.concatenate([[0], np.cumsum((lengths + _LENGTH_PREFIX_BYTES) * is_stored)])
    if offsets[-1] > len(decoded):
        return offsets, np.zeros(len(array), np.bool_)
    # A version 1 page of a nullable column starts with its length-prefixed definition levels.
    level_size = _LENGTH_PREFIX_BYTES + int.from_bytes(decoded[:_LENGTH_PREFIX_BYTES], "little")
    if level_size + offsets[-1] <= len(decoded):
        offsets += level_size
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(decoded)]
    prefixed = pa.Array.from_buffers(pa.large_binary(), len(array), buffers)
    found = pc.binary_replace_slice(prefixed, 0, _LENGTH_PREFIX_BYTES, b"")
    return offsets, pc.equal(found, values).fill_null(True).to_numpy(zero_copy_only=False)


def _choose_boundaries(offsets: IntArray, block_bytes: int, alignment: int) -> list[int]:
    """Return the rows at which blocks start, and the row count.

    A block is decoded from the last multiple of `alignment` before its first row, so both it and
    the previous block read the bytes in between. Only a row with a small overlap starts a block.
    """
    overlaps = offsets % alignment
    boundaries = [0]
    while True:
        start = int(offsets[boundaries[-1]])
        row = int(np.searchsorted(offsets, start + max(1, block_bytes - alignment // 2)))
        while row < len(offsets) and overlaps[row] > (offsets[row] - start) * _MAX_OVERLAP_FRACTION:
            row = int(np.searchsorted(offsets, offsets[row] - overlaps[row] + alignment))
        if row >= len(offsets) or offsets[-1] - offsets[row] <= block_bytes // 4:
            return [*boundaries, len(offsets) - 1]
        boundaries.append(row)
