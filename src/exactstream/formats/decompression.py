"""Reads the start of a file that may be gzip or zstd, to find out what it holds."""

import gzip
import io
import zlib
from typing import BinaryIO, cast

import zstandard

from exactstream.formats.compressed import PADDING_BYTES, create_zstd_decompressor
from exactstream.formats.registry import MAGIC_BYTE_COUNT, find_format_by_magic

DECOMPRESSION_ERRORS = (gzip.BadGzipFile, EOFError, zlib.error, zstandard.ZstdError)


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
