"""The stored form of a copy's blocks: a header and one zstd frame.

The frame holds a table of three 32-bit columns, and then the rows. A block verifies itself, so
neither an index page nor a checkpoint depends on its content. After a takedown, zeros pad it to its
old length. If its frame has become too large, the frame is at the end of the object, and its offset
follows the header instead.
"""

import io
import struct
from collections.abc import Callable
from typing import IO

import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.base import Buffer, IntArray
from exactstream.order.shuffle import compute_offsets
from exactstream.storage import Store

TABLE_BYTES_PER_ROW = 12  # The number of the row's file in the group, its index there, its size.
_HEADER = struct.Struct("<QI")  # The frame's checksum and size.
_OFFSET_BYTES = 6
TOMBSTONE_SIZE = 0xFFFF_FFFF  # In the table, for an erased row, which has no bytes.


def compute_block_seed(object_name: str, group_offset: int, row_count: int) -> int:
    """Return the checksum seed that ties a block to its group and to its rows' offsets in it."""
    return xxh3_64_intdigest(object_name.encode(), group_offset) ^ row_count


def create_compressor() -> zstandard.ZstdCompressor:
    """Smaller hash tables save 12% of the time of level 3, and add 1% to the size."""
    parameters = zstandard.ZstdCompressionParameters(compression_level=3, hash_log=15, chain_log=15)
    return zstandard.ZstdCompressor(compression_params=parameters)


def encode_content(
    content: Buffer, table: IntArray, seed: int, compressor: zstandard.ZstdCompressor
) -> bytes:
    """`content` has the concatenated rows, and `table` their file numbers, indices and sizes."""
    head = table.astype("<u4").tobytes()
    stream = compressor.compressobj(len(head) + len(content))
    # Separate entropy codes for the table make a block of short rows 1.4% smaller.
    frame = stream.compress(head) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
    frame += stream.compress(content) + stream.flush()
    return _HEADER.pack(xxh3_64_intdigest(frame, seed), len(frame)) + frame


def _locate_moved_frame(block: Buffer) -> range:
    """Return the offsets of the block's frame in the object, or none if the block holds it."""
    if (size := _HEADER.unpack_from(block)[1]) <= len(block) - _HEADER.size:
        return range(0)
    start = int.from_bytes(block[_HEADER.size : _HEADER.size + _OFFSET_BYTES], "little")
    return range(start, start + size)


def extract_frame(
    block: Buffer, seed: int, read_range: Callable[[int, int], bytes]
) -> Buffer | None:
    """Return a block's frame, or None if it fails its checksum. `read_range` reads the object."""
    checksum, frame_size = _HEADER.unpack_from(block)
    frame = block[_HEADER.size : _HEADER.size + frame_size]
    if len(frame) < frame_size:
        offsets = _locate_moved_frame(block)
        frame = read_range(offsets.start, offsets.stop)
    return frame if xxh3_64_intdigest(frame, seed) == checksum else None


class DecodedBlock:
    """A frame's rows. `table` is as for `encode_content`."""

    def __init__(self, frame: Buffer, row_count: int) -> None:
        self._body = zstandard.decompress(frame)
        table = np.frombuffer(self._body, "<u4", 3 * row_count)
        self.table: IntArray = table.reshape(3, row_count).astype(np.int64)
        self.is_erased = self.table[2] == TOMBSTONE_SIZE
        self._offsets = table.nbytes + compute_offsets(np.where(self.is_erased, 0, self.table[2]))

    def get_row(self, index: int) -> bytes | None:
        """Return None for a tombstone."""
        start, stop = self._offsets[index : index + 2].tolist()
        return None if self.is_erased[index] else self._body[start:stop]

    def encode_without_rows(
        self, indices: IntArray, seed: int, compressor: zstandard.ZstdCompressor
    ) -> bytes:
        """Return the block with a tombstone at each of the ascending `indices`."""
        table = self.table.copy()
        table[2, indices] = TOMBSTONE_SIZE
        starts = self._offsets[np.append(0, indices + 1)].tolist()
        stops = self._offsets[np.append(indices, -1)].tolist()
        content = b"".join(map(self._body.__getitem__, map(slice, starts, stops)))
        return encode_content(content, table, seed, compressor)


def replace_block(file: IO[bytes], start: int, old_block: bytes, new_block: bytes) -> None:
    """Overwrite the block at offset `start` of an object with a result of `encode_content`."""
    file.seek((old_offsets := _locate_moved_frame(old_block)).start)
    file.write(bytes(len(old_offsets)))
    if len(new_block) > len(old_block):
        offset = file.seek(0, io.SEEK_END)
        file.write(new_block[_HEADER.size :])
        new_block = new_block[: _HEADER.size] + offset.to_bytes(_OFFSET_BYTES, "little")
    file.seek(start)
    file.write(new_block.ljust(len(old_block), b"\0"))


def create_copy_damage_error(store: Store, name: str, block_start: int | None = None) -> DataError:
    reason = f"the block at byte {block_start} fails its checksum"
    return DataError(
        f"the index object {store.location}/{name} is damaged: "
        f"{'it is missing or truncated' if block_start is None else reason}; restore it. "
        "Only if all original files still exist, delete it and build the index again"
    )
