"""The leader's part in looking up a build's new rows: it plans the tables and their join."""

from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from exactstream.index.building.scan import SCAN_DIRECTORY, compute_key
from exactstream.index.building.tasks import Task, iterate_task_results
from exactstream.index.file_table import IndexedFile, compute_file_offsets
from exactstream.index.history.candidates import Candidates, plan_candidate_tasks
from exactstream.index.history.key_join import JoinInputs, JoinResult, JoinTask, NumberedTable
from exactstream.index.history.lookup_tables import LookupTable, TableSpan, TableTask
from exactstream.index.keys.row_keys import delete_damaged_keys
from exactstream.index.layout import encode_object
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store

_MAX_TABLE_ROW_COUNT = 1 << 22
_MAX_PARTITION_ENTRY_COUNT = 1 << 23
_PREFIX_RATIO = 16  # A partition scans this many times as many prefixes of earlier rows.
# Every join task makes two requests for each table. See journal/corpus-lifecycle.md.
_MAX_TASK_PARTITION_COUNT, _MIN_JOIN_TASK_COUNT = 4, 32
_MAX_CANDIDATE_COUNT = 1 << 25  # Above it, a search reads all keys of the candidates' files.
# Each table costs a request, so a build merges small ones with up to this share of all rows.
_MERGED_ROW_SHARE = 1 / 256
# With this many bits less than the row count has, 1% more rows cause about one false match in
# the prefix pages of each table.
_OMITTED_PRECISION_BITS = 6
_MIN_PRECISION_BITS = 12

RunPhase = Callable[[str, Sequence[Task]], None]
"""Returns once the tasks have stored their results."""


class LookupQuery(NamedTuple):
    """The rows of `files` are numbered consecutively. The other fields are those of `JoinInputs`.

    Without `key_columns`, `files` have distinct digests, and `max_moved_row_count` is 0.
    """

    files: Sequence[IndexedFile]
    new_rows: RowRanges
    origin_rows: RowRanges = RowRanges()
    present_row_count: int = 0
    max_moved_row_count: int = 0


class KeyLookup:
    """Completes the lookup tables of a query's files, and joins its new rows with them.

    Attributes:
        tables: The intact tables, oldest first.
        is_damaged: Whether a task met damaged keys or tables. The results are then incomplete.
        results: Only with `key_columns`.
        candidate_digests: Without those, the digests of the files that have candidates.
        candidates: Their rows, unless there are too many.
    """

    def __init__(self, query: LookupQuery, tables: Sequence[LookupTable], store: Store) -> None:
        self._query, self._store, self.tables = query, store, list(tables)
        self._has_key_columns = query.present_row_count > 0
        # Only what a task reads of a file may enter its name and its message.
        self._files = [
            IndexedFile(f.path, f.size, f.row_count, 0, digest=f.digest) for f in query.files
        ]
        self._offsets, limit = compute_file_offsets(query.files), _MAX_TABLE_ROW_COUNT
        self._first_numbers = {
            TableSpan(
                f.file_id * self._has_key_columns, f.digest, start, min(start + limit, f.row_count)
            ): offset + start
            for f, offset in zip(query.files, self._offsets.tolist(), strict=False)
            for start in range(0, f.row_count, limit)
        }
        self.is_damaged = False
        self.results: list[JoinResult] = []
        self.candidate_digests: set[int] = set()
        self.candidates: Candidates | None = None

    def run_phases(self, run_phase: RunPhase) -> None:
        """Every phase runs, if only without tasks, since the other ranks wait for each."""
        run_phase("tables", table_tasks := self._plan_table_tasks())
        tables = list(iterate_task_results(table_tasks, self._store, list[LookupTable | None]))
        self.tables += filter(None, tables)
        self.is_damaged = not all(tables)
        run_phase("joins", join_tasks := self._plan_join_tasks(len(tables)))
        results = self._iterate_results(join_tasks)
        if self._has_key_columns:
            self.results = list(results)
        else:
            run_phase("candidates", tasks := self._plan_candidate_tasks(results))
            self.is_damaged |= not all(iterate_task_results(tasks, self._store, list[bytes | None]))

    def _select_spans(self, rows: RowRanges) -> set[TableSpan]:
        """Return those that have one of `rows`."""
        spans = list(self._first_numbers)
        bounds = np.array([*self._first_numbers.values(), self._offsets[-1]], np.int64)
        return {spans[i] for i in np.flatnonzero(np.diff(rows.count_rows_before(bounds))).tolist()}

    def _plan_table_tasks(self) -> list[TableTask]:
        """Drop the unused tables. The new tables hold all new rows, and those of no other table."""
        spans = self._first_numbers.keys() - self._select_spans(self._query.new_rows)
        used_tables, row_count = [], self._offsets.item(-1)
        for table in reversed(self.tables):
            if used_spans := spans.intersection(table.spans):
                spans -= used_spans
                used_tables.append(table)
        if spans or self._query.new_rows.row_count:
            tables = sorted(used_tables, key=lambda table: table.row_count)
            limit = min(row_count * _MERGED_ROW_SHARE, _MAX_TABLE_ROW_COUNT)
            totals = accumulate(table.row_count for table in tables)
            merged = {t.object_hash for t, n in zip(tables, totals, strict=True) if n <= limit}
            used_tables = [table for table in used_tables if table.object_hash not in merged]
        self.tables = used_tables[::-1]
        spans = {span for table in self.tables for span in table.spans}
        spans -= self._select_spans(self._query.new_rows)
        precision_bits = max(row_count.bit_length() - _OMITTED_PRECISION_BITS, _MIN_PRECISION_BITS)
        # The join of a first build reads whole pages, so those must not exceed its partitions.
        page_bits = _count_partition_bits(row_count) * self._has_key_columns
        tasks, count = list[TableTask](), _MAX_TABLE_ROW_COUNT
        for span, number in self._first_numbers.items():
            if span not in spans:
                if (count := count + span.stop - span.start) > _MAX_TABLE_ROW_COUNT:
                    files = [self._files[self._offsets.searchsorted(number, "right") - 1]]
                    tasks.append(
                        TableTask([], self._has_key_columns, precision_bits, page_bits, files)
                    )
                    count = span.stop - span.start
                tasks[-1].spans.append(span)
        return tasks

    def _plan_join_tasks(self, new_table_count: int) -> list[JoinTask]:
        query, numbers = self._query, dict(self._first_numbers)
        if self.is_damaged or not query.new_rows.row_count:
            return []
        tables = [
            NumberedTable(table, [numbers.pop(span, -1) for span in table.spans])
            for table in reversed(self.tables)
        ]
        query_tables, other_tables = tables[:new_table_count], tables[new_table_count:]
        if not self._has_key_columns:
            new_spans, origin_spans = map(self._select_spans, (query.new_rows, query.origin_rows))
            query_tables = [t for t in query_tables if not new_spans.isdisjoint(t.table.spans)]
            other_tables = [t for t in tables if not origin_spans.isdisjoint(t.table.spans)]
        bits = max(
            _count_partition_bits(sum(t.table.entry_count for t in query_tables)),
            _count_partition_bits(sum(t.table.entry_count for t in other_tables) // _PREFIX_RATIO),
        )
        inputs = JoinInputs(
            query_tables,
            other_tables,
            query.new_rows.encode(),
            query.origin_rows.encode(),
            query.present_row_count,
            self._offsets.astype("<i8").tobytes(),
            bits,
            query.max_moved_row_count >> bits if self._has_key_columns else _MAX_CANDIDATE_COUNT,
        )
        name = f"{SCAN_DIRECTORY}/{compute_key(inputs)}"
        self._store.write_object(name, encode_object(inputs))
        length = min(_MAX_TASK_PARTITION_COUNT, (1 << bits) // _MIN_JOIN_TASK_COUNT)
        length = max(1, length * self._has_key_columns)
        byte_count = 8 * length * self._offsets.item(-1) >> bits
        partitions = np.arange(1 << bits).reshape(-1, length).tolist()
        return [JoinTask(name, numbers, byte_count, self._files[:1]) for numbers in partitions]

    def _iterate_results(self, tasks: Sequence[JoinTask]) -> Iterator[JoinResult]:
        for task in tasks:  # One result can be large.
            for result in iterate_task_results([task], self._store, list[JoinResult]):
                self.is_damaged |= bool(hashes := result.damaged_hashes)
                self.tables = [table for table in self.tables if table.object_hash not in hashes]
                yield result

    def _plan_candidate_tasks(self, results: Iterator[JoinResult]) -> Sequence[Task]:
        parts, file_indices, count = [np.empty((0, 2), np.int64)], set[int](), 0
        for result in results:
            parts.append(matches := np.frombuffer(result.matches, "<i8").reshape(-1, 2))
            indices = np.unique(self._offsets.searchsorted(matches[:, 1], "right") - 1)
            file_indices.update(indices.tolist(), result.untracked_files)
            count += _MAX_CANDIDATE_COUNT + 1 if result.untracked_files else len(matches)
            if count > _MAX_CANDIDATE_COUNT:
                parts.clear()
        self.candidate_digests = {self._files[index].digest for index in file_indices}
        if self.is_damaged or not count:
            return []
        if parts:
            self.candidates, tasks = plan_candidate_tasks(self._files, *np.concatenate(parts).T)
            if self.candidates:
                return tasks
        self.is_damaged = delete_damaged_keys(self._store, self.candidate_digests)
        return []


def _count_partition_bits(entry_count: int) -> int:
    return (max(entry_count - 1, 0) // _MAX_PARTITION_ENTRY_COUNT).bit_length()
