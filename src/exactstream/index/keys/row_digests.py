"""Hashes the rows of a file. Changing a result here requires a new index version.

The *digest* of a file's first n rows is the XXH3-64 of row n, seeded with the digest of the rows
before it. It depends on neither the file's path and compression, nor its blocks and copies. With
`key_columns`, it covers only those, so a file whose other values are rewritten stays the same file.
"""

import re
from collections.abc import Callable, Mapping, Sequence
from functools import cache, partial
from itertools import repeat
from typing import Any, NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.formats.base import Block, BlockDecoder, FileRecord, IntArray, Payload, ReadOptions
from exactstream.formats.json_rows import WHITESPACE, JsonLinesDecoder, decode_lines, encode_lines
from exactstream.formats.registry import Decoders, load_format, remove_extension
from exactstream.formats.row_table import DecodedRows
from exactstream.formats.sized_rows import SampleDecoder
from exactstream.formats.token_blocks import TokenLayout
from exactstream.index.building.spool import SpoolWriter
from exactstream.index.keys.key_columns import KeyHasher
from exactstream.index.keys.row_keys import CONTENT_KEY, KeyWriter
from exactstream.index.keys.value_digests import BAD_ROW, ROW_ERRORS, compute_value_digests
from exactstream.storage import Store

# `sample_digest` covers the rows whose index has at most this many significant bits.
_SIGNIFICANT_BITS = 8
# A batch amortizes the NumPy calls, while its decoded rows stay in the CPU cache.
_BATCH_BYTES = 1 << 20
_BATCH_ROW_COUNT = 4096

DecodeRows = Callable[[Sequence[int]], list[Any]]
"""Takes ascending indices, and returns those rows or `BAD_ROW`."""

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
        content_digest: The same, but of whole rows also with key columns, like `head_digests`.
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
        self.set_key_columns(None, None)
        self.reset_digests()

    def set_key_columns(
        self, key_columns: Sequence[str] | None, sampled_columns: Sequence[str] | None
    ) -> None:
        """Call this before the first row. `sampled_columns` limit `sample_digest`."""
        self._sampled_columns = sampled_columns
        self._key_hasher = KeyHasher(key_columns) if key_columns else None

    def reset_digests(self) -> None:
        if self._key_hasher:
            self._key_hasher = KeyHasher(self._key_hasher.key_columns)
        self.row_count = 0
        self._next_head_row_count = 1
        self.digest = self.content_digest = 0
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
            "content_digest": self.content_digest if self._key_hasher else 0,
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
            self._spool.add_rows(
                encoder.encode_rows(block, _select_payload(encoder, block, payload))
            )
        if isinstance(decoder, SampleDecoder):
            codec = decoder.get_codec(_describe_hashed_samples(block.file))
            rows = decoder.split_block(block, payload)
            if isinstance(codec, TokenLayout):
                dtype = codec.dtype
                if not dtype.isnative:
                    rows = [np.frombuffer(row, dtype).byteswap().tobytes() for row in rows]
                self._add_samples(rows, partial(np.frombuffer, dtype=dtype.type))
            else:
                self._add_samples(rows, codec.decode_row)
        else:
            self._add_columnar_block(block, payload)

    def _add_columnar_block(self, block: Block, payload: Payload) -> None:
        def decode_block(decoder: BlockDecoder) -> list[Any]:
            selected = _select_payload(decoder, block, payload)
            return next(decoder.open_blocks([(block, selected)])).rows.decode_rows()[0]

        rows = key_rows = decode_block(_create_decoder(block.file.format_name))
        unknown_indices = [index for index, row in enumerate(rows) if row is None]
        if self._key_hasher and unknown_indices:  # A job may omit the invalid column.
            decoder = _create_decoder(block.file.format_name, tuple(self._key_hasher.key_columns))
            key_rows = [row or BAD_ROW for row in decode_block(decoder)]
        elif self._key_writer:
            self._unknown_indices += (len(self._rows) + index for index in unknown_indices)
        self._add_rows(list(map(_encode_row, rows)), partial(_select_rows, rows), key_rows)

    def add_lines(self, lines: Sequence[bytes]) -> None:
        """Hash the next rows of JSON Lines."""
        contents = list(map(bytes.rstrip, lines, repeat(WHITESPACE)))
        if self._spool:
            self._spool.add_rows(
                encode_lines(lines, decoded := decode_lines(contents), self._columns)
            )
            self._add_rows(contents, partial(_select_rows, _mark_bad_rows(decoded)))
        else:
            self._add_rows(
                contents, lambda i: _mark_bad_rows(decode_lines(_select_rows(contents, i)))
            )

    def _add_samples(self, contents: list[bytes], decode_row: Callable[[bytes], Any]) -> None:
        self._add_rows(contents, lambda ids: [_try_decoding(decode_row, contents[i]) for i in ids])

    def _add_rows(
        self, contents: list[bytes], decode_rows: DecodeRows, key_rows: list[Any] | None = None
    ) -> None:
        digests = _chain_digests(contents, self.content_digest)
        while (index := self._next_head_row_count - self.row_count) < len(digests):
            self.head_digests += (digests[index] & 0xFFFFFFFF,)
            self._next_head_row_count *= 16
        self.content_digest, row_counts = digests[-1], self._previous_row_counts
        if self._key_hasher:
            key_rows = key_rows or decode_rows(range(len(contents)))
            digests = _chain_digests(self._key_hasher.add_rows(contents, key_rows), self.digest)
        if row_counts and not row_counts.keys().isdisjoint(digests):
            pairs = enumerate(digests[1:], self.row_count + 1)
            self.prefix_digests += (key for count, key in pairs if row_counts.get(key) == count)
        self.digest, self.row_count = digests[-1], self.row_count + len(contents)
        self._add_values(contents, decode_rows)

    def _add_values(self, contents: list[bytes], decode_rows: DecodeRows) -> None:
        """Add the last rows to the batch, or only those of the sample if no key needs values."""
        start, sampled_indices = self.row_count - len(contents), []
        while (index := self._next_sampled_index) < self.row_count:
            sampled_indices.append(index - start)
            self._next_sampled_index += 1 << max(0, index.bit_length() - _SIGNIFICANT_BITS)
        indices: Sequence[int] = range(len(contents))
        if self._key_hasher or not self._key_writer:
            indices, sampled_indices = sampled_indices, list(range(len(sampled_indices)))
            contents = [contents[index] for index in indices]
        self._sampled_indices += (len(self._rows) + index for index in sampled_indices)
        self._contents += contents
        rows = decode_rows(indices)
        if names := self._sampled_columns:
            rows = [{n: row.get(n) for n in names} if type(row) is dict else row for row in rows]
        self._rows += rows
        self._batch_byte_count += sum(map(len, contents))
        row_count = self._key_hasher.pending_row_count if self._key_hasher else len(self._rows)
        if self._batch_byte_count >= _BATCH_BYTES or row_count >= _BATCH_ROW_COUNT:
            self._hash_batch()

    def _hash_batch(self) -> None:
        if self._rows:
            digests = compute_value_digests(self._contents, self._rows)
            self._sample += digests[self._sampled_indices, CONTENT_KEY].tolist()
            if not self._key_hasher:
                self._store_keys(digests)
        if self._key_hasher:
            self._store_keys(self._key_hasher.pop_keys())
        self._clear_batch()

    def _store_keys(self, digests: IntArray) -> None:
        if self._key_writer:
            if erased_keys := self._erased.value_keys:
                keys = digests[:, CONTENT_KEY:].ravel().tolist()
                self._has_erased_value |= not erased_keys.isdisjoint(keys)
            digests[self._unknown_indices] = 0  # These could not be read, so they match no row.
            self._key_writer.add_rows(digests)


def _chain_digests(contents: Sequence[bytes], digest: int) -> list[int]:
    """Return `digest`, and the digest after each of `contents`."""
    digests = [digest]
    # `map` reads each seed from the list just after `extend` has appended it.
    digests.extend(map(xxh3_64_intdigest, contents, digests))
    return digests


def _select_rows(rows: list[Any], indices: Sequence[int]) -> list[Any]:
    return rows if len(indices) == len(rows) else [rows[index] for index in indices]


def _select_payload(decoder: BlockDecoder, block: Block, payload: Payload) -> Payload:
    """Reduce a payload of all extents to the one that `decoder` expects."""
    if (extents := decoder.select_extents(block)) is block.extents:
        return payload
    return list(map(dict(zip(block.extents, payload, strict=True)).__getitem__, extents))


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
def _create_decoder(format_name: str, columns: tuple[str, ...] | None = None) -> BlockDecoder:
    return load_format(format_name).create_decoder(ReadOptions(columns, lists_as_numpy=True))
