"""The tasks that find the *origins* of a build's new rows: the earlier rows that they match."""

from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from exactstream.formats.base import IntArray
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import SCAN_DIRECTORY, compute_key, scan_file
from exactstream.index.building.tasks import TaskContext, read_task_results
from exactstream.index.file_table import IndexedFile, ScanOptions, compute_file_offsets
from exactstream.index.history.candidates import CandidateKeys, Candidates
from exactstream.index.history.matched_rows import MATCHED_ROW, write_match_object
from exactstream.index.keys.row_digests import RowHasher
from exactstream.index.keys.row_keys import SCHEMA_KEY
from exactstream.index.keys.row_search import (
    FileRows,
    KeyedRows,
    KeyTable,
    create_range,
    iterate_keys,
)
from exactstream.index.keys.value_keys import MAX_DUPLICATE_COUNT
from exactstream.index.subsets import VALUE_BITS, SubsetValues, encode_inherited_values
from exactstream.order.ragged import expand_ranges
from exactstream.order.shuffle import compute_offsets, derive_keys
from exactstream.storage import Store

_MAX_UNTRACKED_ORIGIN_COUNT = 64  # Per file. A shuffle would otherwise list every pair of files.
# These only choose between tracking a file's rows and marking it as edited. Both are safe.
_MIN_MOVED_ROW_COUNT = 3
_MIN_MOVED_RUN_LENGTH = 16  # Consecutive rows of an absent file.
_MIN_MOVED_SHARE = 0.1  # Of an absent file's rows.
_MIN_BULK_COPY_ROW_COUNT = 4096
_LISTED_ORIGIN_COUNT = 64  # Of the remaining rows of one label, and of its absent ones.
_NO_VALUE = np.iinfo(np.int64).max
# The join compares values in another order, because the minimum would favor the low subsets.
_VALUE_COUNT = 1 << VALUE_BITS
_SCRAMBLE = 0x9E3779B97F
_UNSCRAMBLE = pow(_SCRAMBLE, -1, _VALUE_COUNT)


class RowSpan(NamedTuple):
    """Consecutive rows of a file."""

    file: IndexedFile
    start: int
    stop: int
    is_absent: bool = False

    def iterate_keys(self, store: Store) -> Iterator[KeyedRows]:
        return iterate_keys(store, [FileRows(self.file, create_range(self.start, self.stop))])


class SpanOrigins(NamedTuple):
    """The result for one span of new rows.

    Attributes:
        moved_ids: The absent files whose rows it has in bulk, or None if there are too many.
        tracked_ids: The other absent files of which it has a row that no remaining file has.
        match_hash: The task's entry of `FileTable.match_hashes`, or 0.
        inherited_values: Its part of that field of `IndexedFile`.
        is_edited: Whether some row's subset value cannot be inherited.
        may_be_edited: Whether some row inherits from a file that has this flag.
    """

    moved_ids: list[int] | None
    tracked_ids: list[int]
    match_hash: int
    inherited_values: bytes
    is_edited: bool
    may_be_edited: bool


class KeyTask(NamedTuple):
    """Stores the missing keys of unchanged files, such as those of an earlier index version."""

    name: str
    files: list[DataFile]
    options: ScanOptions

    @property
    def byte_count(self) -> int:
        return sum(file.size for file in self.files)

    def compute_results(self, context: TaskContext) -> list[None]:
        for file in self.files:
            hasher = RowHasher({}, context.index_store)
            scan_file(file, self.options, hasher, context.data_store, None, context.report_bytes)
            hasher.write_keys()
        return []


class SearchInputs(NamedTuple):
    """The earlier files that have candidates. Without `candidates`, all their keys are read."""

    origins: list[RowSpan]
    candidates: Candidates | None


class SearchTask(NamedTuple):
    """Compares `spans` with the `SearchInputs` in the object `inputs_name`."""

    spans: list[RowSpan]
    inputs_name: str

    @property
    def name(self) -> str:
        return f"{SCAN_DIRECTORY}/{compute_key(*self)}"

    @property
    def files(self) -> list[IndexedFile]:
        return [span.file for span in self.spans]

    @property
    def byte_count(self) -> int:
        return sum(s.file.size * (s.stop - s.start) // s.file.row_count for s in self.spans)

    def compute_results(self, context: TaskContext) -> list[SpanOrigins]:
        inputs = read_task_results(self.inputs_name, context.index_store, SearchInputs)
        results = _OriginJoin(context.index_store, self.spans, inputs).list_results()
        context.report_bytes(self.byte_count)
        return results


class _OriginJoin:
    """Summarizes the origins of each label, and then collects those of the labels in use."""

    def __init__(self, store: Store, spans: Sequence[RowSpan], inputs: SearchInputs) -> None:
        self._store, self._spans, self._origins = store, spans, inputs.origins
        self._candidates = inputs.candidates and CandidateKeys(inputs.candidates, store)
        keys = np.concatenate([chunk.keys for span in spans for chunk in span.iterate_keys(store)])
        self._table, self._schemas = KeyTable(keys), keys[:, SCHEMA_KEY].copy()
        del keys
        offsets = compute_offsets(np.array([span.stop - span.start for span in spans])).tolist()
        self._slices = list(map(slice, offsets, offsets[1:]))
        shape = (2, len(self._table.labels))
        self._present_counts, self._absent_counts = np.zeros(shape, np.int64)
        # These omit edited origins. A value from a file with `may_be_edited` has one more bit.
        self._min_values, self._min_schemas = np.full(shape, _NO_VALUE)
        self._max_values, self._max_schemas = np.zeros(shape, np.int64)
        self._is_kept = np.zeros(shape[1], bool)
        # The rows of all origins' files have consecutive row IDs.
        self._offsets = compute_file_offsets([origin.file for origin in self._origins])
        self._has_match = np.zeros(len(self._origins), bool)
        self._summarize_origins()
        self._is_common = self._present_counts > MAX_DUPLICATE_COUNT
        self._is_matched = (self._present_counts + self._absent_counts > 0) & ~self._is_common

    def _iterate_keys(self, numbers: Sequence[int]) -> Iterator[tuple[IntArray, IntArray]]:
        """Yield the row IDs and keys of the origins with those indices."""
        origins, offsets = [self._origins[n] for n in numbers], self._offsets.take(numbers)
        if self._candidates:
            digests, counts = [o.file.digest for o in origins], np.array([o.stop for o in origins])
            yield from self._candidates.iterate_keys(digests, counts, offsets)
        else:
            for origin, offset in zip(origins, offsets, strict=True):
                yield from ((offset + c.indices, c.keys) for c in origin.iterate_keys(self._store))

    def _iterate_matches(self, numbers: Sequence[int]) -> Iterator[tuple[IntArray, ...]]:
        """Yield the row IDs, labels, schema keys and origin indices of their matching rows."""
        for row_ids, keys in self._iterate_keys(numbers):
            rows, labels = self._table.find_labels(keys)
            origins = self._offsets.searchsorted(row_ids[rows], "right") - 1
            yield row_ids[rows], labels, keys[rows, SCHEMA_KEY], origins

    def _summarize_origins(self) -> None:
        files = [origin.file for origin in self._origins]
        # A file's rows can move although an equal file stays.
        absent_digests = {origin.file.digest for origin in self._origins if origin.is_absent}
        is_kept = np.array([file.digest not in absent_digests for file in files])
        is_absent = np.array([origin.is_absent for origin in self._origins])
        is_edited, may_be_edited = np.array([(f.is_edited, f.may_be_edited) for f in files]).T
        subset_values = SubsetValues(files)
        for match in self._iterate_matches(range(len(files))):
            _, labels, _, origins = match
            np.add.at(self._absent_counts, labels[is_absent[origins]], 1)
            np.add.at(self._present_counts, labels[~is_absent[origins]], 1)
            self._is_kept[labels[is_kept[origins]]] = self._has_match[origins] = True
            row_ids, labels, schemas, origins = (column[~is_edited[origins]] for column in match)
            values = subset_values.compute_values(row_ids) * _SCRAMBLE % _VALUE_COUNT
            np.minimum.at(self._min_values, labels, values + may_be_edited[origins] * _VALUE_COUNT)
            np.maximum.at(self._max_values, labels, values)
            np.minimum.at(self._min_schemas, labels, schemas)
            np.maximum.at(self._max_schemas, labels, schemas)

    def _select_labels(self, is_eligible: NDArray[np.bool_], rows: slice) -> IntArray:
        """Return each row's first eligible label, or -1. Equal rows precede partial matches."""
        numbers = self._table.label_numbers[rows]
        labels = numbers[np.arange(len(numbers)), is_eligible[numbers].argmax(axis=1)]
        return np.where(is_eligible[labels], labels, -1)

    def _find_moves(self) -> tuple[list[set[int]], list[set[int]]]:
        """Return each span's `moved_ids`, and its `tracked_ids`."""
        span_labels, is_filled = [], []
        has_origin = self._is_matched | self._is_common
        for rows in self._slices:
            labels = self._select_labels(has_origin, rows)
            moved = np.unique(labels[(labels >= 0) & ~self._is_kept[labels]])
            span_labels.append(moved)
            is_filled.append(_is_bulk_move(len(moved), len(labels), 0.5))
        labels = np.concatenate(span_labels)
        span_numbers = np.arange(len(span_labels)).repeat(list(map(len, span_labels)))
        labels, span_numbers = np.stack([labels, span_numbers]).take(labels.argsort(), axis=1)
        is_moved = np.zeros_like(has_origin)
        is_moved[labels] = True
        moved_ids, tracked_ids = ([set[int]() for _ in self._spans] for _ in range(2))
        for index in np.flatnonzero(self._has_match).tolist():
            if not (origin := self._origins[index]).is_absent:
                continue
            matches = (match[:2] for match in self._iterate_matches([index]))
            indices, found = map(np.concatenate, zip(*matches, strict=True))
            # A run of equal rows, such as bad lines, is no sign of a move.
            found, first_positions = np.unique(found, return_index=True)
            indices = np.unique(indices[first_positions[is_moved[found]]])
            run_ends = indices[_MIN_MOVED_RUN_LENGTH - 1 :]
            has_run = (run_ends - indices[: len(run_ends)] < _MIN_MOVED_RUN_LENGTH).any()
            starts = labels.searchsorted(found)
            counts = labels.searchsorted(found, "right") - starts
            is_bulk = _is_bulk_move(int(np.count_nonzero(counts)), origin.stop, _MIN_MOVED_SHARE)
            for number in np.unique(span_numbers[expand_ranges(starts, counts)]).tolist():
                if not (is_bulk or has_run or is_filled[number]):
                    tracked_ids[number].add(origin.file.file_id)
                elif len(moved_ids[number]) <= _MAX_UNTRACKED_ORIGIN_COUNT:
                    moved_ids[number].add(origin.file.file_id)
        return moved_ids, tracked_ids

    def _write_matches(self, moved_ids: Sequence[set[int]]) -> int:
        """Store the matches that `moved_ids` do not cover, and return the object's hash or 0."""
        # For each label, the only span that has it, or -1 if several do.
        owners = np.full(len(self._is_matched), -2, np.int32)
        for number, rows in enumerate(self._slices):
            labels = self._table.label_numbers[rows]
            owners[labels] = np.where(owners[labels] == -2, number, -1)
        is_listed, parts = np.zeros_like(self._is_matched), []
        file_ids = np.array([origin.file.file_id for origin in self._origins], np.uint64)
        # Consecutive origins that stay are read together.
        origin_numbers = np.flatnonzero(self._has_match).tolist()
        for _, group in groupby(origin_numbers, lambda n: n if self._origins[n].is_absent else -1):
            origin, limit = self._origins[(numbers := list(group))[0]], _MAX_UNTRACKED_ORIGIN_COUNT
            is_moved = [origin.file.file_id in ids or len(ids) > limit for ids in moved_ids]
            is_covered = np.array([*is_moved, False]) & origin.is_absent
            counts = self._absent_counts if origin.is_absent else self._present_counts
            for row_ids, labels, _, origins in self._iterate_matches(numbers):
                ids, indices = file_ids[origins], row_ids - self._offsets[origins]
                # Boilerplate has no bound. Its first row, which deduplication keeps, and a sample
                # show whether a job excludes all of it.
                hashes = (derive_keys(0, ids.view(np.int64) + indices) >> 1).view(np.int64)
                mask = hashes % counts[labels] < _LISTED_ORIGIN_COUNT
                first_positions = np.unique(labels, return_index=True)[1]
                mask[first_positions] |= ~is_listed[labels[first_positions]]
                mask &= ~is_covered[owners[labels]]
                is_listed[labels[mask]] = True
                parts.append(self._encode_rows(ids[mask], indices[mask], labels[mask]))
        for span, rows in zip(self._spans, self._slices, strict=True):
            mask = is_listed[labels := self._table.label_numbers[rows]]
            indices = span.start + mask.nonzero()[0]
            parts.append(self._encode_rows(span.file.file_id, indices, labels[mask]))
        return write_match_object(self._store, b"".join(parts)) if any(parts) else 0

    def _encode_rows(self, file_ids: ArrayLike, indices: IntArray, labels: IntArray) -> bytes:
        rows = np.empty(len(indices), MATCHED_ROW)
        rows["label"] = self._table.labels[labels]
        rows["file_id"], rows["index"] = file_ids, indices
        return rows.tobytes()

    def _iterate_inheritance(self) -> Iterator[tuple[bytes, bool, bool]]:
        """Yield each span's `inherited_values`, `is_edited` and `may_be_edited`."""
        has_value = self._is_matched & (self._min_values != _NO_VALUE)
        # Any number of equal rows pass on a value that they all have.
        equal_labels = self._table.label_numbers[:, :2]
        is_unanimous = self._min_values % (1 << VALUE_BITS) == self._max_values
        has_value[equal_labels] |= is_unanimous[equal_labels]
        has_one_value = has_value & is_unanimous
        for span, rows in zip(self._spans, self._slices, strict=True):
            numbers, labels = self._table.label_numbers[rows], self._select_labels(has_value, rows)
            # Another label may tell apart the origins that share a value, such as a prompt.
            exact_labels = self._select_labels(has_one_value, rows)
            labels = np.where((exact_labels < 0) | (labels == numbers[:, 0]), labels, exact_labels)
            is_matched = self._is_matched[numbers].any(axis=1) & ~self._is_common[numbers[:, 1]]
            labels = labels[indices := np.flatnonzero(is_matched | (labels >= 0))]
            flags, values = np.divmod(self._min_values[labels], 1 << VALUE_BITS)
            schemas = self._schemas[rows][indices]
            # Each subset that has an equal origin has this row already. An unequal origin with the
            # same columns is another row. One with other columns may be this row.
            is_unambiguous = (
                (values == self._max_values[labels])
                | (labels == numbers[indices, 0])
                | (self._min_schemas[labels] == schemas) & (self._max_schemas[labels] == schemas)
            )
            # A row that shares only some values with rows that stay is no copy.
            is_copy = labels == numbers[indices, 0]
            copy_count = np.count_nonzero(is_copy | (self._absent_counts[labels] > 0))
            is_bulk_copy = copy_count > max(_MIN_BULK_COPY_ROW_COUNT, len(numbers) // 2)
            # Among new rows, one whose origins all stay is an ordinary duplicate of each of them.
            ambiguous_labels = labels[~is_unambiguous]
            # A file that adds a column to copies has a schema that none of their origins has.
            has_new_schema = (self._min_schemas[labels] != schemas) & (
                self._max_schemas[labels] != schemas
            )
            is_ambiguous = (
                2 * np.count_nonzero(has_new_schema & ~is_unambiguous) > len(numbers)
                or self._absent_counts[ambiguous_labels].any()
            )
            if is_bulk_copy or is_ambiguous or (labels < 0).any():
                yield b"", True, False
            else:
                data = encode_inherited_values(
                    span.start + indices, values * _UNSCRAMBLE % _VALUE_COUNT
                )
                yield data, False, bool(flags.any())

    def list_results(self) -> list[SpanOrigins]:
        moved_ids, tracked_ids = self._find_moves()
        match_hash = self._write_matches(moved_ids)
        return [
            SpanOrigins(
                sorted(moved) if len(moved) <= _MAX_UNTRACKED_ORIGIN_COUNT else None,
                sorted(tracked),
                match_hash,
                *inheritance,
            )
            for moved, tracked, inheritance in zip(
                moved_ids, tracked_ids, self._iterate_inheritance(), strict=True
            )
        ]


def _is_bulk_move(moved_row_count: int, row_count: int, min_share: float) -> bool:
    return moved_row_count >= max(min(_MIN_MOVED_ROW_COUNT, row_count), min_share * row_count)
