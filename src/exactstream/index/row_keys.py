"""Computes and stores the keys by which a row is found in any other file and format.

The *row key* hashes each value with its column, and the *content key* only the values. A *value
key* hashes one of the three longest distinctive values, and the *schema key* the column names.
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
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.layout import KEY_DIRECTORY, decode_object, encode_object, get_key_name
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store
from exactstream.threads import map_requests

# The indices of a row's keys. The value keys are sorted by descending length, and padded with 0.
SCHEMA_KEY, ROW_KEY, CONTENT_KEY, FIRST_VALUE_KEY = range(4)
KEY_COUNT = FIRST_VALUE_KEY + 3
MAX_DUPLICATE_COUNT = 16  # What more rows share, such as a license, identifies none of them.
_CHUNK_ROW_COUNT = 1 << 16
_CANDIDATE_COUNT = 8  # The longest values of a row, among which the distinctive ones are chosen.
_DIGEST_COUNT = FIRST_VALUE_KEY + _CANDIDATE_COUNT
_MIN_DISTINCTIVE_VALUE_BYTES = 20  # Shorter values, such as counters, recur in unrelated rows.
_MIN_DISTINCTIVE_STEP_CHANGE_COUNT = 10  # Masks and positions tell little more than their length.
_MAX_DECODED_ROW_BYTES = 4 << 20  # A decoded JSON row takes up to 70 times its size.
_MAX_TEXT_ROW_BYTES = 64 << 20  # For a row with no more elements than one of that smaller size.
_KEY_MASK = (1 << 63) - 1

_Value = tuple[bytes, str, int]
"""The bytes, the path and type, and the length, which is 0 unless the value can be distinctive."""


def compute_value_digests(
    contents: Sequence[bytes], index: int, decode_row: Callable[[int], Any]
) -> list[int]:
    """Return the keys of row `index`, with the digests of its longest values as value keys.

    None depends on the format or on the order of columns, and only the schema key on nulls. The
    only value of a bad or very long row is its bytes.
    """
    row, values = None, list[_Value]()
    try:
        if _can_decode(contents[index]):
            _collect_values([("", row := decode_row(index))], "", values)
            if not any(value for value, _, _ in values):
                values.append((b"\0", "", 0))  # An empty row has the same keys in every format.
    except (ValueError, TypeError, ArithmeticError, ImportError):
        values = []
    if not values:
        values = [(contents[index], "", _measure_bytes(contents[index]))]
    row_key, content_key, candidates, short_byte_count = 0, 0, set(), 0
    for value, column, length in _limit_number_lists(values):
        digest = xxh3_64_intdigest(value)
        row_key += xxh3_64_intdigest(value, xxh3_64_intdigest(column.encode()))
        if value or len(values) == 1:
            content_key += digest
        if length:
            candidates.add((length, digest & _KEY_MASK))
        else:
            short_byte_count += len(value)
    if short_byte_count >= _MIN_DISTINCTIVE_VALUE_BYTES:  # Together, they identify the row.
        candidates.add((0, content_key & _KEY_MASK))
    names = sorted(map(str, row)) if isinstance(row, dict) else []
    return [
        xxh3_64_intdigest(repr(names).encode()) & _KEY_MASK,
        row_key & _KEY_MASK,
        content_key & _KEY_MASK,
        *(digest for _, digest in sorted(candidates, reverse=True)[:_CANDIDATE_COUNT]),
    ]


def _limit_number_lists(values: list[_Value]) -> list[_Value]:
    """Let one list of numbers be distinctive beside several texts, as a tokenizer adds many."""
    if len(values) <= KEY_COUNT - FIRST_VALUE_KEY:
        return values
    lists = [value for value in values if value[2] and len(value[0]) != value[2]]
    if len(lists) < 2 or sum(value[2] > 0 for value in values) < len(lists) + 2:
        return values
    longest = max(lists, key=lambda value: (value[2], xxh3_64_intdigest(value[0]) & _KEY_MASK))
    return [v if v is longest or len(v[0]) == v[2] else (v[0], v[1], 0) for v in values]


def _can_decode(content: bytes) -> bool:
    if len(content) <= _MAX_DECODED_ROW_BYTES:
        return True
    if len(content) > _MAX_TEXT_ROW_BYTES:
        return False
    return 3 * sum(map(bytes(content).count, b",[{")) <= _MAX_DECODED_ROW_BYTES


def _measure_bytes(value: bytes) -> int:
    return len(value) if len(value) >= _MIN_DISTINCTIVE_VALUE_BYTES else 0


def _measure_numbers(numbers: NDArray[np.float64]) -> int:
    """Each irregular number counts as one byte, so that a text precedes its tokens."""
    if numbers.size < _MIN_DISTINCTIVE_STEP_CHANGE_COUNT:
        return 0
    with np.errstate(all="ignore"):
        steps = (flat := numbers.ravel())[1:] - flat[:-1]
    change_count = int(np.count_nonzero(steps[1:] != steps[:-1]))
    return change_count if change_count >= _MIN_DISTINCTIVE_STEP_CHANGE_COUNT else 0


def _collect_values(items: Iterable[tuple[Any, Any]], prefix: str, values: list[_Value]) -> None:
    """Add each string, number and list of numbers. Raises `TypeError` for images."""
    for name, item in items:
        column = f"{prefix}/{name!r}"
        if isinstance(item, str):
            data = item.encode(errors="surrogatepass")
            values.append((data, column, _measure_bytes(data)))
        elif isinstance(item, dict):
            _collect_values(item.items(), column, values)
        elif isinstance(item, bytes):
            values.append((item, column, _measure_bytes(item)))
        elif isinstance(item, np.ndarray) or (
            isinstance(item, list) and {int, float}.issuperset(map(type, item))
        ):
            numbers = np.asarray(item, "<f8")
            is_rounded = np.abs(numbers).max(initial=0) >= 2**53
            exact_numbers = np.asarray(item, object).tolist() if is_rounded else ""
            column = f"{column}:{numbers.shape}{exact_numbers}"
            values.append((numbers.tobytes(), column, _measure_numbers(numbers)))
        elif isinstance(item, list | tuple):
            _collect_values(enumerate(item), column, values)
        elif isinstance(item, Number | date | time | timedelta):
            # pandas turns integers with nulls to floats.
            data = str(item).removesuffix(".0").encode()
            values.append((data, f"{column}:scalar", _measure_bytes(data)))
        elif item is not None:
            raise TypeError(f"a value of type {type(item).__name__} has no digest")


class KeyWriter:
    """Stores the keys of one file, with one chunk of rows in memory."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._chunk_hashes: list[int] = []
        self._digests = array("q")

    def add_row(self, digests: list[int]) -> None:
        """Add a result of `compute_value_digests`."""
        if len(self._digests) == _CHUNK_ROW_COUNT * _DIGEST_COUNT:
            data = encode_object(([], self._encode_chunk()))
            self._chunk_hashes.append(xxh3_64_intdigest(data))
            self._store.write_object(get_key_name(self._chunk_hashes[-1]), data)
            self._digests = array("q")
        self._digests.fromlist(digests + [0] * (_DIGEST_COUNT - len(digests)))

    def finish_file(self, file_digest: int) -> None:
        if self._digests:
            data = encode_object((self._chunk_hashes, self._encode_chunk()))
            self._store.write_object(get_key_name(file_digest), data)

    def _encode_chunk(self) -> bytes:
        digests = np.array(self._digests, np.int64).reshape(-1, _DIGEST_COUNT)
        candidates = digests[:, FIRST_VALUE_KEY:]
        distinct_rows = np.unique(digests[:, ROW_KEY], return_index=True)[1]
        values, counts = np.unique(candidates[distinct_rows], return_counts=True)
        candidates[np.isin(candidates, values[counts > MAX_DUPLICATE_COUNT])] = 0
        order = (candidates == 0).argsort(axis=1, kind="stable")
        candidates[:] = np.take_along_axis(candidates, order, axis=1)
        # The key of a row's short values counts only without a distinctive one.
        candidates[:, 1:][candidates[:, 1:] == digests[:, [CONTENT_KEY]]] = 0
        return zstandard.compress(digests[:, :KEY_COUNT].T.astype("<i8").tobytes(), 1)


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
