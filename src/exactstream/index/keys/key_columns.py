"""Computes the keys of rows that `key_columns` identify. See journal/key-columns.md.

Such a row's row key and content key are 63 bits of a hash of its key values, and its schema key has
further bits. A row that cannot be decoded is identified by its bytes, and has the schema key 0.
Changing a result here requires a new index version.
"""

from collections.abc import Sequence
from itertools import repeat
from numbers import Integral
from operator import itemgetter
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.keys.row_keys import CONTENT_KEY, OWN_KEY, ROW_KEY, SCHEMA_KEY
from exactstream.index.keys.value_digests import BAD_ROW
from exactstream.index.keys.value_keys import KEY_MASK

EXTRA_KEY_BITS = 28  # With them, two of 24 billion keys collide once in ten million builds.
_MAX_EXACT_FLOAT = 2**53
_encode_tuple = msgspec.msgpack.Encoder().encode


class InvalidKeyError(DataError):
    """A row has no usable value in a key column. Every rank of a build stops for it."""


class KeyHasher:
    """Hashes the key values of a file's consecutive rows."""

    def __init__(self, key_columns: Sequence[str]) -> None:
        self.key_columns = key_columns
        self._seed = xxh3_64_intdigest(_encode_tuple(key_columns))
        self._hashes: list[bytes] = []
        self._bad_indices: list[int] = []
        self._row_count = 0

    def add_rows(self, contents: Sequence[bytes], rows: Sequence[Any]) -> list[bytes]:
        """Return a hash for each of `rows`, which have `BAD_ROW` for the undecodable ones."""
        bad_indices = [index for index, row in enumerate(rows) if row is BAD_ROW]
        try:
            keys = self._encode_rows([r for r in rows if r is not BAD_ROW] if bad_indices else rows)
        except (TypeError, LookupError):
            for index, row in enumerate(rows, self._row_count):
                if row is not BAD_ROW:
                    self._check_row(row, index)
            raise
        for index in bad_indices:
            keys.insert(index, b"\xff" + contents[index])
        self._bad_indices += (len(self._hashes) + index for index in bad_indices)
        self._hashes += (hashes := list(map(xxh3_128_digest, keys, repeat(self._seed))))
        self._row_count += len(rows)
        return hashes

    @property
    def pending_row_count(self) -> int:
        return len(self._hashes)

    def pop_keys(self) -> IntArray:
        """Return the keys of the rows since the last call, up to their text keys."""
        first, second = np.frombuffer(b"".join(self._hashes), "<i8").reshape(-1, 2).T
        keys = np.zeros((len(first), OWN_KEY), np.int64)
        keys[:, ROW_KEY] = keys[:, CONTENT_KEY] = np.maximum(first & KEY_MASK, 1)
        keys[:, SCHEMA_KEY] = np.maximum(second & (1 << EXTRA_KEY_BITS) - 1, 1)
        keys[self._bad_indices, SCHEMA_KEY] = 0
        self._hashes, self._bad_indices = [], []
        return keys

    def _encode_rows(self, rows: Sequence[Any]) -> list[bytes]:
        columns = [_encode_values(list(map(itemgetter(name), rows))) for name in self.key_columns]
        return list(map(_encode_tuple, zip(*columns, strict=True))) if columns[1:] else columns[0]

    def _check_row(self, row: Any, row_index: int) -> None:
        for name in self.key_columns:
            if not isinstance(row, dict):
                reason = "has no columns"
            elif name not in row:
                reason = f"lacks {name!r}, and has only the columns {list(row)[:20]}"
            else:
                try:
                    _encode_value(row[name])
                    continue
                except TypeError as error:
                    reason = f"has {error} in {name!r}, expected a string, bytes or an integer"
            raise InvalidKeyError(
                f"its row at the zero-based index {row_index} {reason}. Each row needs a value in "
                f"key_columns={list(self.key_columns)}; repair the file, or leave it out with "
                "exclude (--exclude)"
            )


def _encode_values(values: list[Any]) -> list[bytes]:
    if (types := set(map(type, values))) == {int}:
        return _encode_integers(values)
    if types == {str}:
        return list(map(str.encode, values, repeat("utf-8"), repeat("surrogatepass")))
    return list(map(_encode_value, values))


def _encode_integers(values: list[int]) -> list[bytes]:
    return msgspec.json.encode(values)[1:-1].split(b",")


def _encode_value(value: Any) -> bytes:
    """A conversion can change a key's type, so 7, 7.0, "7" and b"7" are one key."""
    if isinstance(value, str):
        return value.encode(errors="surrogatepass")
    if isinstance(value, bytes):
        return value
    is_whole = isinstance(value, float) and value.is_integer() and abs(value) < _MAX_EXACT_FLOAT
    if is_whole or (isinstance(value, Integral) and not isinstance(value, bool)):
        return b"%d" % int(value)
    raise TypeError("null" if value is None else f"a value of type {type(value).__name__}")
