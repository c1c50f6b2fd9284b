"""Messages between two workers: a header with the size and two checksums, and then the body.

The checksum of a reply also covers its `request`, so a reply that is repeated, or that follows a
lost one, counts as corrupt instead of answering another request.
"""

import asyncio
import struct

import xxhash

MAX_BODY_BYTES = 512 << 20
_HEADER = struct.Struct("<QQ")  # The body's size and checksum. The header's own checksum follows.
HEADER_BYTES = _HEADER.size + 4


class CorruptFrameError(ConnectionError):
    """A frame has a wrong checksum or exceeds its size limit."""


def encode_frame(body: bytes, request: bytes = b"") -> bytes:
    header = _HEADER.pack(len(body), _compute_checksum(body, request))
    return b"".join((header, xxhash.xxh32_digest(header), body))


def decode_frame(frame: bytes, request: bytes = b"") -> bytes:
    """Return the body, or raise `CorruptFrameError`."""
    _, checksum = _decode_header(frame[:HEADER_BYTES], MAX_BODY_BYTES)
    return _check_body(frame[HEADER_BYTES:], request, checksum)


def get_frame_size(data: bytes | bytearray) -> int:
    """Return the size of the frame whose header starts `data`, or raise `CorruptFrameError`."""
    return HEADER_BYTES + _decode_header(bytes(data[:HEADER_BYTES]), MAX_BODY_BYTES)[0]


async def read_frame(
    reader: asyncio.StreamReader, max_body_bytes: int, timeout_seconds: float | None, request: bytes
) -> bytes:
    """Return the next body, or raise `OSError`. The timeout restarts whenever data arrives."""
    header = await _read_bytes(reader, HEADER_BYTES, timeout_seconds)
    size, checksum = _decode_header(header, max_body_bytes)
    return _check_body(await _read_bytes(reader, size, timeout_seconds), request, checksum)


def _compute_checksum(body: bytes, request: bytes) -> int:
    return xxhash.xxh3_64_intdigest(body, xxhash.xxh3_64_intdigest(request))


def _decode_header(header: bytes, max_body_bytes: int) -> tuple[int, int]:
    if xxhash.xxh32_digest(header[: _HEADER.size]) != header[_HEADER.size :]:
        raise CorruptFrameError("the header of a message has a wrong checksum")
    size, checksum = _HEADER.unpack_from(header)
    if size > max_body_bytes:
        raise CorruptFrameError(f"a message of {size} bytes exceeds the limit of {max_body_bytes}")
    return size, checksum


def _check_body(body: bytes, request: bytes, checksum: int) -> bytes:
    if _compute_checksum(body, request) != checksum:
        raise CorruptFrameError("the body of a message has a wrong checksum")
    return body


async def _read_bytes(
    reader: asyncio.StreamReader, size: int, timeout_seconds: float | None
) -> bytes:
    parts = []
    while size:
        async with asyncio.timeout(timeout_seconds):
            parts.append(await reader.read(size))
        if not parts[-1]:
            raise ConnectionResetError("the peer closed the connection")
        size -= len(parts[-1])
    return b"".join(parts)
