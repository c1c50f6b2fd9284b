"""Messages between two workers: a header with the size and two checksums, and then the body.

The checksum of a reply also covers its `request`, so a reply that is repeated, or that follows a
lost one, counts as corrupt instead of answering another request.
"""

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


def take_body(buffer: bytearray, request: bytes, max_body_bytes: int) -> bytes | None:
    """Remove the first frame of `buffer` if it is complete, or raise `CorruptFrameError`."""
    if len(buffer) < HEADER_BYTES:
        return None
    size, checksum = _decode_header(bytes(buffer[:HEADER_BYTES]), max_body_bytes)
    if len(buffer) < HEADER_BYTES + size:
        return None
    body = bytes(memoryview(buffer)[HEADER_BYTES : HEADER_BYTES + size])
    del buffer[: HEADER_BYTES + size]
    return _check_body(body, request, checksum)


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
