"""Joins sets of rows by their keys, in bounded memory.

Two rows are *equal* if their row keys are. They *match* if their content keys are equal, or if
the value that identifies either is among the other's value keys, as after a column was added.
Two keys tell apart the rows that share their longest value: the *detail key* adds all texts to it,
and the *pair key* the second value.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.file_table import IndexedFile
from exactstream.index.keys.row_keys import (
    CONTENT_KEY,
    FIRST_VALUE_KEY,
    OWN_KEY,
    ROW_KEY,
    TEXT_KEY,
    iterate_file_keys,
)
from exactstream.index.keys.value_keys import KEY_MASK, VALUE_KEY_COUNT
from exactstream.index.layout import get_key_name
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store

MAX_TABLE_ROW_COUNT = 1 << 21
# These keep the kinds of match apart, so that each is an equality of two labels.
_ROW_SALT = 0x2545F4914F6CDD1D
_CONTENT_SALT = 0x14057B7EF767814F
_FIRST_VALUE_SALT = 0x5851F42D4C957F2D
_PAIR_SALT = 0x3C6EF372FE94F82B
_DETAIL_SALT = 0x1F83D9ABFB41BD6B
_EXACT_SALTS = [_ROW_SALT, _CONTENT_SALT, _DETAIL_SALT, _PAIR_SALT, _PAIR_SALT]
_TABLE_SALTS = np.array([*_EXACT_SALTS, _FIRST_VALUE_SALT, *[0] * VALUE_KEY_COUNT])
_QUERY_SALTS = np.array([*_EXACT_SALTS, 0, *[_FIRST_VALUE_SALT] * (1 + VALUE_KEY_COUNT)])
_QUERY_KEYS = np.array([*range(6), *range(5, 6 + VALUE_KEY_COUNT)])
# Marks the lookup key of a value that does not identify its row. Partitions use higher bits.
SECONDARY_FLAG = 1 << 44
EQUAL_STRENGTH = 128
_LABEL_STRENGTHS = np.array([EQUAL_STRENGTH, 64, 32, 8, 8, *[1] * (1 + VALUE_KEY_COUNT)], np.int16)


class FileRows(NamedTuple):
    """Row indices of one file."""

    file: IndexedFile
    rows: RowRanges


class KeyedRows(NamedTuple):
    """Arrays with an entry for each row."""

    file_ids: NDArray[np.uint64]
    indices: IntArray
    keys: IntArray

    def group_indices(self, mask: NDArray[np.bool_]) -> dict[int, list[int]]:
        """Return the indices of the rows in `mask`, by file ID."""
        groups: dict[int, list[int]] = {}
        for key, i in zip(self.file_ids[mask].tolist(), self.indices[mask].tolist(), strict=True):
            groups.setdefault(key, []).append(i)
        return groups


def create_range(start: int, stop: int) -> RowRanges:
    return RowRanges(np.array([start]), np.array([stop]))


def select_longest_versions(files: Iterable[IndexedFile]) -> list[IndexedFile]:
    """Return one entry per file ID. An append keeps the ID."""
    return list({f.file_id: f for f in sorted(files, key=lambda f: f.row_count)}.values())


def select_rows_after(files: Iterable[IndexedFile], counts: Mapping[int, int]) -> list[FileRows]:
    """Return the rows of `files`, except as many first ones as `counts` has for a file's ID."""
    pairs = ((file, counts.get(file.file_id, 0)) for file in files)
    return [FileRows(f, create_range(n, f.row_count)) for f, n in pairs if n < f.row_count]


def select_file_rows(files: Iterable[IndexedFile], rows: Mapping[int, RowRanges]) -> list[FileRows]:
    """Return those of `rows`, which are by file ID, that `files` have."""
    files = (file for file in files if file.file_id in rows)
    parts = (FileRows(file, rows[file.file_id].slice_rows(0, file.row_count)) for file in files)
    return [part for part in parts if part.rows.row_count]


def subtract_file_rows(parts: Iterable[FileRows], other: Mapping[int, RowRanges]) -> list[FileRows]:
    parts = (
        FileRows(file, rows.subtract_rows(other[file.file_id]) if file.file_id in other else rows)
        for file, rows in parts
    )
    return [part for part in parts if len(part.rows.bounds)]


def iterate_keys(store: Store, parts: Iterable[FileRows]) -> Iterator[KeyedRows]:
    """Yield chunks of single files. Damaged keys are deleted, so that a restart computes them."""
    for file, rows in parts:
        try:
            for indices, keys in iterate_file_keys(store, file.digest, rows):
                yield KeyedRows(np.full(len(indices), file.file_id, np.uint64), indices, keys)
        except (FileNotFoundError, DataError) as error:
            store.delete_objects([name := get_key_name(file.digest)])
            raise DataError(
                f"the row keys of {file.path!r} in {store.location}/{name} were damaged, and have "
                "been deleted; run this command again"
            ) from error


def batch_keys(chunks: Iterable[KeyedRows]) -> Iterator[KeyedRows]:
    """Concatenate `chunks` into batches that each fit a `KeyTable`."""
    batch, row_count = [], 0
    for chunk in chunks:
        batch.append(chunk)
        if (row_count := row_count + len(chunk.indices)) >= MAX_TABLE_ROW_COUNT:
            yield KeyedRows._make(map(np.concatenate, zip(*batch, strict=True)))
            batch, row_count = [], 0
    if row_count:
        yield KeyedRows._make(map(np.concatenate, zip(*batch, strict=True)))


def _select_match_keys(keys: IntArray) -> IntArray:
    """Return each row's row, content, detail and pair key, and then its identifying value key.

    Its other value keys follow, without the columns that no row uses.
    """
    first, second = keys[:, FIRST_VALUE_KEY], keys[:, FIRST_VALUE_KEY + 1]
    own_keys, text_keys = keys[:, OWN_KEY], keys[:, TEXT_KEY]
    detail_keys = (first * _PAIR_SALT + text_keys) * ((first != 0) & (text_keys != 0))
    has_pair = (second != 0) & (own_keys != ~first & KEY_MASK)  # Two prompts are no pair.
    pair_keys = (first * _PAIR_SALT + second) * has_pair
    own_pair_keys = (first * _PAIR_SALT + own_keys) * ((own_keys != 0) & (own_keys != second))
    first = np.where(own_keys, own_keys, first)
    others = (np.where(column == first, 0, column) for column in keys.T[FIRST_VALUE_KEY:])
    exact_keys = [keys[:, ROW_KEY], keys[:, CONTENT_KEY], detail_keys, pair_keys, own_pair_keys]
    return np.column_stack([*exact_keys, first, *filter(np.any, others)])


def derive_lookup_keys(keys: IntArray) -> list[IntArray]:
    """Return columns of keys or zeros. Two rows that match have one of `derive_matching_keys`.

    Equal rows have equal content keys. The other labels need a shared identifying value, unless
    both rows have an own key.
    """
    _, content, detail, pair, _, first, *others = _select_match_keys(keys).T
    has_own_key = keys[:, OWN_KEY] != 0
    columns = [content, first * (first != content), detail * has_own_key, pair * has_own_key]
    return [column & (KEY_MASK ^ SECONDARY_FLAG) for column in columns] + [
        np.where(column, column | SECONDARY_FLAG, 0) for column in others
    ]


def derive_matching_keys(lookup_keys: IntArray) -> IntArray:
    """Return the lookup keys of the rows that may match a row with one of `lookup_keys`."""
    return np.append(lookup_keys[lookup_keys & SECONDARY_FLAG == 0], lookup_keys ^ SECONDARY_FLAG)


class KeyTable:
    """Finds the rows that match those of `keys`.

    Attributes:
        labels: The distinct salted keys, in ascending order.
        label_numbers: For each result of `_select_match_keys`, an index into `labels`.
    """

    def __init__(self, keys: IntArray) -> None:
        keys = _select_match_keys(keys)
        labels = np.where(keys, keys ^ _TABLE_SALTS[: keys.shape[1]], 0)
        self.labels, numbers = np.unique(labels.ravel(), return_inverse=True)
        self.label_numbers = numbers.reshape(keys.shape)
        # This rejects most labels faster than a binary search.
        self._filter = np.zeros(16 << len(self.labels).bit_length(), bool)
        self._filter[self.labels & len(self._filter) - 1] = True

    def find_labels(self, keys: IntArray) -> tuple[IntArray, IntArray]:
        """Return the pairs of an index into `keys` and the number of a label that it matches."""
        keys = _select_match_keys(keys)
        rows, columns = (keys := keys[:, _QUERY_KEYS[: keys.shape[1] + 1]]).nonzero()
        labels = keys[rows, columns] ^ _QUERY_SALTS[columns]
        is_candidate = self._filter[labels & len(self._filter) - 1]
        rows, labels = rows[is_candidate], labels[is_candidate]
        numbers = self.labels.searchsorted(labels)
        is_found = self.labels.take(numbers, mode="clip") == labels
        return rows[is_found], numbers[is_found]


def compare_rows(store: Store, keys: IntArray, others: Iterable[FileRows]) -> NDArray[np.int16]:
    """Return the total strength of each row's labels in `others`, from 0 to `EQUAL_STRENGTH`."""
    table = KeyTable(keys)
    is_found = np.zeros(len(table.labels), bool)
    for chunk in iterate_keys(store, others):
        is_found[table.find_labels(chunk.keys)[1]] = True
    is_matched = is_found[table.label_numbers]
    strengths: NDArray[np.int16] = is_matched @ _LABEL_STRENGTHS[: is_matched.shape[1]]
    return strengths.clip(max=EQUAL_STRENGTH)


def find_rows(
    store: Store, queries: Sequence[FileRows], candidates: Sequence[FileRows]
) -> Iterator[KeyedRows]:
    """Yield batches of the `candidates` that match one of `queries`. A row can recur."""

    def iterate_matches() -> Iterator[KeyedRows]:
        for batch in batch_keys(iterate_keys(store, queries if candidates else ())):
            table = KeyTable(batch.keys)
            for chunk in iterate_keys(store, candidates):
                if len(rows := np.unique(table.find_labels(chunk.keys)[0])):
                    yield KeyedRows._make(values[rows] for values in chunk)

    return batch_keys(iterate_matches())
