"""Hashes the rows of a file. Changing a result here requires a new index version.

The *digest* of a file's first n rows is the XXH3-64 of row n, seeded with the digest of the rows
before it. It depends on neither the file's path and compression, nor its blocks and copies.
"""

import re
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import cache
from itertools import repeat
from typing import Any, NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.formats.base import Block, BlockDecoder, FileRecord, Payload, ReadOptions
from exactstream.formats.json_rows import WHITESPACE, JsonLinesDecoder, decode_line
from exactstream.formats.registry import load_format, remove_extension
from exactstream.formats.sized_rows import SampleDecoder
from exactstream.formats.token_blocks import TokenLayout
from exactstream.index.row_keys import (
    CONTENT_KEY,
    KeyWriter,
    compute_value_digests,
)
from exactstream.storage import Store

# `sample_digest` covers the rows whose index has at most this many significant bits.
_SIGNIFICANT_BITS = 8

_encode_row = msgspec.msgpack.Encoder(enc_hook=np.ndarray.tobytes).encode


class ErasedContent(NamedTuple):
    """The files with erased rows, by digest and by path without extension, and those rows' keys."""

    digests: frozenset[int] = frozenset()
    paths: frozenset[str] = frozenset()
    value_keys: frozenset[int] = frozenset()


class RowHasher:
    """Computes a file's digests and keys, and finds the earlier files whose rows it begins with.

    Attributes:
        digest: Of all rows so far.
        head_digests: The low 32 bits of the digests of the first 1, 16, 256 and so on rows.
        prefix_digests: The keys of `previous_row_counts` that matched, shortest prefix first.
    """

    def __init__(
        self,
        previous_row_counts: Mapping[int, int],
        key_store: Store | None = None,
        erased: ErasedContent | None = None,
    ) -> None:
        """`previous_row_counts` maps the digest of each earlier file to its row count."""
        self._previous_row_counts, self._key_store = previous_row_counts, key_store
        self._erased = erased or ErasedContent()
        self._has_erased_value = False
        self.reset_digests()

    def reset_digests(self) -> None:
        self.row_count = 0
        self._next_head_row_count = 1
        self.digest = 0
        self.head_digests: tuple[int, ...] = ()
        self.prefix_digests: list[int] = []
        self._key_writer = KeyWriter(self._key_store) if self._key_store else None
        self._sample: list[int] = []
        self._next_sampled_index = 0

    def write_keys(self) -> None:
        """Complete the file's keys in `key_store`, after its last row."""
        assert self._key_writer
        self._key_writer.finish_file(self.digest)

    def may_have_erased_rows(self, path: str) -> bool:
        """Compare the rows so far with `erased`. Their values count only with `key_store`."""
        return (
            self._has_erased_value
            or not self._erased.digests.isdisjoint([*self.prefix_digests, self.digest])
            or (not self.prefix_digests and remove_extension(path) in self._erased.paths)
        )

    def get_digests(self) -> dict[str, Any]:
        """Return the fields of `IndexedFile` that the rows determine."""
        row_digests = np.array([self.row_count, *self._sample], "<i8")
        return {
            "digest": self.digest,
            "head_digests": self.head_digests,
            "sample_digest": xxh3_64_intdigest(row_digests.data),
        }

    def add_block(self, block: Block, payload: Payload) -> None:
        """Hash the file's next block. `payload` holds all of its extents."""
        decoder = _create_decoder(block.file.format_name)
        if isinstance(decoder, JsonLinesDecoder):
            self.add_lines(decoder.extract_lines(block, payload))
        elif isinstance(decoder, SampleDecoder):
            codec = decoder.get_codec(_describe_hashed_samples(block.file))
            rows = decoder.split_block(block, payload)
            if isinstance(codec, TokenLayout):
                dtype = codec.dtype
                if not dtype.isnative:
                    rows = [np.frombuffer(row, dtype).byteswap().tobytes() for row in rows]
                self.add_rows(rows, lambda index: np.frombuffer(rows[index], dtype.type))
            else:
                self.add_rows(rows, lambda index: codec.decode_row(rows[index]))
        else:
            values = next(decoder.open_blocks([(block, payload)])).rows.decode_rows()[0]
            unknown_indices = {index for index, value in enumerate(values) if value is None}
            self.add_rows(list(map(_encode_row, values)), values.__getitem__, unknown_indices)

    def add_lines(self, lines: Iterable[bytes]) -> None:
        """Hash the next rows of JSON Lines."""
        rows = list(map(bytes.rstrip, lines, repeat(WHITESPACE)))
        self.add_rows(rows, lambda index: decode_line(rows[index]))

    def add_rows(
        self,
        contents: Sequence[bytes],
        decode_row: Callable[[int], Any],
        unknown_indices: Collection[int] = (),
    ) -> None:
        """Hash the file's next rows. `decode_row` takes an index into `contents`.

        The rows of `unknown_indices` could not be read, so they get no keys and match no row.
        """
        digest, row_count, erased_keys = self.digest, self.row_count, self._erased.value_keys
        for index in range(len(contents)):
            is_sampled = row_count + index == self._next_sampled_index
            if self._key_writer or is_sampled:
                digests = compute_value_digests(contents, index, decode_row)
            if self._key_writer:
                self._key_writer.add_row([] if index in unknown_indices else digests)
                if erased_keys and not erased_keys.isdisjoint(digests[CONTENT_KEY:]):
                    self._has_erased_value = True
            if is_sampled:
                self._sample.append(digests[CONTENT_KEY])
                shift = self._next_sampled_index.bit_length() - _SIGNIFICANT_BITS
                self._next_sampled_index += 1 << max(0, shift)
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


def _describe_hashed_samples(file: FileRecord) -> FileRecord:
    """Omit the path, which a WebDataset row would have as a value, and keep MDS images as bytes."""
    context = file.context
    if file.format_name == "mds":
        columns = msgspec.msgpack.decode(context)
        columns["column_encodings"] = [
            "bytes" if re.search("jpeg|png|pil", name) else name
            for name in columns["column_encodings"]
        ]
        context = msgspec.msgpack.encode(columns)
    return msgspec.structs.replace(file, path="", context=context)


@cache
def _create_decoder(format_name: str) -> BlockDecoder:
    return load_format(format_name).create_decoder(ReadOptions(lists_as_numpy=True))
