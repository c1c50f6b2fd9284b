"""Records where a build's new rows come from. See journal/row-keys.md.

A new row that matches earlier ones is *tracked*: the index lists it with them, and it inherits a
subset value. A file counts as edited instead if it has such rows in bulk, or if a value is
ambiguous. No key finds a rewritten row, which `index/history/lost_files.py` covers.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactstream.errors import DataError
from exactstream.formats.registry import find_format_by_extension, remove_extension
from exactstream.index.building.build_plan import BuildPlan
from exactstream.index.building.scan import SCAN_DIRECTORY, compute_key, group_by_size
from exactstream.index.building.tasks import read_task_results
from exactstream.index.file_table import FileTable, IndexedFile, RowMove, compute_file_offsets
from exactstream.index.history.file_identity import PreviousFiles
from exactstream.index.history.key_lookup import KeyLookup, LookupQuery
from exactstream.index.history.origin_search import (
    KeyTask,
    RowSpan,
    SearchInputs,
    SearchTask,
    SpanOrigins,
)
from exactstream.index.history.stored_samples import has_sampled_move
from exactstream.index.keys.row_keys import CONTENT_KEY, delete_damaged_keys, list_keyed_digests
from exactstream.index.keys.row_search import MAX_TABLE_ROW_COUNT, select_rows_after
from exactstream.index.layout import encode_object
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store


class _Search(NamedTuple):
    spans: list[RowSpan]
    origins: list[RowSpan]
    joins_histories: bool


class MoveSearch:
    """Rank 0's part of the search. Each step needs the results of the tasks of the one before.

    Args:
        files: The result of `identify_files`.
        prefix_digests: Its argument of that name.
        store: The index location, which holds the keys.
    """

    def __init__(
        self,
        plan: BuildPlan,
        previous: PreviousFiles,
        files: Sequence[IndexedFile],
        prefix_digests: Sequence[Sequence[int]],
        store: Store,
    ) -> None:
        self._plan, self._previous, self._files, self._store = plan, previous, files, store
        self._file_ids = {file.file_id for file in files}
        self._absent_files = previous.list_absent_files(files)
        self._originals = {
            file.file_id: previous.files_by_id.get(file.file_id)
            or previous.find_original(file, digests)
            for file, digests in zip(files, prefix_digests, strict=True)
        }
        self._keyed_digests: set[int] = set()
        self._searches: list[_Search] = []
        self._history_task_names: set[str] = set()

    def check_keys(self, erased_digests: Iterable[int]) -> None:
        """Delete damaged keys, if some of those that no lookup checks are damaged."""
        previous, build = self._previous, self._plan.previous_build
        if self._plan.is_detached and not (build and build.root.is_detached):
            delete_damaged_keys(self._store, previous.files_by_digest)  # This is the last chance.
        digests = {f.digest for f in self._absent_files if f.file_id in previous.latest_row_counts}
        has_new_rows = any(map(previous.count_new_rows, self._files))
        if has_new_rows and delete_damaged_keys(self._store, digests.union(erased_digests)):
            delete_damaged_keys(self._store, previous.files_by_digest)

    def plan_key_tasks(self) -> list[KeyTask]:
        digests = list_keyed_digests(self._store)
        pairs = zip(self._plan.files, self._files, strict=True)
        files = [source for source, file in pairs if file.row_count and file.digest not in digests]
        if paths := [file.path for file in files if file.is_deleted]:
            raise DataError(
                f"{self._store.location}/keys lacks intact row keys of {paths[:10]}, whose "
                "originals are deleted; restore the keys or all originals"
            )
        return [
            KeyTask(f"{SCAN_DIRECTORY}/{compute_key('keys', group)}", group, self._plan.options)
            for group in group_by_size(files)
        ]

    def create_query(self) -> LookupQuery:
        """Return the rows to look up. All keys that can be computed must be stored."""
        self._keyed_digests = list_keyed_digests(self._store)
        self._searches = [s for s in self._iterate_searches() if s.spans and s.origins]
        absent_files = (f for f in self._absent_files if f.digest in self._keyed_digests)
        files = {file.digest: file for file in (*self._files, *absent_files)}
        offsets = dict(zip(files, compute_file_offsets([*files.values()]).tolist(), strict=False))

        def number_rows(parts: Iterable[list[RowSpan]]) -> RowRanges:
            values = [(offsets[s.file.digest], s.start, s.stop) for part in parts for s in part]
            first_numbers, starts, stops = np.array(values, np.int64).reshape(-1, 3).T
            return RowRanges(first_numbers + starts, first_numbers + stops)

        new_rows = number_rows(search.spans for search in self._searches)
        origin_rows = number_rows(search.origins for search in self._searches)
        return LookupQuery([*files.values()], new_rows, origin_rows)

    def _iterate_searches(self) -> Iterator[_Search]:
        previous, spans, returning_spans, returning_ids = self._previous, [], [], set()
        for file in self._files:
            original = self._originals[file.file_id]
            is_successor = original and (
                original.file_id == file.file_id or original.file_id not in self._file_ids
            )
            # The rows of `original` have their subset values already.
            start = original.row_count if original else 0
            if not is_successor:
                spans.append(RowSpan(file, 0, start))
            elif original and original.file_id not in previous.latest_row_counts:
                returning_spans.append(RowSpan(file, 0, start))
                returning_ids.add(original.file_id)
            spans.append(RowSpan(file, start, file.row_count))
        yield self._create_search(spans, previous.files)
        # Rows that return keep their values, but exclusions must follow them back.
        other_files = (file for file in previous.files if file.file_id not in returning_ids)
        yield self._create_search(returning_spans, other_files)
        # No build has compared the files of one history with those that only the other one had.
        for history, other in zip(previous.histories, previous.histories[::-1], strict=True):
            file_ids = history.files_by_id.keys() - other.files_by_id.keys()
            spans = [RowSpan(f, 0, f.row_count) for f in self._files if f.file_id in file_ids]
            origins = [f for f in self._absent_files if f.file_id not in history.files_by_id]
            yield self._create_search(spans, origins)._replace(joins_histories=True)

    def _create_search(
        self, spans: Sequence[RowSpan], origin_files: Iterable[IndexedFile]
    ) -> _Search:
        spans = [
            RowSpan(file, start, min(start + MAX_TABLE_ROW_COUNT, stop))
            for file, first_index, stop, _ in spans
            for start in range(first_index, stop, MAX_TABLE_ROW_COUNT)
        ]
        # The keys of an appended file cover its earlier versions.
        files_by_id = {file.file_id: file for file in self._files}
        origins = [
            RowSpan(file, 0, old.row_count, old.file_id not in files_by_id)
            for old in (origin_files if spans else ())
            if (file := files_by_id.get(old.file_id, old)).digest in self._keyed_digests
        ]
        return _Search(spans, origins, joins_histories=False)

    def plan_tasks(self, lookup: KeyLookup) -> list[SearchTask]:
        """Store the candidates of the query, and return the tasks that search them."""
        tasks: list[SearchTask] = []
        for spans, origins, joins_histories in self._searches:
            origins = [span for span in origins if span.file.digest in lookup.candidate_digests]
            if not origins:
                continue
            inputs, first_index = SearchInputs(origins, lookup.candidates), len(tasks)
            name, row_count = f"{SCAN_DIRECTORY}/{compute_key(inputs)}", MAX_TABLE_ROW_COUNT
            self._store.write_object(name, encode_object(inputs))
            for span in spans:
                if (row_count := row_count + span.stop - span.start) > MAX_TABLE_ROW_COUNT:
                    tasks.append(SearchTask([], name))
                    row_count = span.stop - span.start
                tasks[-1].spans.append(span)
            if joins_histories:
                self._history_task_names.update(task.name for task in tasks[first_index:])
        return tasks

    def record_matches(self, tasks: Sequence[SearchTask], table: FileTable) -> list[RowMove]:
        """Add the tracked rows to `table`, and return this build's moves."""
        files = {file.file_id: file for file in table.files}
        targets = defaultdict[tuple[tuple[int, ...] | None, bool], set[int]](set)
        replacements = list(self._iterate_replacements())
        replaced_ids = {move.target_ids[0] for move in replacements}
        table.match_hashes = list(self._previous.match_hashes)
        for task in tasks:
            results = read_task_results(name := task.name, self._store, list[SpanOrigins])
            table.match_hashes += filter(None, [results[0].match_hash])
            for span, result in zip(task.spans, results, strict=True):
                file, moved_ids = files[file_id := span.file.file_id], result.moved_ids
                if result.tracked_ids:
                    # The rows of two histories already have different subset values.
                    is_tracked = name not in self._history_task_names
                    targets[tuple(result.tracked_ids), is_tracked].add(file_id)
                original = self._originals[file_id]
                if moved_ids != []:
                    targets[tuple(moved_ids) if moved_ids else None, False].add(file_id)
                elif span.start >= original.row_count if original else file_id not in replaced_ids:
                    files[file_id] = replace(
                        file,
                        inherited_values=file.inherited_values + result.inherited_values,
                        is_edited=file.is_edited or result.is_edited,
                        may_be_edited=file.may_be_edited or result.may_be_edited,
                    )
        for origin_id, file_id in self._iterate_changed_conversions():
            files[file_id] = replace(files[file_id], is_edited=True)
            targets[(origin_id,), False].add(file_id)
            if table.successor_ids.get(origin_id) == file_id:
                del table.successor_ids[origin_id]
        table.files = list(files.values())
        absent_ids = tuple(file.file_id for file in self._absent_files)
        moves = [
            RowMove(ids or absent_ids, tuple(sorted(target_ids)), not flag, is_tracked=flag)
            for (ids, flag), target_ids in targets.items()
        ]
        unsearchable_moves = self._list_unsearchable_moves(any(m.has_evidence for m in moves))
        return [*moves, *replacements, *unsearchable_moves]

    def _iterate_changed_conversions(self) -> Iterator[tuple[int, int]]:
        """Yield the IDs of each origin and conversion that differ outside `sample_digest`."""
        for file in self._files:
            origin = self._originals[file.file_id]
            if (
                origin
                and file.file_id not in self._previous.files_by_id
                and origin.row_count == file.row_count
                and origin.digest != file.digest
                and self._keyed_digests.issuperset([origin.digest, file.digest])
            ):
                chunks = (
                    RowSpan(f, 0, f.row_count).iterate_keys(self._store) for f in (origin, file)
                )
                pairs = zip(*chunks, strict=True)
                if any((a.keys[:, CONTENT_KEY] != b.keys[:, CONTENT_KEY]).any() for a, b in pairs):
                    yield origin.file_id, file.file_id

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
        """Find evidence for a file without keys, and for a wholly rewritten corpus."""
        row_counts, count_new_rows = self._previous.latest_row_counts, self._previous.count_new_rows
        removed = [file for file in self._absent_files if file.file_id in row_counts]
        new_files = list(filter(count_new_rows, self._files))
        if has_found_rows or any(row_counts.get(f.file_id) for f in self._files):
            removed = [file for file in removed if file.digest not in self._keyed_digests]
        if not (removed and new_files):
            return []
        # A reshard or conversion keeps the row count. So may the exchange of one shard for another.
        formats = {find_format_by_extension(file.path) for file in (*removed, *new_files)}
        has_evidence = any(file.is_edited and not file.digest for file in removed) or (
            sum(file.row_count for file in removed) == sum(map(count_new_rows, new_files))
            and max(len(removed), len(new_files), len(formats)) > 1
        )
        unkeyed = [file for file in removed if file.digest not in self._keyed_digests]
        new_rows = select_rows_after(new_files, row_counts)
        has_evidence = has_evidence or has_sampled_move(self._store, unkeyed, new_rows)
        origin_ids, target_ids = (tuple(f.file_id for f in part) for part in (removed, new_files))
        return [RowMove(origin_ids, target_ids)] if has_evidence else []
