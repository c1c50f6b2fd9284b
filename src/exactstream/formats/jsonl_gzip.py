"""gzip-compressed JSON Lines, read from member headers and from deflate block boundaries."""

from __future__ import annotations

import hashlib
import io
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from typing import NamedTuple, cast

from isal import isal_zlib

from exactstream.formats.base import (
    BlockDecoder,
    BlockRecord,
    DamagedFileError,
    FileScan,
    ReadOptions,
)
from exactstream.formats.compressed import (
    PADDING_BYTES,
    Chunk,
    CompressionCodec,
    CorruptStreamError,
    SeekPoint,
    trim_window,
)
from exactstream.formats.compressed_scan import scan_compressed_file
from exactstream.formats.json_rows import AT_HEADER, JsonLinesDecoder

_InflateError = cast(type[Exception], isal_zlib.error)  # The stub declares an instance.

_MAGIC = b"\x1f\x8b"
_FHCRC, _FEXTRA, _FNAME, _FCOMMENT = 2, 4, 8, 16
_MAX_HEADER_BYTES = 1 << 20
_GZIP_WBITS = 31
_RAW_WBITS = -15
_TRAILER_BYTES = 8
_WINDOW_BYTES = 32 << 10
_MIN_SPACING_BYTES = 256 << 10  # About two deflate blocks.
# Chunks are small after a seek point, where the previous block ends within one row.
_MIN_CHUNK_BYTES = 512
_MAX_CHUNK_BYTES = 32 << 10

# rapidgzip can retain 0.2 MB per seek point, so each instance searches only a part of the file.
_SEARCH_BYTES = 16 << 20
_MAX_POINTS_PER_SEARCH = 64
# A member header and a stored block of zeros. Block boundaries do not depend on the window's text.
_SEARCH_PREFIX = _MAGIC + b"\x08" + bytes(7) + b"\0\x00\x80\xff\x7f" + bytes(_WINDOW_BYTES)

# Non-final deflate blocks without output (RFC 1951), as bits in stream order.
_EMPTY_FIXED_BLOCK = "0" + "10" + "0000000"
_EMPTY_DYNAMIC_BLOCK = "".join(
    [
        "0" + "01",
        "00000" + "10000" + "1111",  # 257 literal, 2 distance and 19 code length codes.
        "000" * 2 + "100" + "000" * 14 + "100" + "000",  # Symbols 18 (zeros) and 1 take one bit.
        "0" + "1" + "1111111" + "1" + "0101011" + "0",  # Literal lengths: 1, 138 + 117 zeros, 1.
        "0" + "0",  # Distance lengths: 1, 1.
        "1",  # End of block.
    ]
)


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    return scan_compressed_file(scan, _CODEC)


def create_decoder(options: ReadOptions) -> BlockDecoder:
    return JsonLinesDecoder(options, _CODEC.extract_text)


@cache
def _build_padding(bit_offset: int) -> bytes:
    """Return empty deflate blocks that end after the lowest `bit_offset` bits of the last byte.

    Shifting the data instead would misalign stored blocks, which start at byte boundaries.
    """
    bits = _EMPTY_DYNAMIC_BLOCK * (bit_offset % 2)
    while len(bits) % 8 != bit_offset:
        bits += _EMPTY_FIXED_BLOCK
    return int("0" + bits[::-1], 2).to_bytes(len(bits) // 8 + 1, "little")


def _pad_data(data: bytes, bit_offset: int) -> bytes:
    padding = _build_padding(bit_offset)
    first_byte = padding[-1] | data[0] >> bit_offset << bit_offset
    return padding[:-1] + bytes([first_byte]) + memoryview(data)[1:]


def _trim_window(data: bytes, bit_offset: int, window: bytes) -> bytes:
    padded_data = _pad_data(data, bit_offset)

    def inflate_head(window: bytes) -> bytes:
        return isal_zlib.decompressobj(_RAW_WBITS, zdict=window).decompress(
            padded_data, _WINDOW_BYTES
        )

    return trim_window(window, inflate_head)


def _decompress_range(data: bytes, bit_offset: int, window: bytes, size: int) -> bytes:
    """Inflate `size` bytes from a member header, or from bit `bit_offset` of the first byte."""
    parts = []
    if bit_offset != AT_HEADER:
        inflater = isal_zlib.decompressobj(_RAW_WBITS, zdict=window)
        parts.append(inflater.decompress(_pad_data(data, bit_offset), size))
        size -= len(parts[0])
        data = inflater.unused_data[_TRAILER_BYTES:]
    if size:
        parts += [item.text for item in _MemberReader().feed_data(data) if isinstance(item, Chunk)]
    return b"".join(parts)


def _is_partial_header(data: bytes) -> bool:
    """Return whether `data` ends inside a member header (RFC 1952)."""
    if not _MAGIC.startswith(data[:2]) or len(data) > _MAX_HEADER_BYTES:
        return False
    size, flags = 10, int.from_bytes(data[3:4])
    if flags & _FEXTRA:
        size += 2 + int.from_bytes(data[size : size + 2], "little")
    for flag in (_FNAME, _FCOMMENT):
        if flags & flag:
            size = data.find(b"\0", size) + 1 or len(data)
    return len(data) <= size + (2 if flags & _FHCRC else 0)


class _MemberReader:
    """Inflates consecutive members, between which zeros or whitespace may stand."""

    def __init__(self) -> None:
        self.inflater: isal_zlib.Decompress | None = None  # None between members.
        self.header = b""  # isal rejects some headers that arrive in two parts.
        self.text_offset = 0
        self.window = b""
        self.chunk_bytes = _MAX_CHUNK_BYTES

    def feed_data(self, data: bytes) -> Iterator[Chunk | SeekPoint]:
        offset = 0
        while offset < len(data):
            chunk = self._inflate_chunk(data[offset : offset + self.chunk_bytes])
            offset += len(chunk.data)
            self.chunk_bytes = min(self.chunk_bytes * 5 // 4, _MAX_CHUNK_BYTES)
            if chunk.text:
                self.text_offset += len(chunk.text)
                self.window = (self.window + chunk.text[-_WINDOW_BYTES:])[-_WINDOW_BYTES:]
            yield chunk
            if self.inflater and self.inflater.eof:
                self.inflater = None
                if not self.window.endswith(b"\n"):
                    self.chunk_bytes = _MIN_CHUNK_BYTES
                yield SeekPoint(self.text_offset)

    def _inflate_chunk(self, data: bytes) -> Chunk:
        """Consume `data` up to the end of the current member."""
        member_data = data
        if self.inflater is None:
            member_data = self.header = (self.header + data).lstrip(PADDING_BYTES)
            if _is_partial_header(member_data):
                return Chunk(data)
            if not member_data.startswith(_MAGIC):
                raise _InflateError(f"the trailing bytes {member_data[:8]!r} are no gzip member")
            self.inflater, self.header = isal_zlib.decompressobj(_GZIP_WBITS), b""
        text = self.inflater.decompress(member_data)
        return Chunk(data[: len(data) - len(self.inflater.unused_data)], text)


class _Boundary(NamedTuple):
    """The start of a deflate block, or of a member if `bit_offset` is `AT_HEADER`."""

    offset: int
    bit_offset: int
    text_offset: int


class _FileReader:
    """Inflates a file, and searches for boundaries ahead of that in members that are large."""

    def __init__(self, scan: FileScan) -> None:
        self._scan = scan
        self._spacing_bytes = min(_CODEC.spacing_bytes, scan.max_block_bytes // 2)
        self._members = _MemberReader()
        self._buffer = bytearray()
        self._buffer_offset = 0
        self._offset = 0
        self._boundaries: deque[_Boundary] = deque()
        self._search_start: _Boundary | None = _Boundary(0, AT_HEADER, 0)

    def read_chunks(self) -> Iterator[Chunk | SeekPoint]:
        """Zeros are valid deflate data, so trailing ones count only if they complete a member."""
        members, size = self._members, self._scan.size
        yield from self._inflate_until(data_stop := _find_trailing_zeros(self._scan))
        last_items = list(self._inflate_bytes(min(size - data_stop, 2 * _TRAILER_BYTES)))
        if members.inflater or members.header:
            raise DamagedFileError(
                f"truncated: the file ends inside a gzip member, at byte {data_stop}"
                + f", before {size - data_stop} zero bytes" * (data_stop < size)
            )
        yield from last_items
        yield from self._inflate_until(size)

    def _inflate_until(self, stop_offset: int) -> Iterator[Chunk | SeekPoint]:
        members = self._members
        while self._offset < stop_offset:
            self._extend_boundaries()
            while self._boundaries and self._boundaries[0].offset <= self._offset:
                boundary = self._search_start = self._boundaries.popleft()
                if (boundary.offset, boundary.text_offset) == (self._offset, members.text_offset):
                    yield SeekPoint(boundary.text_offset, boundary.bit_offset, members.window)
                    members.chunk_bytes = _MIN_CHUNK_BYTES
            stop = min(self._boundaries[0].offset, stop_offset) if self._boundaries else stop_offset
            yield from self._inflate_bytes(min(stop - self._offset, _MAX_CHUNK_BYTES))

    def _inflate_bytes(self, size: int) -> Iterator[Chunk | SeekPoint]:
        try:
            for item in self._members.feed_data(self._read_bytes(self._offset, size)):
                if isinstance(item, Chunk):
                    self._offset += len(item.data)
                else:
                    self._search_start = _Boundary(self._offset, AT_HEADER, item.text_offset)
                yield item
        except _InflateError as error:
            message = f"invalid gzip data after byte {self._offset}: {error}"
            raise CorruptStreamError(message) from error

    def _extend_boundaries(self) -> None:
        start, spacing_bytes = self._search_start, self._spacing_bytes
        if start is None or self._boundaries:
            return
        distance = max(self._members.text_offset - start.text_offset, self._offset - start.offset)
        if distance > spacing_bytes // 4:
            if self._scan.copy_mode == "minimal" and spacing_bytes >= _MIN_SPACING_BYTES:
                data = self._read_bytes(start.offset, _SEARCH_BYTES)
                self._boundaries.extend(_find_boundaries(data, start, spacing_bytes))
            self._search_start = None

    def _read_bytes(self, offset: int, size: int) -> bytes:
        kept_offset = self._search_start.offset if self._search_start else offset
        del self._buffer[: kept_offset - self._buffer_offset]
        self._buffer_offset = kept_offset
        start = offset - kept_offset
        self._buffer += self._scan.stream.read(max(start + size - len(self._buffer), 0))
        return bytes(memoryview(self._buffer)[start : start + size])


def read_gzip_chunks(scan: FileScan) -> Iterator[Chunk | SeekPoint]:
    """Implements `CompressionCodec.read_chunks`."""
    return _FileReader(scan).read_chunks()


def _find_trailing_zeros(scan: FileScan) -> int:
    """Return the offset of the file's last zeros, or its size if they fit in a member's trailer."""
    stop, read_size = scan.size, _MIN_CHUNK_BYTES
    while stop:
        start = max(stop - read_size, 0)
        stop = start + len(scan.read_range(start, stop).rstrip(b"\0"))
        if stop > start:
            break
        read_size = min(16 * read_size, _SEARCH_BYTES)
    return stop if scan.size - stop > _TRAILER_BYTES else scan.size


@cache
def _build_invalid_suffix() -> bytes:
    """Return pseudorandom bytes, which end any deflate block and are then invalid.

    rapidgzip raises silently for invalid data, but prints a message if its input ends in a block.
    One block can exceed `_SEARCH_BYTES`: `igzip -0` writes a whole file as one.
    """
    return hashlib.shake_128().digest(1 << 20)


def _find_boundaries(data: bytes, start: _Boundary, spacing_bytes: int) -> Iterator[_Boundary]:
    """Yield boundaries about `spacing_bytes` apart in `data`, which begins at `start`."""
    import rapidgzip

    if start.bit_offset == AT_HEADER:
        stream = data.lstrip(PADDING_BYTES)
    else:
        stream = _SEARCH_PREFIX + _pad_data(data, start.bit_offset)
    # rapidgzip consumes spacing_bytes at a time.
    max_offset = len(stream) - (2 * spacing_bytes if len(data) == _SEARCH_BYTES else 0)
    suffix = _build_invalid_suffix() if len(data) == _SEARCH_BYTES else b""
    with rapidgzip.RapidgzipFile(io.BytesIO(stream + suffix), 1, chunk_size=spacing_bytes) as file:
        with suppress(ValueError, RuntimeError):  # The sequential pass reports any damage.
            for _ in range(_MAX_POINTS_PER_SEARCH):
                if (
                    not file.read(spacing_bytes)
                    or max(file.available_block_offsets()) > 8 * max_offset
                ):
                    break
        text_offsets = file.available_block_offsets()
    previous_text_offset = prefix_size = 0 if start.bit_offset == AT_HEADER else _WINDOW_BYTES
    for bit_count, text_offset in sorted(text_offsets.items()):
        if text_offset - previous_text_offset >= spacing_bytes // 3 and bit_count <= 8 * len(
            stream
        ):
            previous_text_offset = text_offset
            offset = start.offset + len(data) - len(stream) + bit_count // 8
            yield _Boundary(offset, bit_count % 8, start.text_offset + text_offset - prefix_size)


_CODEC = CompressionCodec(
    read_gzip_chunks,
    _decompress_range,
    _trim_window,
    _InflateError,
    spacing_bytes=1 << 20,
)
