"""The stored form of a copy's blocks: a header and one zstd frame.

The frame holds a table of three 32-bit columns, and then the rows. A block verifies itself, so
neither an index page nor a checkpoint depends on its content.
"""

import io
import struct
from collections.abc import Sequence

import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest

from exactstream.formats.base import Buffer, IntArray

TABLE_BYTES_PER_ROW = 12  # The number of the row's file in the group, its index there, its size.
_HEADER = struct.Struct("<QI")  # The frame's checksum and size.


def compute_block_seed(object_name: str, group_offset: int, row_count: int) -> int:
    """Return the checksum seed that ties a block to its group and to its rows' offsets in it."""
    return xxh3_64_intdigest(object_name.encode(), group_offset) ^ row_count


def encode_block(
    rows: Sequence[bytes],
    file_numbers: IntArray,
    row_indices: IntArray,
    seed: int,
    compressor: zstandard.ZstdCompressor,
) -> bytes:
    table = np.array([file_numbers, row_indices, list(map(len, rows))], "<u4")
    frame = compressor.compress(b"".join([table.tobytes(), *rows]))
    return _HEADER.pack(xxh3_64_intdigest(frame, seed), len(frame)) + frame


def extract_frame(data: Buffer, offset: int, seed: int) -> bytes | None:
    """Return the frame of the block at `offset` of `data`, or None if it fails its checksum."""
    checksum, frame_size = _HEADER.unpack_from(data, offset)
    frame = bytes(data[offset + _HEADER.size : offset + _HEADER.size + frame_size])
    return frame if xxh3_64_intdigest(frame, seed) == checksum else None


def decode_block(frame: bytes, row_count: int) -> tuple[list[bytes], IntArray, IntArray]:
    """Return the first three arguments of `encode_block`."""
    body = io.BytesIO(zstandard.decompress(frame))
    table = np.frombuffer(body.read(TABLE_BYTES_PER_ROW * row_count), "<u4").reshape(3, row_count)
    file_numbers, row_indices, sizes = table.astype(np.int64)
    return list(map(body.read, sizes.tolist())), file_numbers, row_indices
