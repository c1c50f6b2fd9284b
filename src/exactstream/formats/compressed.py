"""What gzip and zstd JSON Lines have in common: the codec interface and block decompression."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import zstandard

from exactstream.formats.base import Block, DamagedFileError, FileScan, Payload
from exactstream.formats.json_rows import AT_HEADER, LineLayout

PADDING_BYTES = b"\0 \t\r\n"
"""What block devices and shell scripts append to a compressed file. It holds no rows."""

_MAX_ZSTD_WINDOW_BYTES = 1 << 31


class CorruptStreamError(DamagedFileError):
    """A member or frame is invalid, so none of its output can be trusted."""


class Chunk(NamedTuple):
    """The next compressed bytes of a file, and the text that they add."""

    data: bytes
    text: bytes = b""


class SeekPoint(NamedTuple):
    """Decompression may be able to start in the first byte of the next chunk.

    Attributes:
        text_offset: The offset of the first byte that it yields.
        parameter: `AT_HEADER` after a complete member or frame, else specific to the codec.
        window: The preceding text to which the compressed data may refer.
    """

    text_offset: int
    parameter: int = AT_HEADER
    window: bytes = b""


class CompressionCodec(NamedTuple):
    """A compression format.

    Attributes:
        read_chunks: Decompresses a whole file sequentially, and finds its seek points.
        decompress_range: Takes compressed data, a seek point's parameter and window, and a size.
            Returns at least that much text, if the data holds it. Invalid data raises `error_type`.
        trim_window: Takes the same without the size, and zeroes the window's unused bytes.
        spacing_bytes: The distance of seek points that keeps windows and overlaps affordable.
    """

    read_chunks: Callable[[FileScan], Iterator[Chunk | SeekPoint]]
    decompress_range: Callable[[bytes, int, bytes, int], bytes]
    trim_window: Callable[[bytes, int, bytes], bytes]
    error_type: type[Exception]
    spacing_bytes: int

    def extract_text(self, block: Block, layout: LineLayout, payload: Payload) -> bytes:
        """Return the lines of a block: either a copy, or a range with an optional window."""
        decompress = thread_state.zstd_decompressor.decompress
        if block.extents[0].is_in_sidecar:
            return decompress(payload[0])
        window = decompress(payload[1]) if len(payload) > 1 else b""
        start = layout.skipped_byte_count
        stop = start + block.decoded_byte_count
        return self.decompress_range(payload[0], layout.seek_parameter, window, stop)[start:stop]


def trim_window(window: bytes, decompress_head: Callable[[bytes], bytes]) -> bytes:
    """Zero the bytes of `window` that are never copied, which makes it compress far better.

    `decompress_head` takes a window, and returns the output that is near enough to refer to it.
    """
    low, middle, high = (
        np.frombuffer(decompress_head(plane), np.uint8)
        for plane in _build_tracing_windows(len(window))
    )
    copied = (low != middle).nonzero()[0]
    offsets = high[copied].astype(np.intp) << 14 | (middle[copied] & 0x7F).astype(np.intp) << 7
    offsets |= low[copied]
    trimmed_window = np.zeros(len(window), np.uint8)
    trimmed_window[offsets] = np.frombuffer(window, np.uint8)[offsets]
    return trimmed_window.tobytes()


@lru_cache(maxsize=1)
def _build_tracing_windows(window_size: int) -> list[bytes]:
    """Return three windows with 7 bits of each offset. The first two differ at every byte."""
    offsets = np.arange(window_size, dtype=np.uint32)
    planes = (offsets & 0x7F, offsets >> 7 | 0x80, offsets >> 14)
    return [plane.astype(np.uint8).tobytes() for plane in planes]


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.zstd_decompressor = create_zstd_decompressor()


def create_zstd_decompressor() -> zstandard.ZstdDecompressor:
    """Return a decompressor that accepts the windows of `zstd --long=31`. It is not thread-safe."""
    return zstandard.ZstdDecompressor(max_window_size=_MAX_ZSTD_WINDOW_BYTES)


thread_state = _ThreadState()
