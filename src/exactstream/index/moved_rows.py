"""Finds the files into which the rows of absent files have moved. See journal/moved-rows.md.

A build that has both absent files and new rows looks up every new row in the absent files' samples.
Unrelated files share a few rows too, so a move needs the evidence of `_AbsentSample.find_targets`.
A sample rules nothing out: `index/lost_files.py` covers the moves that it misses.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from exactstream.formats.base import IntArray
from exactstream.formats.registry import find_format_by_extension, remove_extension
from exactstream.index.build_plan import BuildPlan
from exactstream.index.file_identity import PreviousFiles
from exactstream.index.file_table import IndexedFile, RowMove, ScanOptions
from exactstream.index.layout import encode_object
from exactstream.index.listing import DataFile
from exactstream.index.row_digests import RowHasher
from exactstream.index.row_samples import compute_value_digests, get_sample_stride, iterate_samples
from exactstream.index.scan import (
    SCAN_DIRECTORY,
    TaskContext,
    compute_key,
    group_by_size,
    iterate_task_results,
    read_task_results,
    scan_file,
)
from exactstream.order.ragged import expand_ranges
from exactstream.storage import Store

_MAX_SEARCHED_ROW_COUNT = 1 << 20  # Bounds the memory. Samples with more rows in total are thinned.
_MAX_TASK_BYTES = 64 << 20  # Each task reads all searched digests, which take up to 16 MiB.
_REFERENCE_FILE_COUNT = 64  # Unchanged files, whose samples show the rows that are common.
_MIN_MATCH_COUNT = 3
_MAX_COINCIDENTAL_SHARE = 0.1  # Of an absent file's sample.
_MIN_SAMPLED_STRIDE_COUNT = 16  # This many strides of moved rows include a sampled row.


class _RowFinder(RowHasher):
    """Collects those of the sorted `digests` that the rows from `first_row_index` on have."""

    def __init__(self, digests: IntArray, first_row_index: int) -> None:
        super().__init__({})
        self._digests, self._first_row_index = digests, first_row_index
        self.found_digests: set[int] = set()

    def add_rows(self, contents: Sequence[bytes], decode_row: Callable[[int], Any]) -> None:
        indices = range(max(0, self._first_row_index - self.row_count), len(contents))
        values = np.array([compute_value_digests(contents, i, decode_row) for i in indices], "i8")
        is_found = self._digests.take(self._digests.searchsorted(values), mode="clip") == values
        self.found_digests.update(values[is_found].tolist())
        self.row_count += len(contents)


class SearchTask(NamedTuple):
    """Scans files again. Its results are the digests of `digests_name` in each file's new rows."""

    files: list[DataFile]
    first_row_indices: list[int]
    options: ScanOptions
    digests_name: str

    @property
    def name(self) -> str:
        return f"{SCAN_DIRECTORY}/{compute_key(*self)}"

    @property
    def byte_count(self) -> int:
        return sum(file.size for file in self.files)

    def compute_results(self, context: TaskContext) -> list[bytes]:
        data, results = read_task_results(self.digests_name, context.index_store, bytes), []
        for file, first_row_index in zip(self.files, self.first_row_indices, strict=True):
            finder = _RowFinder(np.frombuffer(data, "<i8"), first_row_index)
            scan_file(file, self.options, finder, context.data_store, None, context.report_bytes)
            results.append(np.array(sorted(finder.found_digests), "<i8").tobytes())
        return results


class _AbsentSample(NamedTuple):
    """The distinctive part of an absent file's sample.

    Attributes:
        digests: A pair for each row. A digest is 0 if it also belongs to another row.
        stride: The largest distance between two sampled rows.
    """

    digests: IntArray
    stride: int
    row_count: int

    def find_targets(self, found: IntArray, new_row_counts: IntArray) -> list[IntArray]:
        """If rows have moved, return the indices of the files that have some, and that may.

        `found` has a row of sorted digests, and a row with the index of the file that has each.
        """
        starts, stops = (found[0].searchsorted(self.digests.ravel() + i) for i in (0, 1))
        rows = np.arange(len(starts)).repeat(stops - starts) // 2
        files, rows = np.unique([found[1, expand_ranges(starts, stops - starts)], rows], axis=1)
        indices, counts = np.unique(files, return_counts=True)
        min_count, span = min(_MIN_MATCH_COUNT, len(self.digests)), _MIN_MATCH_COUNT - 1
        has_share = len(set(rows)) >= max(min_count, _MAX_COINCIDENTAL_SHARE * len(self.digests))
        has_run = (files[span:] == files[:-span]) & (rows[span:] - rows[:-span] == span)
        row_counts = new_row_counts[indices]
        is_filled = counts >= np.maximum(
            row_counts.clip(max=min_count), row_counts / self.stride / 2
        )
        if not (has_share or has_run.any() or is_filled.any()):
            return []
        # A file with one or two rows that were also found elsewhere has ordinary duplicates.
        targets = np.union1d(indices[counts >= min_count], files[np.bincount(rows)[rows] == 1])
        if self.stride == 1:
            return [targets]
        if len(targets) - (counts >= min_count).sum() >= _MIN_MATCH_COUNT:
            # The rows are scattered too thinly for the sample.
            return [new_row_counts.nonzero()[0]]
        max_row_count = _MIN_SAMPLED_STRIDE_COUNT * self.stride
        if (missing_row_count := self.row_count - new_row_counts[targets].sum()) >= 0:
            max_row_count = min(max_row_count, missing_row_count)
        return [targets, ((new_row_counts > 0) & (new_row_counts <= max_row_count)).nonzero()[0]]


class MoveSearch:
    """Rank 0's part of the search. `find_moves` needs the results of the tasks of `plan_tasks`.

    Args:
        files: The result of `identify_files`.
        store: The index location, which holds the samples of `files` and of the absent files.
    """

    def __init__(
        self, plan: BuildPlan, previous: PreviousFiles, files: Sequence[IndexedFile], store: Store
    ) -> None:
        self._plan, self._previous, self._files, self._store = plan, previous, files, store
        self._latest_row_counts = previous.latest_row_counts
        self._new_row_counts = np.array(list(map(previous.count_new_rows, files)))
        self._new_indices: list[int] = self._new_row_counts.nonzero()[0].tolist()
        self._absent_files = previous.list_absent_files(files) if self._new_indices else []
        self._samples = dict(self._read_absent_samples()) if self._absent_files else {}

    def _read_absent_samples(self) -> Iterator[tuple[int, _AbsentSample]]:
        unchanged = [self._files[index] for index in (self._new_row_counts == 0).nonzero()[0]]
        unchanged = unchanged[:: 1 + len(unchanged) // _REFERENCE_FILE_COUNT]
        file_counts = Counter[int]()
        for _, sample in iterate_samples(self._store, unchanged):
            file_counts.update(np.unique(sample).tolist())
        min_count = min(2, len(unchanged))  # One file may be a duplicate of the absent one.
        common_digests = {digest for digest, count in file_counts.items() if count >= min_count}
        for file, sample in iterate_samples(self._store, self._absent_files):
            step = 1 + len(sample) * len(self._absent_files) // _MAX_SEARCHED_ROW_COUNT
            values, first_indices = np.unique(sample[::step], return_index=True)
            digests = np.zeros_like(sample[::step])
            digests.put(first_indices, [v * (v not in common_digests) for v in values.tolist()])
            stride = step * get_sample_stride(file.row_count - 1)
            yield file.file_id, _AbsentSample(digests[digests.any(axis=1)], stride, file.row_count)

    def plan_tasks(self) -> list[SearchTask]:
        """Store the digests to search for, and return the tasks that do so."""
        samples = [sample.digests for sample in self._samples.values() if len(sample.digests)]
        if not samples:
            return []
        data = np.setdiff1d(np.concatenate(samples), [0]).astype("<i8").tobytes()
        self._store.write_object(
            name := f"{SCAN_DIRECTORY}/{compute_key(data)}", encode_object(data)
        )
        first_indices = {
            self._plan.files[index]: self._latest_row_counts.get(self._files[index].file_id, 0)
            for index in self._new_indices
        }
        return [
            SearchTask(group, [first_indices[file] for file in group], self._plan.options, name)
            for group in group_by_size(first_indices, _MAX_TASK_BYTES)
        ]

    def find_moves(self, tasks: Sequence[SearchTask]) -> list[RowMove]:
        """Return this build's moves. Absent files with equal targets share one."""
        results = iterate_task_results(tasks, self._store, list[bytes])
        parts = [np.empty((2, 0), np.int64)]
        for index, data in zip(self._new_indices, results, strict=False):
            parts.append(np.stack(np.broadcast_arrays(np.frombuffer(data, "<i8"), index)))
        found = np.concatenate(parts, axis=1)
        found = found[:, found[0].argsort()].copy()
        origins: dict[bytes, list[int]] = {}
        for file_id, sample in self._samples.items():
            for targets in filter(len, sample.find_targets(found, self._new_row_counts)):
                origins.setdefault(targets.tobytes(), []).append(file_id)
        moves = [
            RowMove(tuple(ids), tuple(self._files[i].file_id for i in np.frombuffer(key, np.int64)))
            for key, ids in origins.items()
        ]
        return [*moves, *self._iterate_replacements(), *self._list_unsearchable_moves(bool(moves))]

    def _iterate_replacements(self) -> Iterator[RowMove]:
        """A new file at an absent one's path may hold changed rows, which no digest matches."""
        known_ids, previous = {file.file_id for file in self._previous.files}, self._previous
        origins: dict[str, set[int]] = {}
        for file in self._absent_files:
            for path in (file.path, f"{previous.data_location}/{file.path}"):
                origins.setdefault(remove_extension(path), set()).add(file.file_id)
        for file in (file for file in self._files if file.file_id not in known_ids):
            paths = (file.path, f"{self._plan.data_location}/{file.path}")
            ids = {i for path in paths for i in origins.get(remove_extension(path), ())}
            if ids and file.row_count:
                yield RowMove(tuple(sorted(ids)), (file.file_id,), has_evidence=False)

    def _list_unsearchable_moves(self, has_found_rows: bool) -> list[RowMove]:
        """Find evidence for a file without a sample, and for a wholly rewritten corpus."""
        removed = [file for file in self._absent_files if file.file_id in self._latest_row_counts]
        new_files = [self._files[index] for index in self._new_indices]
        if has_found_rows or any(self._latest_row_counts.get(f.file_id) for f in self._files):
            removed = [file for file in removed if file.file_id not in self._samples]
        if not removed:
            return []
        # A reshard or conversion keeps the row count. So may the exchange of one shard for another.
        formats = {find_format_by_extension(file.path) for file in (*removed, *new_files)}
        has_evidence = any(file.is_edited and not file.digest for file in removed) or (
            sum(file.row_count for file in removed) == self._new_row_counts.sum().item()
            and max(len(removed), len(new_files), len(formats)) > 1
        )
        origin_ids, target_ids = (tuple(f.file_id for f in part) for part in (removed, new_files))
        return [RowMove(origin_ids, target_ids)] if has_evidence else []
