"""The tasks that join the lookup keys of a build's new rows with all lookup tables.

The rows of a build and of its absent files are numbered consecutively. A *partition* is a range of
lookup keys, whose entries fit in memory.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.building.scan import SCAN_DIRECTORY, compute_key
from exactstream.index.building.tasks import TaskContext, read_task_results
from exactstream.index.file_table import IndexedFile
from exactstream.index.history.lookup_tables import KEY_BITS, LookupTable, StoredRanges
from exactstream.index.keys.key_columns import EXTRA_KEY_BITS
from exactstream.index.keys.row_search import derive_matching_keys
from exactstream.order.ragged import EMPTY_INTEGERS
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import compute_offsets
from exactstream.storage import Store
from exactstream.threads import iterate_requests, map_requests

NUMBER_BITS = 64 - EXTRA_KEY_BITS  # A row's number and its tag are sorted as one integer.
_NUMBER_MASK = (1 << NUMBER_BITS) - 1
_MAX_LISTED_DUPLICATE_COUNT = 10
_CONCURRENT_TABLE_COUNT = 4
_NO_ENTRIES = np.empty((3, 0), np.int64)


class NumberedTable(NamedTuple):
    """A table, and the number of each span's first row, or -1 if the join ignores that span."""

    table: LookupTable
    first_numbers: list[int]


class JoinInputs(NamedTuple):
    """What all join tasks share.

    Attributes:
        query_tables: They hold all of `new_rows`.
        other_tables: They hold the other rows, and without `key_columns` all of `origin_rows`.
        new_rows: The encoded numbers of the rows whose origins the build needs.
        origin_rows: Those of the rows that can be origins. Only without `key_columns`.
        present_row_count: That of the build without its absent files. Only with `key_columns`.
        file_offsets: Each file's first number, as `<i8`.
    """

    query_tables: list[NumberedTable]
    other_tables: list[NumberedTable]
    new_rows: bytes
    origin_rows: bytes
    present_row_count: int
    file_offsets: bytes
    partition_bits: int
    max_match_count: int


class JoinResult(NamedTuple):
    """The matches of one partition's new rows.

    Attributes:
        matches: Pairs of `<i8`. With `key_columns`, the key and the number of each new row that has
            origins, and then of each of those. Otherwise the tag and the number of each candidate.
        untracked_files: Instead of `matches` above `max_match_count`, the indices of their files.
        duplicates: The numbers of some pairs of the build's rows that have equal `key_columns`.
        damaged_hashes: Those of the tables that could not be read. The result is then incomplete.
    """

    matches: bytes = b""
    untracked_files: Sequence[int] = ()
    duplicates: Sequence[tuple[int, int]] = ()
    damaged_hashes: Sequence[int] = ()


class JoinTask(NamedTuple):
    """Joins consecutive partitions, which share their requests for each query table."""

    inputs_name: str
    partitions: list[int]
    byte_count: int
    files: list[IndexedFile]  # Only for messages.

    @property
    def name(self) -> str:
        return f"{SCAN_DIRECTORY}/{compute_key(self.inputs_name, self.partitions)}"

    def compute_results(self, context: TaskContext) -> list[JoinResult]:
        inputs = read_task_results(self.inputs_name, context.index_store, JoinInputs)
        results, ranges = [], self._read_query_tables(inputs, context.index_store)
        for partition in self.partitions:
            join = _PartitionJoin(inputs, partition, context.index_store, ranges)
            result = join.join_unique_keys() if inputs.present_row_count else join.find_candidates()
            results.append(result._replace(damaged_hashes=sorted(join.damaged_hashes)))
        return results

    def _read_query_tables(self, inputs: JoinInputs, store: Store) -> dict[int, StoredRanges]:
        ranges, key_range = {}, _get_key_range(inputs, self.partitions[0], self.partitions[-1])

        def read_table(numbered: NumberedTable) -> None:
            with suppress(FileNotFoundError, DataError):  # The join's own read reports it.
                table = numbered.table
                ranges[table.object_hash] = table.read_key_range(store, *key_range)

        if len(self.partitions) > 1:
            map_requests(read_table, inputs.query_tables, is_concurrent=store.has_high_latency)
        return ranges


def _get_key_range(
    inputs: JoinInputs, first_partition: int, last_partition: int
) -> tuple[int, int]:
    shift = KEY_BITS - inputs.partition_bits
    return first_partition << shift, (last_partition + 1 << shift) - 1


class _PartitionJoin:
    def __init__(
        self, inputs: JoinInputs, partition: int, store: Store, ranges: dict[int, StoredRanges]
    ) -> None:
        self._inputs, self._store, self._ranges = inputs, store, ranges
        self._key_range = _get_key_range(inputs, partition, partition)
        self._new_rows = RowRanges.decode(inputs.new_rows)
        self.damaged_hashes: set[int] = set()

    def _iterate_entries(
        self, tables: Sequence[NumberedTable], keys: IntArray | None = None
    ) -> Iterator[IntArray]:
        """Yield the columns of each table's entries, with the build's row numbers."""

        def read_entries(numbered: NumberedTable) -> IntArray:
            table, first_numbers = numbered.table, np.array(numbered.first_numbers)
            try:
                source = self._ranges.get(table.object_hash, self._store)
                parts = list(table.iterate_entries(source, *self._key_range, keys))
            except (FileNotFoundError, DataError):
                self.damaged_hashes.add(table.object_hash)
                parts = []
            entries: IntArray = np.hstack([_NO_ENTRIES, *parts])
            offsets = compute_offsets(np.array([span.stop - span.start for span in table.spans]))
            spans = offsets.searchsorted(entries[2], "right") - 1
            entries[2] += (first_numbers - offsets[:-1])[spans]
            return entries[:, first_numbers[spans] >= 0] if first_numbers.min() < 0 else entries

        if keys is not None and not len(keys):
            return iter(())
        if self._store.has_high_latency:
            return iterate_requests(read_entries, tables, read_ahead_count=_CONCURRENT_TABLE_COUNT)
        return map(read_entries, tables)

    def _find_files(self, numbers: IntArray) -> list[int]:
        offsets = np.frombuffer(self._inputs.file_offsets, "<i8")
        return [*np.unique(offsets.searchsorted(numbers, "right") - 1).tolist()]

    def find_candidates(self) -> JoinResult:
        """Return all rows that may match a new one."""
        inputs, parts = self._inputs, [EMPTY_INTEGERS]
        for keys, _, numbers in self._iterate_entries(inputs.query_tables):
            keys = keys[self._new_rows.contains_rows(numbers)]
            parts.append(derive_matching_keys(keys[np.diff(keys, prepend=-1) != 0]))
        keys, origin_rows = np.sort(np.concatenate(parts)), RowRanges.decode(inputs.origin_rows)
        parts, file_indices, count = [_NO_ENTRIES[1:]], set(), 0
        for entries in self._iterate_entries(inputs.other_tables, keys):
            parts.append(entries := entries[1:, origin_rows.contains_rows(entries[2])])
            file_indices.update(self._find_files(entries[1]))
            if (count := count + entries.shape[1]) > inputs.max_match_count:
                parts.clear()
        if count > inputs.max_match_count:
            return JoinResult(untracked_files=sorted(file_indices))
        return JoinResult(np.hstack(parts).T.astype("<i8").tobytes())

    def join_unique_keys(self) -> JoinResult:
        inputs = self._inputs
        entries = np.hstack([_NO_ENTRIES, *self._iterate_entries(inputs.query_tables)])
        if inputs.other_tables:
            others = self._iterate_entries(inputs.other_tables, np.sort(entries[0]))
            entries = np.hstack([entries, *others])
        keys, numbers, groups = _group_equal_keys(entries)
        indices = np.flatnonzero(
            (groups[1:] == groups[:-1]) & (numbers[1:] < inputs.present_row_count)
        )
        if len(indices := indices[numbers[indices + 1].argsort()[:_MAX_LISTED_DUPLICATE_COUNT]]):
            pairs = zip(numbers[indices].tolist(), numbers[indices + 1].tolist(), strict=True)
            return JoinResult(duplicates=list(pairs))
        is_new = self._new_rows.contains_rows(numbers)
        is_matched = np.isin(groups, groups[is_new])
        if np.count_nonzero(is_new) > inputs.max_match_count:
            return JoinResult(untracked_files=self._find_files(numbers[is_matched]))
        return JoinResult(np.column_stack([keys, numbers])[is_matched].astype("<i8").tobytes())


def _group_equal_keys(entries: IntArray) -> tuple[IntArray, IntArray, IntArray]:
    """Return the key, the number and a group of each row that shares its key and tag with another.

    The groups ascend, and so do the numbers in each.
    """
    keys = np.sort(entries[0])
    if len(repeated_keys := keys[1:][keys[1:] == keys[:-1]]):
        indices = repeated_keys.searchsorted(entries[0])
        keys, tags, numbers = entries[:, repeated_keys.take(indices, mode="clip") == entries[0]]
    else:
        keys, tags, numbers = _NO_ENTRIES
    order = np.lexsort([values := tags << NUMBER_BITS | numbers, keys])
    keys, values = keys[order], values[order]
    is_start = (np.diff(keys, prepend=-1) | np.diff(values >> NUMBER_BITS, prepend=0)) != 0
    groups = is_start.cumsum()
    is_shared = np.bincount(groups)[groups] > 1
    return keys[is_shared], values[is_shared] & _NUMBER_MASK, groups[is_shared]
