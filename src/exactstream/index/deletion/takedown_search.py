"""Finds the other versions of a takedown's rows, in the builds that lack those rows.

An equal row in the build of a named row, a *duplicate*, is another row.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_128_intdigest

from exactstream.errors import ConfigurationError, DataError, StorageError
from exactstream.formats.registry import remove_extension
from exactstream.index.building.listing import look_up_file
from exactstream.index.building.scan import scan_file
from exactstream.index.deletion.takedown import iterate_stored_rows
from exactstream.index.deletion.tombstone_list import Tombstones, merge_tombstones, read_tombstones
from exactstream.index.file_table import (
    IndexedFile,
    RowMove,
    follow_moves,
    read_file_table,
    reverse_moves,
)
from exactstream.index.keys.row_digests import RowHasher
from exactstream.index.keys.row_keys import ROW_KEY, SCHEMA_KEY, list_keyed_digests
from exactstream.index.keys.row_search import (
    EQUAL_STRENGTH,
    FileRows,
    batch_keys,
    compare_rows,
    find_rows,
    iterate_keys,
    select_file_rows,
    select_longest_versions,
    select_rows_after,
    subtract_file_rows,
)
from exactstream.index.reading.reader import Index
from exactstream.index.shuffled.objects import GroupManifest
from exactstream.index.shuffled.tombstones import locate_file_rows
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import StorageOptions, Store

_MAX_LISTED_ROW_COUNT = 100
_MIN_COPIED_SHARE = 0.1  # Of the rows of either file.


class _Build(NamedTuple):
    """The fingerprint is "" for copies that may belong to one unfinished build."""

    fingerprint: str
    files: list[IndexedFile]

    def map_row_counts(self) -> dict[int, int]:
        return {file.file_id: file.row_count for file in self.files}


class _CandidateRows(NamedTuple):
    """Rows that may be versions of named rows. Unless they match one, any of them may be."""

    build: _Build
    part: FileRows
    is_matched: bool


def convert_to_ranges(rows: Mapping[int, Collection[int]]) -> dict[int, RowRanges]:
    arrays = {file_id: np.array(sorted(indices), np.int64) for file_id, indices in rows.items()}
    return {file_id: RowRanges(array, array + 1) for file_id, array in arrays.items()}


class VersionSearch:
    """Collects what `find_versions` finds. `named_rows` are all rows that the takedown names.

    `equivalent_ids` pairs the IDs that one file had in builds of index versions 1 and 2.

    Attributes:
        equal_rows: The rows that equal a named row and no duplicate.
    """

    def __init__(
        self,
        store: Store,
        options: StorageOptions | None,
        builds: Sequence[Index],
        manifests: Sequence[GroupManifest],
        named_rows: Tombstones,
        equivalent_ids: Collection[tuple[int, int]],
    ) -> None:
        self._store, self._options, self._manifests = store, options, manifests
        self._builds = [_Build(build.fingerprint, build.list_files()) for build in builds]
        published = {(f.file_id, f.row_count) for build in self._builds for f in build.files}
        groups = [
            [f for f in m.files if (f.file_id, f.row_count) not in published] for m in manifests
        ]
        self._builds += _list_unfinished_builds(groups, named_rows)
        self._moves = read_file_table(store, builds[0].fingerprint).moves if builds else []
        self._equivalent_ids = set(map(frozenset, equivalent_ids))
        self._keyed_digests = _compute_missing_keys(store, builds, named_rows)
        self._recorded_rows = read_tombstones(store)
        self._erased_rows = merge_tombstones(self._recorded_rows, named_rows)
        self._candidate_rows: list[_CandidateRows] = []
        self.equal_rows: dict[int, RowRanges] = {}

    def find_versions(self, rows: Tombstones, *, erases_equal_rows: bool) -> None:
        """Compare the builds that have each of `rows` with every build that lacks it."""
        for numbers, group in self._group_by_builds(rows).items():
            builds = [self._builds[number] for number in numbers]
            builds = [build for build in builds if build.fingerprint] or builds
            own = _Build("", select_longest_versions(f for b in builds[::-1] for f in b.files))
            named, own_counts = select_file_rows(own.files, group), own.map_row_counts()
            others = [build for number, build in enumerate(self._builds) if number not in numbers]
            copied_rows = self._find_copied_files(own, named, others)
            self._find_incomparable_files(builds, named, others)
            for other in others:
                if added := select_rows_after(other.files, own_counts):
                    self._compare_keys(own, named, other, added, copied_rows, erases_equal_rows)
                    self._find_rewritten_rows(own, named, other, added)
                    self._compare_unkeyed_rows(named, other, added, erases_equal_rows)

    def _group_by_builds(self, rows: Tombstones) -> dict[tuple[int, ...], dict[int, RowRanges]]:
        """Divide `rows` by the indices of the builds that have them."""
        groups = defaultdict[tuple[int, ...], dict[int, RowRanges]](dict)
        row_counts = [build.map_row_counts() for build in self._builds] if rows else []
        for file_id, remaining in rows.items():
            counts = [counts.get(file_id, 0) for counts in row_counts]
            for stop in sorted(set(counts) - {0}):
                if (part := remaining.slice_rows(0, stop)).row_count:
                    numbers = tuple(n for n, count in enumerate(counts) if count >= stop)
                    groups[numbers][file_id], remaining = part, remaining.subtract_rows(part)
        return groups

    def describe_unresolved_files(self) -> Iterator[tuple[str, str]]:
        """Yield the path and a description of each file that may keep a version of a row."""
        erased_rows = merge_tombstones(self._erased_rows, self.equal_rows)
        for (fingerprint, files), part, is_matched in self._candidate_rows:
            for file, rows in subtract_file_rows([part], erased_rows):
                build = f"the build {fingerprint}" if fingerprint else "an unfinished build"
                finding = "has matching rows" if is_matched else "may have changed versions of them"
                if is_matched and fingerprint:
                    numbers = np.arange(min(rows.row_count, _MAX_LISTED_ROW_COUNT))
                    row_ids = locate_file_rows(files, {file.file_id: rows}).find_row_ids(numbers)
                    finding = f"has {rows.row_count} matching row(s), with IDs {row_ids.tolist()}"
                yield file.path, f"{file.path!r} in {build} {finding}"

    def _select_keyed(self, parts: Iterable[FileRows]) -> list[FileRows]:
        return [part for part in parts if part.file.digest in self._keyed_digests]

    def _compare_keys(
        self,
        own: _Build,
        named: list[FileRows],
        other: _Build,
        added: list[FileRows],
        copied_rows: Tombstones,
        erases_equal_rows: bool,
    ) -> None:
        related_ids = [part.file.file_id for part in _select_related(named, added, self._moves)]
        named = self._select_keyed(named)
        gone = subtract_file_rows(
            select_rows_after(own.files, other.map_row_counts()), self._erased_rows
        )
        # An equal row may be a version of a duplicate in a file without keys.
        erases_equal_rows &= len(self._select_keyed(gone)) == len(gone)
        for found in find_rows(self._store, named, self._select_keyed(added)):
            remaining = subtract_file_rows(select_rows_after(own.files, {}), self._erased_rows)
            strengths = compare_rows(self._store, found.keys, named)
            other_strengths = compare_rows(self._store, found.keys, self._select_keyed(remaining))
            is_equal, is_duplicate = strengths == EQUAL_STRENGTH, other_strengths == EQUAL_STRENGTH
            is_erased = is_equal & ~is_duplicate & erases_equal_rows
            if copied_rows:  # A version of a named row's copy is a version of that row.
                remaining = self._select_keyed(subtract_file_rows(remaining, copied_rows))
                other_strengths = compare_rows(self._store, found.keys, remaining)
                is_duplicate = other_strengths == EQUAL_STRENGTH
            is_related = np.isin(found.file_ids, np.array(related_ids, np.uint64))
            # A row that matches a remaining row equally well may be a version of either one.
            is_ambiguous = other_strengths >= strengths
            is_candidate = (is_equal | ~is_duplicate) & (is_related | ~is_ambiguous)
            rows = convert_to_ranges(found.group_indices(is_erased))
            self.equal_rows = merge_tombstones(self.equal_rows, rows)
            parts = select_file_rows(
                other.files, convert_to_ranges(found.group_indices(is_candidate))
            )
            self._candidate_rows += (_CandidateRows(other, part, True) for part in parts)

    def _find_copied_files(
        self, own: _Build, named: list[FileRows], others: list[_Build]
    ) -> Tombstones:
        """Rows can move in two steps: one build adds their copies, and a later one drops the file.

        A file with `_MIN_COPIED_SHARE` of such rows has more than ordinary duplicates. Return the
        rows of such files of `own` that match `named`.
        """
        named = self._select_keyed(named)
        if not (named and others):
            return {}
        named_ids = {part.file.file_id for part in named}
        file_ids = {file.file_id for file in own.files} - named_ids
        if named_ids <= (latest_ids := self._builds[0].map_row_counts().keys()):
            file_ids -= latest_ids
        shared = select_rows_after((file for file in own.files if file.file_id in file_ids), {})
        rows: dict[int, RowRanges] = {}
        for found in find_rows(self._store, named, self._select_keyed(shared)):
            indices = found.group_indices(found.indices >= 0)
            rows = merge_tombstones(rows, convert_to_ranges(indices))
        sources = select_rows_after((part.file for part in named), {})
        other_ids = {file.file_id for build in others for file in build.files}
        # A shuffle spreads a file's rows over many files, so each side is compared as a whole.
        if rows and not self._list_copied_files(sources, shared):
            matched = [part for part in shared if part.file.file_id in rows]
            kept_ids = other_ids.intersection(rows)
            kept = [part for part in matched if part.file.file_id in kept_ids]
            origins = select_rows_after((f for f in own.files if f.file_id not in kept_ids), {})
            files = self._list_copied_files(kept, origins)
            files += self._list_copied_files(
                [part for part in matched if part.file.file_id not in other_ids], sources
            )
            rows = {file.file_id: rows[file.file_id] for file in files}
        for other in others:
            self._candidate_rows += (
                _CandidateRows(other, p, True) for p in select_file_rows(other.files, rows)
            )
        return rows

    def _list_copied_files(
        self, parts: list[FileRows], others: list[FileRows]
    ) -> list[IndexedFile]:
        """Return the files of `parts` that have `_MIN_COPIED_SHARE` of their rows in `others`."""
        counts, others = Counter[int](), self._select_keyed(others)
        for batch in batch_keys(iterate_keys(self._store, parts)):
            mask = compare_rows(self._store, batch.keys, others) > 0
            file_ids, row_keys = batch.file_ids[mask].tolist(), batch.keys[mask, ROW_KEY].tolist()
            counts.update(file_id for file_id, _ in set(zip(file_ids, row_keys, strict=True)))
        return [f for f, _ in parts if counts[f.file_id] >= _MIN_COPIED_SHARE * f.row_count]

    def _find_rewritten_rows(
        self, own: _Build, named: list[FileRows], other: _Build, added: list[FileRows]
    ) -> None:
        """A named row without a match may have become any related row without one."""
        if not _select_related(named, added := self._select_keyed(added), self._moves):
            return
        if all(part.file.content_digest for part in named + added):  # A version keeps its key.
            chunks = iterate_keys(self._store, self._select_keyed(named))
            if all(chunk.keys[:, SCHEMA_KEY].all() for chunk in chunks):
                return
        unmatched = self._select_unmatched(self._select_keyed(named), added)
        related = _select_related(unmatched, added, self._moves, lambda move: not move.is_tracked)
        gone = self._select_keyed(select_rows_after(own.files, other.map_row_counts()))
        parts = self._select_unmatched(subtract_file_rows(related, self._erased_rows), gone)
        self._candidate_rows += (_CandidateRows(other, part, False) for part in parts)

    def _select_unmatched(self, parts: list[FileRows], others: list[FileRows]) -> list[FileRows]:
        """Return those of `parts` that have a row which matches none of `others`."""
        file_ids = set[int]()
        for batch in batch_keys(iterate_keys(self._store, parts)):
            is_matched = compare_rows(self._store, batch.keys, others) > 0
            file_ids.update(np.unique(batch.file_ids[~is_matched]).tolist())
        return [part for part in parts if part.file.file_id in file_ids]

    def _compare_unkeyed_rows(
        self, named: list[FileRows], other: _Build, added: list[FileRows], erases_equal_rows: bool
    ) -> None:
        """Files of earlier index versions may lack keys, so their copies are compared instead."""
        unkeyed = [part for part in added if part.file.digest not in self._keyed_digests]
        unrelated: dict[int, FileRows] = {}
        for part in named:
            candidates = unkeyed if part.file.digest in self._keyed_digests else added
            related = _select_related([part], candidates, self._moves) if candidates else []
            if any({part.file.file_id, f.file_id} in self._equivalent_ids for f, _ in related):
                continue
            if related and not (erases_equal_rows and self._compare_copies(part, related)):
                self._candidate_rows += (
                    _CandidateRows(other, suspect, False) for suspect in related
                )
            related_ids = {file.file_id for file, _ in related}
            unrelated |= {
                c.file.file_id: c for c in candidates if c.file.file_id not in related_ids
            }
        self._find_unrecorded_moves(named, other, list(unrelated.values()))

    def _find_incomparable_files(
        self, builds: list[_Build], named: list[FileRows], others: list[_Build]
    ) -> None:
        """Without keys, suspect each file that may have replaced a named one, or the reverse.

        `builds` have the `named` rows. `_compare_unkeyed_rows` covers the copies that they lack.
        """
        files = (file for build in self._builds for file in build.files if file.row_count)
        if not others or self._keyed_digests.issuperset(file.digest for file in files):
            return
        counts = Counter(key for build in builds for key in _collect_identities(build.files))
        latest = _collect_identities(self._builds[0].files)
        is_named_missing = builds[0] is not self._builds[0]
        copied_ids = {file.file_id for manifest in self._manifests for file in manifest.files}
        named_counts = {part.file.file_id: part.file.row_count for part in named}
        versions = {(file.file_id, file.row_count) for build in builds for file in build.files}
        version_counts = Counter(file_id for file_id, _ in versions)

        def may_be_version(file: IndexedFile) -> bool:
            keys = _collect_identities([file])
            if not (build_count := max(counts[key] for key in keys)):
                return file.file_id not in copied_ids
            has_new_rows = build_count < len(builds) or version_counts[file.file_id] > 1
            return latest.isdisjoint(keys) or (is_named_missing and has_new_rows)

        for other in others:
            other_ids = other.map_row_counts().keys()
            paired_ids = {
                i for pair in self._equivalent_ids for i in pair if pair - {i} <= other_ids
            }
            if not (sources := [part for part in named if part.file.file_id not in paired_ids]):
                continue
            has_keys = len(self._select_keyed(sources)) == len(sources)
            files = (f for f in other.files if not (has_keys and f.digest in self._keyed_digests))
            parts = select_rows_after(filter(may_be_version, files), named_counts)
            self._candidate_rows += (_CandidateRows(other, part, False) for part in parts)

    def _iterate_digests(self, parts: Iterable[FileRows]) -> Iterator[tuple[int, int, int]]:
        """Yield the digest, the file ID and the index of each row that a copy holds."""
        rows = {part.file.file_id: part.rows for part in parts}
        for row in iterate_stored_rows(self._store, self._options, self._manifests, rows):
            yield xxh3_128_intdigest(row.content), row.file_id, row.row_index

    def _find_unrecorded_moves(
        self, named: list[FileRows], other: _Build, candidates: list[FileRows]
    ) -> None:
        """Index version 3 searched only a sample. An equal row may as well be a duplicate."""
        if not candidates:
            return
        copied_ids = {file.file_id for manifest in self._manifests for file in manifest.files}
        if not (candidates := [part for part in candidates if part.file.file_id in copied_ids]):
            return
        stored = list(self._iterate_digests(named))
        if len({row[1:] for row in stored}) < sum(part.rows.row_count for part in named):
            # No copy has the content to compare, as in a repeated takedown.
            self._candidate_rows += (_CandidateRows(other, part, False) for part in candidates)
            return
        digests, found = {row[0] for row in stored}, defaultdict[int, set[int]](set)
        for digest, file_id, row_index in self._iterate_digests(candidates):
            if digest in digests:
                found[file_id].add(row_index)
        parts = select_file_rows(other.files, convert_to_ranges(found))
        self._candidate_rows += (_CandidateRows(other, part, True) for part in parts)

    def _compare_copies(self, named: FileRows, related: list[FileRows]) -> bool:
        """Add to `equal_rows`, and return whether all of `named` were found, without duplicates."""
        stored = set(self._iterate_digests([named]))
        named_counts = Counter(digest for digest, _, _ in stored)
        remaining = subtract_file_rows(select_rows_after([named.file], {}), self._erased_rows)
        equal, others = (
            {
                row
                for row in self._iterate_digests(parts if stored else [])
                if row[0] in named_counts
            }
            for parts in (related, remaining)
        )
        equal_counts = Counter(digest for digest, _, _ in equal)
        ambiguous = {digest for digest, _, _ in others}.union(equal_counts - named_counts)
        found = defaultdict[int, list[int]](list)
        for digest, file_id, row_index in equal:
            if digest not in ambiguous:
                found[file_id].append(row_index)
        rows, missing_count = convert_to_ranges(found), named.rows.row_count - len(stored)
        if not named.rows.is_disjoint(self._recorded_rows.get(named.file.file_id, RowRanges())):
            # A repeated takedown no longer has the content, so the versions' tombstones count.
            parts = select_file_rows((part.file for part in related), self._recorded_rows)
            rows = merge_tombstones(rows, {part.file.file_id: part.rows for part in parts})
            missing_count -= sum(part.rows.row_count for part in parts)
        self.equal_rows = merge_tombstones(self.equal_rows, rows)
        return equal_counts.keys() == named_counts.keys() and not ambiguous and missing_count <= 0


def _collect_identities(files: Iterable[IndexedFile]) -> set[Hashable]:
    """Return two keys for each file. Before version 3, its ID depends on the scan options."""
    return {key for f in files for key in (f.file_id, (f.path, f.size, f.row_count))}


def _list_unfinished_builds(groups: list[list[IndexedFile]], rows: Tombstones) -> list[_Build]:
    """No object says which groups belong together, so all that may hold versions stay apart.

    Those are the groups with a file of `rows`, and groups with a common path.
    """
    builds, merged_groups = [], list[tuple[set[str], list[IndexedFile]]]()
    for files in filter(None, groups):
        paths = {remove_extension(file.path) for file in files}
        if any(file.file_id in rows for file in files):
            builds.append(files)
        elif merged := next((pair for pair in merged_groups if paths.isdisjoint(pair[0])), None):
            merged[0].update(paths)
            merged[1].extend(files)
        else:
            merged_groups.append((paths, files))
    builds += (files for _, files in merged_groups)
    return [_Build("", select_longest_versions(files)) for files in builds]


def _compute_missing_keys(
    store: Store, builds: Sequence[Index], file_ids: Collection[int]
) -> set[int]:
    """Scan the originals of files without keys, which may be edited before the next build.

    Return the digests of all files that then have keys.
    """
    digests = list_keyed_digests(store) | {0}  # Index versions 1 and 2 have no digests.
    for build in builds:
        table = read_file_table(store, build.fingerprint)
        for file in (f for f in table.files if f.file_id in file_ids and f.digest not in digests):
            # The original may be gone, changed or unreachable. Its copy is then compared instead.
            with suppress(FileNotFoundError, ConfigurationError, DataError, StorageError):
                original = look_up_file(build.data_store, file.path, file.size, table.options)
                scan_file(original, table.options, hasher := RowHasher({}, store), build.data_store)
                hasher.write_keys()
                digests.add(hasher.digest)
    return digests - {0}


def _select_related(
    named: list[FileRows],
    candidates: list[FileRows],
    moves: Sequence[RowMove],
    is_required: Callable[[RowMove], bool] = lambda _: True,
) -> list[FileRows]:
    """Return the `candidates` with the path of one of `named`, or with moves from or to it.

    `is_required` is as for `follow_moves`.
    """
    paths = {remove_extension(part.file.path) for part in named}
    file_ids = [part.file.file_id for part in named]
    ids = {i for m in (moves, reverse_moves(moves)) for i in follow_moves(file_ids, m, is_required)}
    return [
        c for c in candidates if c.file.file_id in ids or remove_extension(c.file.path) in paths
    ]
