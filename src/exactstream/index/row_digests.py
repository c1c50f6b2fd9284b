"""Hashes the rows of a file. Changing a result here requires a new index version.

The *digest* of a file's first n rows is the XXH3-64 of row n, seeded with the digest of the rows
before it. It depends on neither the file's path and compression, nor its blocks and copies.
"""

from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from itertools import repeat

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.formats.base import Block, BlockDecoder, Buffer, Payload, ReadOptions
from exactstream.formats.json_rows import WHITESPACE, JsonLinesDecoder
from exactstream.formats.registry import load_format
from exactstream.formats.sized_rows import SampleDecoder
from exactstream.formats.token_blocks import TokenLayout

_encode_row = msgspec.msgpack.Encoder(enc_hook=np.ndarray.tobytes).encode


class RowHasher:
    """Computes a file's digest, and finds the earlier files whose rows it begins with.

    Attributes:
        digest: Of all rows so far.
        head_digests: The low 32 bits of the digests of the first 1, 16, 256 and so on rows.
        prefix_digests: The keys of `previous_row_counts` that matched, shortest prefix first.
    """

    def __init__(self, previous_row_counts: Mapping[int, int]) -> None:
        """`previous_row_counts` maps the digest of each earlier file to its row count."""
        self._previous_row_counts = previous_row_counts
        self.reset_digests()

    def reset_digests(self) -> None:
        self.row_count = 0
        self._next_head_row_count = 1
        self.digest = 0
        self.head_digests: tuple[int, ...] = ()
        self.prefix_digests: list[int] = []

    def add_block(self, block: Block, payload: Payload) -> None:
        """Hash the file's next block. `payload` holds all of its extents."""
        self.add_rows(iterate_row_contents(block, payload))

    def add_lines(self, lines: Iterable[bytes]) -> None:
        """Hash the next rows of JSON Lines."""
        self.add_rows(_strip_lines(lines))

    def add_rows(self, contents: Iterable[Buffer]) -> None:
        """Hash the file's next rows, given in the form that `iterate_row_contents` yields."""
        digest, row_count = self.digest, self.row_count
        find_row_count = self._previous_row_counts.get
        for content in contents:
            digest = xxh3_64_intdigest(content, digest)
            row_count += 1
            if find_row_count(digest) == row_count:
                self.prefix_digests.append(digest)
            if row_count == self._next_head_row_count:
                self.head_digests += (digest & 0xFFFFFFFF,)
                self._next_head_row_count *= 16
        self.digest, self.row_count = digest, row_count


def iterate_row_contents(block: Block, payload: Payload) -> Iterator[Buffer]:
    """Yield the bytes that identify each row: its line, its stored bytes, or its column values."""
    decoder = _create_decoder(block.file.format_name)
    if isinstance(decoder, JsonLinesDecoder):
        return _strip_lines(decoder.extract_lines(block, payload))
    if not isinstance(decoder, SampleDecoder):
        return map(_encode_row, next(decoder.open_blocks([(block, payload)])).rows.decode_rows()[0])
    codec, rows = decoder.get_codec(block.file), decoder.split_block(block, payload)
    if isinstance(codec, TokenLayout) and not codec.dtype.isnative:
        return (np.frombuffer(row, codec.dtype).byteswap().tobytes() for row in rows)
    return iter(rows)


def _strip_lines(lines: Iterable[bytes]) -> Iterator[bytes]:
    return map(bytes.rstrip, lines, repeat(WHITESPACE))


@cache
def _create_decoder(format_name: str) -> BlockDecoder:
    return load_format(format_name).create_decoder(ReadOptions(lists_as_numpy=True))
