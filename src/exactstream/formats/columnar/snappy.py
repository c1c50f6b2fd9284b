"""Random access inside one raw Snappy stream.

Common encoders compress each 64 KiB fragment of their input with no reference to earlier ones, so
decoding can start at a fragment. The format does not promise this. `SnappyPage` therefore decodes
every fragment alone and compares the result with the sequential output.
"""

import io

import cramjam

from exactstream.formats.columnar.thrift import ThriftReader, encode_varint

FRAGMENT_BYTES = 1 << 16
_MAX_COMPRESSED_FRAGMENT_BYTES = 32 + FRAGMENT_BYTES + FRAGMENT_BYTES // 6
_MAX_INLINE_LITERAL_BYTES = 60
_MAX_ATTEMPT_COUNT = 8


def decompress_elements(elements: bytes | memoryview, decoded_size: int) -> bytes:
    """Decode a run of Snappy elements, which lacks the length preamble of a whole stream."""
    output = io.BytesIO(bytes(decoded_size))  # Its `getvalue` makes no copy.
    cramjam.snappy.decompress_raw_into(encode_varint(decoded_size) + elements, output.getbuffer())
    return output.getvalue()


def _parse_element(stream: bytes, offset: int) -> tuple[int, int]:
    """Return the encoded size and the decoded size of the element at `offset`."""
    tag = stream[offset]
    kind, length = tag & 3, (tag >> 2) + 1
    if kind == 1:
        return 2, 4 + (tag >> 2 & 7)
    if kind:
        return 2 * kind - 1, length
    header_size = 1 + max(0, length - _MAX_INLINE_LITERAL_BYTES)
    if header_size > 1:
        length = int.from_bytes(stream[offset + 1 : offset + header_size], "little") + 1
    return header_size + length, length


# `_parse_element` by tag, or None for a long literal, whose length follows the tag.
_SIZES = [
    _parse_element(bytes([tag]), 0) if tag & 3 or tag >> 2 < _MAX_INLINE_LITERAL_BYTES else None
    for tag in range(256)
]


class SnappyPage:
    """Maps ranges of a valid stream's output to independently decodable ranges of the stream."""

    def __init__(self, stream: bytes, decoded: memoryview) -> None:
        self._stream = stream
        self._decoded = decoded
        preamble = ThriftReader(stream)
        preamble.read_varint()
        self._fragment_offsets = [preamble.offset]

    def find_fragments(self) -> bool:
        """Locate every fragment, and return whether each one decodes alone."""
        for start in range(0, len(self._decoded), FRAGMENT_BYTES):
            end_offset = self._find_fragment_end(self._fragment_offsets[-1], start)
            if end_offset is None:
                return False
            self._fragment_offsets.append(end_offset)
        return True

    def find_boundary(self, decoded_offset: int) -> tuple[int, int]:
        """Return the first element boundary at or after `decoded_offset`, in stream and output."""
        fragment_index = min(decoded_offset // FRAGMENT_BYTES, len(self._fragment_offsets) - 1)
        offset, position = self._fragment_offsets[fragment_index], fragment_index * FRAGMENT_BYTES
        if decoded_offset >= len(self._decoded):
            return len(self._stream), len(self._decoded)
        stream = self._stream
        while position < decoded_offset:
            encoded_size, decoded_size = _SIZES[stream[offset]] or _parse_element(stream, offset)
            offset += encoded_size
            position += decoded_size
        return offset, position

    def _find_fragment_end(self, offset: int, start: int) -> int | None:
        stop = start + FRAGMENT_BYTES
        expected = self._decoded[start:stop].tobytes()
        for end_offset in self._search_literal(offset, stop):
            if self._decodes_to(offset, end_offset, expected):
                return end_offset
        end_offset, _ = self.find_boundary(stop)
        return end_offset if self._decodes_to(offset, end_offset, expected) else None

    def _search_literal(self, offset: int, decoded_offset: int) -> list[int]:
        """Guess where the fragment at `decoded_offset` starts, without parsing the previous one.

        It must start with a literal, so the stream holds a literal tag and then the fragment's
        first bytes. Longer literals are less likely to match by chance, and come first.
        """
        stream, prefix = self._stream, self._decoded[decoded_offset:][:_MAX_INLINE_LITERAL_BYTES]
        limit = offset + _MAX_COMPRESSED_FRAGMENT_BYTES
        candidates = []
        match = offset + 3
        while prefix and (match := stream.find(prefix[:4], match + 1, limit)) >= 0:
            for header_size in (1, 2, 3):
                encoded_size, length = _parse_element(stream, match - header_size)
                if encoded_size == header_size + length and stream.startswith(
                    prefix[:length], match
                ):
                    candidates.append((-length, match - header_size))
        return [candidate for _, candidate in sorted(candidates)[:_MAX_ATTEMPT_COUNT]]

    def _decodes_to(self, offset: int, end_offset: int, expected: bytes) -> bool:
        try:
            decoded = decompress_elements(self._stream[offset:end_offset], len(expected))
        except cramjam.DecompressionError:
            return False
        return decoded == expected
