"""Sequential readers of a file that may be gzip or zstd."""

import gzip
import io
import zlib
from collections.abc import Callable
from typing import Any, BinaryIO, cast

import zstandard

from exactstream.formats.compressed import PADDING_BYTES, create_zstd_decompressor
from exactstream.formats.registry import MAGIC_BYTE_COUNT, find_format_by_magic

DECOMPRESSION_ERRORS = (gzip.BadGzipFile, EOFError, zlib.error, zstandard.ZstdError)
_COMPRESSED_CHUNK_BYTES = 64 << 10


def open_decompressed(stream: BinaryIO) -> BinaryIO:
    """Return the content of all members or frames, or `stream` itself if it is not compressed."""
    format_name = find_format_by_magic(stream.read(MAGIC_BYTE_COUNT))
    stream.seek(0)
    if format_name == "jsonl_gzip":
        return cast(BinaryIO, gzip.GzipFile(fileobj=stream, mode="rb"))
    if format_name == "jsonl_zstd":
        decompressor = create_zstd_decompressor()
        reader = decompressor.stream_reader(stream, read_across_frames=True, closefd=False)
        return io.BufferedReader(cast(io.RawIOBase, reader))
    return stream


class _DecompressedFile(io.RawIOBase):
    """The text of consecutive gzip members or zstd frames, which zeros or whitespace may follow."""

    def __init__(self, stream: BinaryIO, create_decompressor: Callable[[], Any]) -> None:
        self._stream = stream
        self._create_decompressor = create_decompressor
        self._decompressor: Any = None  # None between members.
        self._unused_data = b""
        self._text = io.BytesIO()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while not (byte_count := self._text.readinto(buffer)):
            if not (data := self._unused_data or self._stream.read(_COMPRESSED_CHUNK_BYTES)):
                if self._decompressor:
                    raise EOFError("the file ends inside a gzip member or zstd frame")
                break
            self._text = io.BytesIO(self._decompress_chunk(data))
        return byte_count

    def _decompress_chunk(self, data: bytes) -> bytes:
        self._unused_data = b""
        if self._decompressor is None:
            if not (data := data.lstrip(PADDING_BYTES)):
                return b""
            self._decompressor = self._create_decompressor()
        text: bytes = self._decompressor.decompress(data)
        if self._decompressor.eof:
            self._unused_data, self._decompressor = self._decompressor.unused_data, None
        return text


def open_checked(stream: BinaryIO) -> BinaryIO:
    """Like `open_decompressed`, for a whole file. A truncated zstd frame also raises `EOFError`."""
    format_name = find_format_by_magic(stream.read(MAGIC_BYTE_COUNT))
    stream.seek(0)
    if format_name == "jsonl_gzip":
        return io.BufferedReader(_DecompressedFile(stream, lambda: zlib.decompressobj(wbits=31)))
    if format_name == "jsonl_zstd":
        decompressor = create_zstd_decompressor()
        return io.BufferedReader(_DecompressedFile(stream, decompressor.decompressobj))
    return stream


def starts_compressed_stream(head: bytes) -> bool:
    """Return whether valid gzip or zstd data follows the magic bytes at the start of `head`."""
    reader = open_decompressed(stream := io.BytesIO(head.rstrip(PADDING_BYTES)))
    byte_count = 0
    try:
        while reader is not stream and byte_count < len(head) and (line := reader.readline(256)):
            byte_count += len(line)
    except DECOMPRESSION_ERRORS as error:
        return isinstance(error, EOFError) and byte_count > 0
    return byte_count > 0
