"""Hashes the rows of a file. Changing a result here requires a new index version.

The *digest* of a file's first n rows is the XXH3-64 of row n, seeded with the digest of the rows
before it. It depends on neither the file's path and compression, nor its blocks and copies.
"""

import re
from collections.abc import Callable, Mapping, Sequence
from functools import cache, partial
from itertools import repeat
from typing import Any, NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.formats.base import Block, BlockDecoder, FileRecord, Payload, ReadOptions
from exactstream.formats.json_rows import WHITESPACE, JsonLinesDecoder, decode_lines, encode_lines
from exactstream.formats.registry import Decoders, load_format, remove_extension
from exactstream.formats.row_table import DecodedRows
from exactstream.formats.sized_rows import SampleDecoder
from exactstream.formats.token_blocks import TokenLayout
from exactstream.index.row_keys import CONTENT_KEY, KeyWriter
from exactstream.index.spool import SpoolWriter
from exactstream.index.value_digests import BAD_ROW, ROW_ERRORS, compute_value_digests
from exactstream.storage import Store

# `sample_digest` covers the rows whose index has at most this many significant bits.
_SIGNIFICANT_BITS = 8
# A batch amortizes the NumPy calls, while its decoded rows stay in the CPU cache.
_BATCH_BYTES = 1 << 20
_BATCH_ROW_COUNT = 4096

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
        *,
        spool: SpoolWriter | None = None,
        columns: Sequence[str] | None = None,
    ) -> None:
        """`previous_row_counts` maps the digest of each earlier file to its row count.

        `spool` receives the `columns` of each row as a shuffled copy stores them.
        """
        self._spool, self._columns = spool, columns
        self._copy_decoders = Decoders(ReadOptions(columns))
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
        if self._spool:
            self._spool.discard_rows()
        self._clear_batch()

    def _clear_batch(self) -> None:
        self._contents: list[bytes] = []
        self._rows: list[Any] = []
        self._sampled_indices: list[int] = []
        self._unknown_indices: list[int] = []
        self._batch_byte_count = 0

    def write_keys(self) -> None:
        """Complete the file's keys in `key_store`, after its last row."""
        assert self._key_writer
        self._hash_batch()
        self._key_writer.finish_file(self.digest)

    def may_have_erased_rows(self, path: str) -> bool:
        """Compare the rows so far with `erased`. Their values count only with `key_store`."""
        self._hash_batch()
        return (
            self._has_erased_value
            or not self._erased.digests.isdisjoint([*self.prefix_digests, self.digest])
            or (not self.prefix_digests and remove_extension(path) in self._erased.paths)
        )

    def get_digests(self) -> dict[str, Any]:
        """Return the fields of `IndexedFile` that the rows determine."""
        self._hash_batch()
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
            return
        if self._spool:
            encoder = self._copy_decoders[block.file.format_name]
            parts = dict(zip(block.extents, payload, strict=True))
            selected_parts = [parts[extent] for extent in encoder.select_extents(block)]
            self._spool.add_rows(encoder.encode_rows(block, selected_parts))
        if isinstance(decoder, SampleDecoder):
            codec = decoder.get_codec(_describe_hashed_samples(block.file))
            rows = decoder.split_block(block, payload)
            if isinstance(codec, TokenLayout):
                dtype = codec.dtype
                if not dtype.isnative:
                    rows = [np.frombuffer(row, dtype).byteswap().tobytes() for row in rows]
                self._add_rows(rows, partial(np.frombuffer, dtype=dtype.type))
            else:
                self._add_rows(rows, codec.decode_row)
        else:
            values = next(decoder.open_blocks([(block, payload)])).rows.decode_rows()[0]
            self._add_contents(contents := list(map(_encode_row, values)))
            if self._key_writer:
                start = len(self._rows)
                self._unknown_indices += (i for i, v in enumerate(values, start) if v is None)
            self._add_values(contents, lambda indices: [values[index] for index in indices])

    def add_lines(self, lines: Sequence[bytes]) -> None:
        """Hash the next rows of JSON Lines."""
        contents = list(map(bytes.rstrip, lines, repeat(WHITESPACE)))
        self._add_contents(contents)
        decoded = decode_lines(contents) if self._spool else None
        if self._spool and decoded:
            self._spool.add_rows(encode_lines(lines, decoded, self._columns))

        def decode_rows(indices: Sequence[int]) -> list[Any]:
            if decoded and len(indices) == len(contents):
                return _mark_bad_rows(decoded)
            return _mark_bad_rows(decode_lines([contents[index] for index in indices]))

        self._add_values(contents, decode_rows)

    def _add_rows(self, contents: Sequence[bytes], decode_row: Callable[[bytes], Any]) -> None:
        self._add_contents(contents)
        self._add_values(
            contents, lambda ids: [_try_decoding(decode_row, contents[i]) for i in ids]
        )

    def _add_contents(self, contents: Sequence[bytes]) -> None:
        digest, digests, row_counts = self.digest, [], self._previous_row_counts
        for content in contents:
            digests.append(digest := xxh3_64_intdigest(content, digest))
        if row_counts and not row_counts.keys().isdisjoint(digests):
            pairs = enumerate(digests, self.row_count + 1)
            self.prefix_digests += (key for count, key in pairs if row_counts.get(key) == count)
        while (index := self._next_head_row_count - self.row_count - 1) < len(digests):
            self.head_digests += (digests[index] & 0xFFFFFFFF,)
            self._next_head_row_count *= 16
        self.digest, self.row_count = digest, self.row_count + len(digests)

    def _add_values(
        self, contents: Sequence[bytes], decode_rows: Callable[[Sequence[int]], list[Any]]
    ) -> None:
        """Add the last rows to the batch, or without `key_store` only those of the sample."""
        start, sampled_indices = self.row_count - len(contents), []
        while (index := self._next_sampled_index) < self.row_count:
            sampled_indices.append(index - start)
            self._next_sampled_index += 1 << max(0, index.bit_length() - _SIGNIFICANT_BITS)
        indices: Sequence[int] = range(len(contents))
        if not self._key_writer:
            indices, sampled_indices = sampled_indices, list(range(len(sampled_indices)))
            contents = [contents[index] for index in indices]
        self._sampled_indices += (len(self._rows) + index for index in sampled_indices)
        self._contents += contents
        self._rows += decode_rows(indices)
        self._batch_byte_count += sum(map(len, contents))
        if self._batch_byte_count >= _BATCH_BYTES or len(self._rows) >= _BATCH_ROW_COUNT:
            self._hash_batch()

    def _hash_batch(self) -> None:
        if not self._rows:
            return
        digests = compute_value_digests(self._contents, self._rows)
        self._sample += digests[self._sampled_indices, CONTENT_KEY].tolist()
        if self._key_writer:
            if erased_keys := self._erased.value_keys:
                keys = digests[:, CONTENT_KEY:].ravel().tolist()
                self._has_erased_value |= not erased_keys.isdisjoint(keys)
            digests[self._unknown_indices] = 0  # These could not be read, so they match no row.
            self._key_writer.add_rows(digests)
        self._clear_batch()


def _try_decoding(decode_row: Callable[[bytes], Any], content: bytes) -> Any:
    try:
        return decode_row(content)
    except ROW_ERRORS:
        return BAD_ROW


def _mark_bad_rows(decoded: DecodedRows) -> list[Any]:
    rows, errors = decoded
    for index in errors:
        rows[index] = BAD_ROW
    return rows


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
