"""Computes the digests of a batch of rows, from which `row_keys.py` derives their keys.

Changing a result here requires a new index version. See journal/row-keys.md.
"""

from __future__ import annotations

import re
from collections.abc import Sequence
from functools import lru_cache
from itertools import compress, repeat
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from exactstream.formats.base import IntArray
from exactstream.index.keys.row_keys import EMPTY_CONTENT_KEY
from exactstream.index.keys.row_values import (
    MIN_DISTINCTIVE_VALUE_BYTES,
    Values,
    describe_rows,
    iterate_values,
    map_to_mask,
    measure_items,
)
from exactstream.index.keys.value_keys import (
    COLUMN_SHIFT,
    IDENTIFIER,
    KEY_MASK,
    KIND_MASK,
    NUMBERS,
    SYSTEM_FLAG,
    Candidates,
    find_run_starts,
    tabulate_candidates,
)

ROW_ERRORS = (ValueError, TypeError, ArithmeticError, ImportError)
BAD_ROW = object()  # Stands for a row whose decoding raised one of these.

# An ID or a hash, a path or a URL, or a timestamp. A copy of a row often gets new ones.
_match_identifier = re.compile(
    rb"[!-~]{,72}|(?=[^/]{,72}/)[!-~]{,1024}|.{,20}\d:\d\d:\d\d.{,20}"
).fullmatch
_MAX_IDENTIFIER_BYTES, _MAX_TIMESTAMP_BYTES = 1024, 47  # Only a timestamp can have a space.
_find_system_column = re.compile(r"/'(system(_?(prompt|message|instruction))?|tools)'", re.I).search
# The groups are the path of a message's list, and the name of a role's column.
_match_message_column = re.compile(
    r"(.*?/)\d+/'(?:(role|from)|value|content(?:'/\d+/'text)?)'"
).fullmatch
_find_list_index = re.compile(r"/\d").search
_MAX_CACHED_PATH_LENGTH = 256


def compute_value_digests(contents: Sequence[bytes], rows: Sequence[Any]) -> IntArray:
    """Return each row's keys up to its content key, and its row of `tabulate_candidates`.

    None depends on the format or on the order of columns, and only the schema key on nulls. The
    only value of a `BAD_ROW`, or of a row with a value that has no digest, is its content.
    """
    try:
        return _hash_rows(contents, rows)
    except ROW_ERRORS:
        if len(rows) == 1:
            return _hash_rows(contents, [BAD_ROW])
    halves = (slice(len(rows) // 2), slice(len(rows) // 2, None))
    parts = [compute_value_digests(contents[half], rows[half]) for half in halves]
    width = max(part.shape[1] for part in parts)
    return np.vstack([np.pad(part, [(0, 0), (0, width - part.shape[1])]) for part in parts])


def _hash_rows(contents: Sequence[bytes], rows: Sequence[Any]) -> IntArray:
    sums, values = _RowSums(len(rows)), describe_rows(rows, np.arange(len(rows)), "/''")
    if len(bad_rows := np.flatnonzero(is_bad := np.array([row is BAD_ROW for row in rows]))):
        sums.add_values(
            describe_rows([bytes(contents[i]) for i in bad_rows.tolist()], bad_rows, ""), None
        )
    for encoded in iterate_values(values.select_items(~is_bad)):
        sums.add_values(*encoded)
    names = [tuple(row) if isinstance(row, dict) else () for row in rows]
    keys = {
        part: xxh3_64_intdigest(repr(sorted(map(str, part))).encode()) & KEY_MASK
        for part in set(names)
    }
    schema_keys = np.fromiter(map(keys.__getitem__, names), np.int64, len(rows))
    return np.column_stack([schema_keys, *sums.compute_keys()])


def _compute_tag(path: str) -> int:
    tag = xxh3_64_intdigest(path.encode()) << COLUMN_SHIFT & KEY_MASK
    return tag | SYSTEM_FLAG if _find_system_column(path) else tag


def _describe_column(path: str) -> tuple[int, ...]:
    """Return its tag, whether it is outside lists, its conversation's tag, and if it is a role."""
    match = _match_message_column(path)
    message = (_compute_tag(match[1]), bool(match[2])) if match else (0, False)
    return _compute_tag(path), not _find_list_index(path), *message


_describe_cached_column = lru_cache(1 << 12)(_describe_column)


def _hash_items(*arguments: Any) -> IntArray:
    hashes = np.fromiter(map(xxh3_64_intdigest, *arguments), np.uint64, len(arguments[0]))
    return hashes.view(np.int64)


class _RowSums:
    """Sums the hashes of each row's values, modulo 2⁶⁴, and collects the distinctive ones."""

    def __init__(self, row_count: int) -> None:
        self._row_keys, self._content_keys, self._value_counts = np.zeros((3, row_count), np.int64)
        # These cover the values that cannot be distinctive.
        self._byte_counts, self._text_keys, self._string_keys = np.zeros((3, row_count), np.int64)
        self._candidates: list[Candidates] = []
        self._messages: list[IntArray] = []

    def add_values(self, values: Values, lengths: IntArray | None) -> None:
        """Add a result of `iterate_values`."""
        if not (items := values.items):
            return
        rows, paths, path_ids = values.rows, values.paths, values.path_ids
        seeds = np.fromiter(map(xxh3_64_intdigest, map(str.encode, paths)), object, len(paths))
        np.add.at(self._row_keys, rows, _hash_items(items, seeds[path_ids].tolist()))
        is_present = (sizes := measure_items(items)) > 0
        np.add.at(self._content_keys, rows, digests := _hash_items(items) * is_present)
        np.add.at(self._value_counts, rows, is_present.astype(np.int64))
        is_list = lengths is not None
        lengths = sizes * (sizes >= MIN_DISTINCTIVE_VALUE_BYTES) if lengths is None else lengths
        is_short, is_long = is_present & (lengths == 0), lengths > 0
        np.add.at(self._byte_counts, rows, sizes * is_short)
        has_strings = any(is_string := [path.endswith("'") for path in paths])
        if has_strings:
            self._add_short_strings(values, digests, is_short & np.array(is_string)[path_ids])
        if not (has_strings or is_long.any()):
            return
        is_cached = max(map(len, paths)) <= _MAX_CACHED_PATH_LENGTH
        columns = list(map(_describe_cached_column if is_cached else _describe_column, paths))
        tags, is_unlisted, conversations, is_role = np.array(columns, np.int64)[path_ids].T
        if (is_message := is_present & (conversations != 0)).any():
            messages = np.stack([rows, conversations, is_role, digests * (1 - is_role)])
            self._messages.append(messages[:, is_message])
        kinds = NUMBERS if is_list else IDENTIFIER * _mark_identifiers(items, sizes, is_long)
        tags |= kinds | SYSTEM_FLAG * values.is_system
        candidates = Candidates(rows, lengths, digests & KEY_MASK, tags, is_unlisted != 0)
        self._candidates.append(candidates.select_values(is_long))

    def _add_short_strings(
        self, values: Values, digests: IntArray, mask: NDArray[np.bool_]
    ) -> None:
        items = list(compress(values.items, mask.tobytes()))
        is_text = _mark_spaces(items) | ~map_to_mask(bytes.isascii, items)
        np.add.at(self._string_keys, values.rows[mask], digests[mask])
        np.add.at(self._text_keys, values.rows[mask], digests[mask] * is_text)

    def compute_keys(self) -> list[IntArray]:
        """Return the row keys, the content keys and the result of `tabulate_candidates`."""
        row_keys, content_keys = (
            np.where(sums & KEY_MASK, sums & KEY_MASK, EMPTY_CONTENT_KEY)
            for sums in (self._row_keys, self._content_keys)
        )
        # Together, short values can identify the row.
        rows = np.flatnonzero(self._byte_counts >= MIN_DISTINCTIVE_VALUE_BYTES)
        zeros = np.zeros_like(rows)
        parts = [Candidates(rows, zeros, content_keys[rows], zeros + NUMBERS, zeros != 0)]
        parts += self._candidates
        candidates = Candidates._make(map(np.concatenate, zip(*parts, strict=True)))
        is_alone = self._value_counts[candidates.rows] == 1
        candidates.tags[is_alone & (candidates.tags & KIND_MASK == IDENTIFIER)] -= IDENTIFIER
        if self._messages:
            candidates = self._add_conversations(candidates)
        short_keys = np.where(self._text_keys, self._text_keys, self._string_keys)
        return [row_keys, content_keys, tabulate_candidates(candidates, short_keys)]

    def _add_conversations(self, candidates: Candidates) -> Candidates:
        """A whole conversation is a text too, which stands in for turns that are short."""
        messages = np.hstack(self._messages)
        messages = messages[:, np.lexsort(messages[1::-1])]
        rows, tags = messages[:2, starts := find_run_starts(*messages[:2])]
        role_counts, keys = np.add.reduceat(messages[2:], starts, axis=1)
        ones = np.ones_like(rows)
        added = Candidates(rows, ones, keys & KEY_MASK, tags, ones != 0)
        # The one turn of a list without roles has the key of that list.
        candidates.is_unlisted[np.isin(candidates.keys + candidates.rows, added.keys + rows)] = True
        added = added.select_values((role_counts > 0) & (keys != 0))
        return Candidates._make(map(np.concatenate, zip(candidates, added, strict=True)))


def _mark_spaces(items: Sequence[bytes]) -> NDArray[np.bool_]:
    return map_to_mask(bytes.__contains__, items, repeat(ord(" ")))


def _mark_identifiers(
    items: Sequence[bytes], sizes: IntArray, is_long: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    mask = is_long & (sizes <= _MAX_IDENTIFIER_BYTES)
    items = list(compress(items, mask.tobytes()))
    is_possible = (sizes[mask] <= _MAX_TIMESTAMP_BYTES) | ~_mark_spaces(items)
    matches = map(_match_identifier, compress(items, is_possible.tobytes()))
    is_possible[is_possible.copy()] = map_to_mask(bool, matches)
    mask[mask.copy()] = is_possible
    return mask
