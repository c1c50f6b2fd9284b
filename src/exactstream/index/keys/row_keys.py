"""Stores the keys by which a row is found in any other file and format.

The *row key* hashes each value with its column, the *content key* only the values, and the *schema
key* the column names. `value_keys.py` describes the others.
Changing a result here requires a new index version. See journal/row-keys.md.
"""

from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress

import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.keys.value_keys import KEY_MASK, VALUE_KEY_COUNT, select_value_keys
from exactstream.index.layout import KEY_DIRECTORY, decode_object, encode_object, get_key_name
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store
from exactstream.threads import map_requests

# The indices of a row's keys. The value keys are padded with 0.
SCHEMA_KEY, ROW_KEY, CONTENT_KEY, TEXT_KEY, OWN_KEY, FIRST_VALUE_KEY = range(6)
KEY_COUNT = FIRST_VALUE_KEY + VALUE_KEY_COUNT
_CHUNK_ROW_COUNT = 1 << 16
EMPTY_CONTENT_KEY = xxh3_64_intdigest(b"\0") & KEY_MASK  # Of a row without values, in any format.


class KeyWriter:
    """Stores the keys of one file, with two chunks of rows in memory."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._chunk_hashes: list[int] = []
        self._parts: list[IntArray] = []
        self._pending_row_count = 0

    def add_rows(self, digests: IntArray) -> None:
        """Add a result of `compute_value_digests`, or of `KeyHasher.pop_keys`."""
        while len(digests):
            if self._pending_row_count == _CHUNK_ROW_COUNT:
                data = encode_object(([], self._encode_chunk()))
                self._chunk_hashes.append(xxh3_64_intdigest(data))
                self._store.write_object(get_key_name(self._chunk_hashes[-1]), data)
                self._pending_row_count = 0
            self._parts.append(part := digests[: _CHUNK_ROW_COUNT - self._pending_row_count])
            self._pending_row_count += len(part)
            digests = digests[len(part) :]

    def finish_file(self, file_digest: int) -> None:
        if self._pending_row_count:
            data = encode_object((self._chunk_hashes, self._encode_chunk()))
            self._store.write_object(get_key_name(file_digest), data)

    def _encode_chunk(self) -> bytes:
        row_count, widths = sum(map(len, self._parts)), (part.shape[1] for part in self._parts)
        digests, start = np.zeros((row_count, max(widths)), np.int64), 0
        for part in self._parts:
            digests[start : (start := start + len(part)), : part.shape[1]] = part
        # A short last chunk needs the rows before it to show which values its file's rows share.
        self._parts = [digests := digests[-_CHUNK_ROW_COUNT:]]
        values = np.zeros((KEY_COUNT - OWN_KEY, len(digests)), np.int64).T
        if digests.shape[1] > OWN_KEY:
            values = select_value_keys(digests[:, OWN_KEY:], *digests[:, [ROW_KEY, CONTENT_KEY]].T)
        keys = np.vstack([digests.T[:OWN_KEY], values.T])[:, -self._pending_row_count :]
        return zstandard.compress(keys.astype("<i8", copy=False).tobytes(), 1)


def list_keyed_digests(store: Store) -> set[int]:
    """Return a set with the `IndexedFile.digest` of every file whose keys `store` has."""
    digests = set()
    for info in store.list_objects(KEY_DIRECTORY):
        with suppress(ValueError):  # Another program's object.
            digests.add(int(info.name.removeprefix(f"{KEY_DIRECTORY}/"), 16))
    return digests


def _read_key_object(store: Store, object_hash: int) -> tuple[list[int], bytes]:
    """Return the hashes that name a file's earlier chunks, and the keys of one chunk."""
    name = get_key_name(object_hash)
    return decode_object(store.read_object(name), tuple[list[int], bytes], name)


def iterate_file_keys(
    store: Store, file_digest: int, rows: RowRanges
) -> Iterator[tuple[IntArray, IntArray]]:
    """Yield the indices and the keys of a file's `rows`, by chunk.

    Raises:
        FileNotFoundError: An object is missing.
        DataError: An object is damaged.
    """
    chunk_hashes, last_chunk = _read_key_object(store, file_digest)
    for number, chunk_hash in enumerate([*chunk_hashes, None]):
        start = number * _CHUNK_ROW_COUNT
        if (part := rows.slice_rows(start, start + _CHUNK_ROW_COUNT)).row_count:
            data = last_chunk if chunk_hash is None else _read_key_object(store, chunk_hash)[1]
            keys = np.frombuffer(zstandard.decompress(data), "<i8").reshape(KEY_COUNT, -1).T
            if part.row_count == len(keys):
                yield np.arange(start, start + len(keys)), keys
            else:
                indices = part.find_row_ids(np.arange(part.row_count))
                yield start + indices, keys[indices]


def delete_damaged_keys(store: Store, file_digests: Collection[int]) -> bool:
    """Return whether the keys of any of those files were damaged."""

    def check_file(file_digest: int) -> bool:
        try:
            for chunk_hash in _read_key_object(store, file_digest)[0]:
                _read_key_object(store, chunk_hash)
        except (FileNotFoundError, DataError):
            store.delete_objects([get_key_name(file_digest)])
            return True
        return False

    digests = list(list_keyed_digests(store).intersection(file_digests)) if file_digests else []
    return any(map_requests(check_file, digests, is_concurrent=store.has_high_latency))


def copy_file_keys(source: Store, target: Store, file_digests: Iterable[int]) -> None:
    """Copy the keys that `target` lacks. Damaged ones stay missing there."""

    def copy_file(file_digest: int) -> None:
        with suppress(FileNotFoundError, DataError):
            for object_hash in [*_read_key_object(source, file_digest)[0], file_digest]:
                data = encode_object(_read_key_object(source, object_hash))
                target.write_object(get_key_name(object_hash), data)

    missing_digests = set(file_digests) - list_keyed_digests(target)
    map_requests(copy_file, list(missing_digests - {0}), is_concurrent=True)
