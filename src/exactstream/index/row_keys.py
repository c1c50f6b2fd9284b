"""Computes and stores the keys by which a row is found in any other file and format.

The *row key* hashes each value with its column, the *content key* only the values, and the *schema
key* the column names. `value_keys.py` describes the others.
Changing a result here requires a new index version. See journal/row-keys.md.
"""

from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import date, time, timedelta
from numbers import Number
from typing import Any

import numpy as np
import zstandard
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.layout import KEY_DIRECTORY, decode_object, encode_object, get_key_name
from exactstream.index.value_keys import (
    KEY_MASK,
    VALUE_KEY_COUNT,
    Value,
    list_candidates,
    select_value_keys,
)
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store
from exactstream.threads import map_requests

# The indices of a row's keys. The value keys are padded with 0.
SCHEMA_KEY, ROW_KEY, CONTENT_KEY, TEXT_KEY, OWN_KEY, FIRST_VALUE_KEY = range(6)
KEY_COUNT = FIRST_VALUE_KEY + VALUE_KEY_COUNT
_CHUNK_ROW_COUNT = 1 << 16
_MIN_DISTINCTIVE_VALUE_BYTES = 20  # Shorter values, such as counters, recur in unrelated rows.
_MIN_DISTINCTIVE_STEP_CHANGE_COUNT = 10  # Masks and positions tell little more than their length.
# These bound the memory for a row with millions of values.
_BATCH_VALUE_COUNT = 1 << 16
_BATCH_NUMBER_COUNT = 1 << 22
EMPTY_CONTENT_KEY = xxh3_64_intdigest(b"\0") & KEY_MASK  # Of a row without values, in any format.


def compute_value_digests(
    contents: Sequence[bytes], index: int, decode_row: Callable[[int], Any]
) -> list[int]:
    """Return the keys of row `index` up to its content key, and the result of `list_candidates`.

    None depends on the format or on the order of columns, and only the schema key on nulls. The
    only value of a bad row is its bytes.
    """
    try:
        row = decode_row(index)
        keys = _hash_values(_iterate_values([("", row)], ""))
    except (ValueError, TypeError, ArithmeticError, ImportError):
        row, content = None, bytes(contents[index])
        keys = _hash_values([(content, "", _measure_bytes(content))])
    names = sorted(map(str, row)) if isinstance(row, dict) else []
    return [xxh3_64_intdigest(repr(names).encode()) & KEY_MASK, *keys]


def _hash_values(values: Iterable[Value]) -> list[int]:
    row_key = content_key = short_text_key = short_string_key = short_byte_count = 0
    hashed_values: list[tuple[Value, int]] = []
    for item in values:
        value, column, length = item
        row_key += xxh3_64_intdigest(value, xxh3_64_intdigest(column.encode()))
        if not value:
            continue
        content_key += (digest := xxh3_64_intdigest(value))
        hashed_values.append((item, digest))
        if len(hashed_values) == _BATCH_VALUE_COUNT:
            hashed_values.sort(key=lambda pair: (pair[0][2], pair[1] & KEY_MASK))
            del hashed_values[: _BATCH_VALUE_COUNT // 2]
        if not length:
            short_byte_count += len(value)
            if column.endswith("'"):  # The column of a number ends with its type.
                short_string_key += digest
                if b" " in value or not value.isascii():
                    short_text_key += digest
    content_key = content_key & KEY_MASK or EMPTY_CONTENT_KEY
    # Together, short values can identify the row.
    fallback = content_key if short_byte_count >= _MIN_DISTINCTIVE_VALUE_BYTES else 0
    return [
        row_key & KEY_MASK or EMPTY_CONTENT_KEY,
        content_key,
        *list_candidates(hashed_values, short_text_key or short_string_key, fallback),
    ]


def _measure_bytes(value: bytes) -> int:
    return len(value) if len(value) >= _MIN_DISTINCTIVE_VALUE_BYTES else 0


def _encode_numbers(item: Any, column: str) -> Value:
    """Each irregular number counts as one byte, so that a text precedes its tokens."""
    if (item.size if isinstance(item, np.ndarray) else len(item)) > _BATCH_NUMBER_COUNT:
        flat, shape = (item.ravel(), item.shape) if hasattr(item, "shape") else (item, (len(item),))
        data, length = bytearray(), 0
        for start in range(0, len(flat), _BATCH_NUMBER_COUNT):
            part = _encode_numbers(flat[start : start + _BATCH_NUMBER_COUNT], column)
            data += xxh3_64_digest(part[0])
            column, length = str(xxh3_64_intdigest(part[1].encode())), length + part[2]
        return bytes(data), f"{column}:{shape}", length
    numbers, change_count = np.asarray(item, "<f8"), 0
    is_rounded = np.abs(numbers).max(initial=0) >= 2**53
    exact_numbers = np.asarray(item, object).tolist() if is_rounded else ""
    if numbers.size >= _MIN_DISTINCTIVE_STEP_CHANGE_COUNT:
        with np.errstate(all="ignore"):
            steps = (flat := numbers.ravel())[1:] - flat[:-1]
        change_count = int(np.count_nonzero(steps[1:] != steps[:-1]))
    length = change_count if change_count >= _MIN_DISTINCTIVE_STEP_CHANGE_COUNT else 0
    return numbers.tobytes(), f"{column}:{numbers.shape}{exact_numbers}", length


def _iterate_values(items: Iterable[tuple[Any, Any]], prefix: str) -> Iterator[Value]:
    """Yield each string, number and list of numbers. Raises `TypeError` for other values."""
    for name, item in items:
        column = f"{prefix}/{name!r}"
        if isinstance(item, str):
            data = item.encode(errors="surrogatepass")
            yield data, column, _measure_bytes(data)
        elif isinstance(item, dict):
            yield from _iterate_values(item.items(), column)
        elif isinstance(item, bytes):
            yield item, column, _measure_bytes(item)
        elif isinstance(item, np.ndarray) or (
            isinstance(item, list) and {int, float}.issuperset(map(type, item))
        ):
            yield _encode_numbers(item, column)
        elif isinstance(item, list | tuple):
            yield from _iterate_values(enumerate(item), column)
        elif isinstance(item, Number | date | time | timedelta):
            # pandas turns integers with nulls to floats.
            data = str(item).removesuffix(".0").encode()
            yield data, f"{column}:scalar", _measure_bytes(data)
        elif item is not None:
            raise TypeError(f"a value of type {type(item).__name__} has no digest")


class KeyWriter:
    """Stores the keys of one file, with two chunks of rows in memory."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._chunk_hashes: list[int] = []
        self._digests, self._lengths = array("q"), array("q")
        self._pending_row_count = 0

    def add_row(self, digests: list[int]) -> None:
        """Add a result of `compute_value_digests`."""
        if self._pending_row_count == _CHUNK_ROW_COUNT:
            data = encode_object(([], self._encode_chunk()))
            self._chunk_hashes.append(xxh3_64_intdigest(data))
            self._store.write_object(get_key_name(self._chunk_hashes[-1]), data)
            self._pending_row_count = 0
        self._digests.fromlist(digests)
        self._lengths.append(len(digests))
        self._pending_row_count += 1

    def finish_file(self, file_digest: int) -> None:
        if self._pending_row_count:
            data = encode_object((self._chunk_hashes, self._encode_chunk()))
            self._store.write_object(get_key_name(file_digest), data)

    def _encode_chunk(self) -> bytes:
        # A short last chunk needs the rows before it to show which values its file's rows share.
        del self._lengths[:-_CHUNK_ROW_COUNT]
        del self._digests[: len(self._digests) - sum(self._lengths)]
        lengths, width = np.array(self._lengths), max(OWN_KEY + 2, max(self._lengths))
        digests = np.zeros((len(lengths), width), np.int64)
        digests[np.arange(width) < lengths[:, None]] = self._digests
        values = select_value_keys(digests[:, OWN_KEY:], *digests[:, [ROW_KEY, CONTENT_KEY]].T)
        keys = np.hstack([digests[:, :OWN_KEY], values])[-self._pending_row_count :]
        return zstandard.compress(keys.T.astype("<i8").tobytes(), 1)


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
            indices = part.find_row_ids(np.arange(part.row_count))
            yield start + indices, keys[indices]


def delete_damaged_keys(store: Store, file_digests: Iterable[int]) -> None:
    def check_file(file_digest: int) -> None:
        try:
            for chunk_hash in _read_key_object(store, file_digest)[0]:
                _read_key_object(store, chunk_hash)
        except (FileNotFoundError, DataError):
            store.delete_objects([get_key_name(file_digest)])

    digests = list(list_keyed_digests(store).intersection(file_digests))
    map_requests(check_file, digests, is_concurrent=store.has_high_latency)


def copy_file_keys(source: Store, target: Store, file_digests: Iterable[int]) -> None:
    """Copy the keys that `target` lacks. Damaged ones stay missing there."""

    def copy_file(file_digest: int) -> None:
        with suppress(FileNotFoundError, DataError):
            for object_hash in [*_read_key_object(source, file_digest)[0], file_digest]:
                data = encode_object(_read_key_object(source, object_hash))
                target.write_object(get_key_name(object_hash), data)

    missing_digests = set(file_digests) - list_keyed_digests(target)
    map_requests(copy_file, list(missing_digests - {0}), is_concurrent=True)
