"""zstd-compressed JSON Lines, read from frame headers and from block boundaries inside a frame.

Decompression starts inside a frame with a synthesized header and the window as a dictionary. The
Huffman table is restored too, but neither repeat offsets nor sequence tables (RFC 8878), so a
boundary is a seek point only if a trial reproduces the sequential output.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator
from typing import BinaryIO

import zstandard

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
    create_zstd_decompressor,
    thread_state,
    trim_window,
)
from exactstream.formats.compressed_scan import scan_compressed_file
from exactstream.formats.json_rows import AT_HEADER, JsonLinesDecoder

_SKIPPABLE_MAGIC_NUMBERS = range(0x184D2A50, 0x184D2A60)
_RLE_BLOCK_TYPE = 1
_COMPRESSED_BLOCK_TYPE = 2
_LITERALS_WITH_TREE, _LITERALS_WITHOUT_TREE = 2, 3
_LITERALS_SIZE_BITS = (10, 10, 14, 18)  # By size format. Only format 0 has a single stream.
_MAX_TREE_BYTES = 128  # A seek point's window starts with the Huffman tree, padded to this size.
_CHECKSUM_BYTES = 4
_MAX_PADDING_BYTES = 512  # More zeros than this may stand for frames that were never written.
_TRIAL_BLOCK_COUNT = 4

# Levels 1 to 8 use at most this window. Storing a larger one costs too much per seek point.
_WINDOW_LOG = 21
_MIN_SPACING_IN_WINDOWS = 3
_SYNTHESIZED_HEADER = zstandard.FRAME_HEADER + bytes([0, (_WINDOW_LOG - 10) << 3])


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    return scan_compressed_file(scan, _CODEC)


def create_decoder(options: ReadOptions) -> BlockDecoder:
    return JsonLinesDecoder(options, _CODEC.extract_text)


def _decompress_range(data: bytes, trailer_size: int, window: bytes, size: int) -> bytes:
    """Decompress `size` bytes from a header, or from inside a frame that has `trailer_size`."""
    text = b""
    if trailer_size != AT_HEADER:
        decompressor = _create_window_decompressor(window).decompressobj()
        text = decompressor.decompress(_synthesize_frame(data, window))
        if len(text) >= size:
            return text
        data = decompressor.unused_data[trailer_size:]
    reader = thread_state.zstd_decompressor.stream_reader(data, read_across_frames=True)
    return text + reader.read(size - len(text))


def _get_literals_type(block: bytes) -> int | None:
    is_compressed = len(block) > 3 and block[0] >> 1 & 3 == _COMPRESSED_BLOCK_TYPE
    return block[3] & 3 if is_compressed else None


def _get_tree_offset(block: bytes) -> int:
    """Return the size of the block header and the header of its Huffman-coded literals."""
    return 3 + (4 + 2 * _LITERALS_SIZE_BITS[block[3] >> 2 & 3]) // 8


def _synthesize_frame(data: bytes, window: bytes) -> bytes:
    """Prefix a frame header, and insert the Huffman tree into a first block that reuses it."""
    if _get_literals_type(data) != _LITERALS_WITHOUT_TREE or not (size_format := data[3] >> 2 & 3):
        return _SYNTHESIZED_HEADER + data
    tree = window[: 1 + (window[0] if window[0] < 128 else (window[0] - 126) // 2)]
    tree_offset = _get_tree_offset(data)
    sizes = int.from_bytes(data[3:tree_offset], "little") >> 4
    compressed_size, literal_count = divmod(sizes, 1 << _LITERALS_SIZE_BITS[size_format])
    fields = _LITERALS_WITH_TREE | 3 << 2 | literal_count << 4 | compressed_size + len(tree) << 22
    literals = fields.to_bytes(5, "little") + tree
    block_header = int.from_bytes(data[:3], "little") + (3 + len(literals) - tree_offset << 3)
    prefix = _SYNTHESIZED_HEADER + block_header.to_bytes(3, "little") + literals
    return prefix + memoryview(data)[tree_offset:]


def _create_window_decompressor(window: bytes) -> zstandard.ZstdDecompressor:
    dictionary = zstandard.ZstdCompressionDict(window, zstandard.DICT_TYPE_RAWCONTENT)
    return zstandard.ZstdDecompressor(dictionary)


def _trim_window(data: bytes, trailer_size: int, window: bytes) -> bytes:
    frame = _synthesize_frame(data, window)

    def decompress_head(window: bytes) -> bytes:
        return _create_window_decompressor(window).stream_reader(frame).read(len(window))

    return window[:_MAX_TREE_BYTES] + trim_window(window[_MAX_TREE_BYTES:], decompress_head)


def _read_chunks(scan: FileScan) -> Iterator[Chunk | SeekPoint]:
    stream, decompressor = scan.stream, create_zstd_decompressor()
    text_offset = 0
    try:
        while stream.tell() < scan.size:
            if (header := stream.read(1)) in PADDING_BYTES and stream.tell() > 1:
                _skip_trailing_padding(stream)
                return
            header += _read_exactly(stream, 4)
            if int.from_bytes(header[:4], "little") in _SKIPPABLE_MAGIC_NUMBERS:
                yield from _read_skippable_frame(stream, header)
                continue
            if not header.startswith(zstandard.FRAME_HEADER):
                raise zstandard.ZstdError(f"expected a frame header, got {header!r}")
            header += _read_exactly(stream, zstandard.frame_header_size(header) - len(header))
            yield Chunk(header)
            for item in _read_frame(scan, header, decompressor, text_offset):
                text_offset += len(item.text) if isinstance(item, Chunk) else 0
                yield item
            yield SeekPoint(text_offset)
    except zstandard.ZstdError as error:
        if "not enough memory" in str(error):
            raise MemoryError(str(error)) from error
        message = f"invalid zstd data before byte {stream.tell()}: {error}"
        raise CorruptStreamError(message) from error


def _skip_trailing_padding(stream: BinaryIO) -> None:
    padding = stream.read(_MAX_PADDING_BYTES)
    if len(padding) == _MAX_PADDING_BYTES or padding.strip(PADDING_BYTES):
        raise zstandard.ZstdError("expected a frame header, got zero bytes or whitespace")


def _read_exactly(stream: BinaryIO, size: int) -> bytes:
    if len(data := stream.read(size)) < size:
        raise DamagedFileError(
            f"truncated: the file ends inside a zstd frame, at byte {stream.tell()}"
        )
    return data


def _read_skippable_frame(stream: BinaryIO, header: bytes) -> Iterator[Chunk]:
    header += _read_exactly(stream, 8 - len(header))
    yield Chunk(header)
    for remaining_size in range(int.from_bytes(header[4:], "little"), 0, -zstandard.BLOCKSIZE_MAX):
        yield Chunk(_read_exactly(stream, min(remaining_size, zstandard.BLOCKSIZE_MAX)))


def _read_frame(
    scan: FileScan, header: bytes, decompressor: zstandard.ZstdDecompressor, text_offset: int
) -> Iterator[Chunk | SeekPoint]:
    parameters = zstandard.get_frame_parameters(header)
    trailer_size = _CHECKSUM_BYTES * parameters.has_checksum
    frame_decompressor = decompressor.decompressobj()
    frame_decompressor.decompress(header)

    def read_blocks() -> Iterator[Chunk]:
        while not frame_decompressor.eof:
            data = _read_exactly(scan.stream, 3)
            fields = int.from_bytes(data, "little")
            size = 1 if fields >> 1 & 3 == _RLE_BLOCK_TYPE else fields >> 3
            data += _read_exactly(scan.stream, size + trailer_size * (fields & 1))
            yield Chunk(data, frame_decompressor.decompress(data))

    spacing_bytes = scan.max_block_bytes // 2
    max_window_size = min(1 << _WINDOW_LOG, spacing_bytes // _MIN_SPACING_IN_WINDOWS)
    if scan.copy_mode != "minimal" or parameters.window_size > max_window_size:
        return read_blocks()
    return _insert_seek_points(
        read_blocks(), text_offset, parameters.window_size, trailer_size, spacing_bytes
    )


def _insert_seek_points(
    blocks: Iterator[Chunk],
    text_offset: int,
    window_size: int,
    trailer_size: int,
    spacing_bytes: int,
) -> Iterator[Chunk | SeekPoint]:
    """Add a seek point at the first boundary after each `spacing_bytes` that passes a trial."""
    upcoming_blocks: deque[Chunk] = deque()
    tree, window = b"", bytearray()
    next_trial_offset = text_offset + spacing_bytes
    try:
        for block in blocks:
            upcoming_blocks.append(block)
            if len(upcoming_blocks) < _TRIAL_BLOCK_COUNT:
                continue
            if text_offset >= next_trial_offset:
                point = SeekPoint(text_offset, trailer_size, tree.ljust(_MAX_TREE_BYTES) + window)
                # The minimum distance bounds the cost of trials in a frame of tiny blocks.
                next_trial_offset = text_offset + window_size // 64
                if _passes_trial(point, upcoming_blocks):
                    yield point
                    next_trial_offset = text_offset + spacing_bytes
            yield (block := upcoming_blocks.popleft())
            text_offset += len(block.text)
            if _get_literals_type(block.data) == _LITERALS_WITH_TREE:
                tree = block.data[_get_tree_offset(block.data) :][:_MAX_TREE_BYTES]
            window += block.text
            del window[:-window_size]
    except DamagedFileError:
        yield from upcoming_blocks
        raise
    yield from upcoming_blocks


def _passes_trial(point: SeekPoint, blocks: deque[Chunk]) -> bool:
    data, text = map(b"".join, zip(*blocks, strict=True))
    try:
        return _decompress_range(data, point.parameter, point.window, len(text)) == text
    except zstandard.ZstdError:
        return False


_CODEC = CompressionCodec(
    _read_chunks, _decompress_range, _trim_window, zstandard.ZstdError, spacing_bytes=6 << 20
)
