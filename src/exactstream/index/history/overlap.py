"""Finds the files and rows that two index builds have in common."""

from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Iterable
from contextlib import suppress
from functools import cached_property
from operator import eq
from posixpath import basename
from typing import cast

import numpy as np
from msgspec.structs import replace

from exactstream.errors import DataError
from exactstream.formats.registry import find_format_by_extension, remove_extension
from exactstream.index.file_table import (
    IndexedFile,
    RowMove,
    ScanOptions,
    compute_file_offsets,
    decode_file_table,
    follow_moves,
    reverse_moves,
    subtract_moves,
)
from exactstream.index.history.matched_rows import load_inherited_values
from exactstream.index.keys.row_keys import CONTENT_KEY, iterate_file_keys
from exactstream.index.layout import decode_object, get_sample_name
from exactstream.index.reading.reader import Index
from exactstream.index.subsets import select_subset, slice_inherited_values
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store

# Without digests, equal names or sizes are the only sign that a file has moved. The shards of
# unrelated corpora can have those too, so scans stop after this many consecutive mismatches.
_MAX_FAILED_SCAN_COUNT = 3


class BuildFiles:
    """A build's file table. `index` is None if only a checkpoint location has the table."""

    def __init__(self, file_table: bytes, index: Index | None = None) -> None:
        table = decode_file_table(file_table, "of the file list")
        self.options, self.files, self.index = table.options, table.files, index
        self.data_store = index.data_store if index else None
        self.data_location = index.data_location if index else table.data_location
        self.has_previous_index = bool(table.imported_fingerprint)
        self.row_offsets = compute_file_offsets(self.files).tolist()
        self.absent_files = {file.file_id: file for file in table.absent_files}
        self.moves, self.confirmation_count = table.moves, table.confirmation_count
        self.match_hashes, self._table = table.match_hashes, table
        self.unkeyed_ids = set(table.unkeyed_ids)
        self.has_digests = any(file.digest for file in self.files)

    def get_url(self, file: IndexedFile) -> str | None:
        """Return the URL without its extension, which a recompression or conversion changes."""
        location = self.data_location
        return f"{location}/{remove_extension(file.path)}" if location else None

    def list_unshared_moves(self, other: "BuildFiles") -> list[RowMove]:
        """Return the moves that `other` lacks, except assumed ones that it has cleared."""
        moves = subtract_moves(self.moves, other.moves)
        if other.confirmation_count <= self.confirmation_count:
            return moves
        file_ids = {file.file_id for file in other.files}.union(other.absent_files)
        return [
            m
            for m in moves
            if not (m.is_assumed and file_ids.issuperset(m.origin_ids + m.target_ids))
        ]

    def select_subset(self, subset: tuple[float, float], other: "BuildFiles") -> RowRanges:
        """Without `index`, only the files that `other` has too get the values of `value_hash`."""
        build, files = self if self.index else other, self.files
        if self._table.value_hash and subset != (0, 1) and build.index:
            table = load_inherited_values(build._table, build.index.index_store)
            values = defaultdict(bytes, {f.file_id: f.inherited_values for f in table.files})
            parts = (slice_inherited_values(values[f.file_id], 0, f.row_count) for f in files)
            files = [replace(f, inherited_values=v) for f, v in zip(files, parts, strict=True)]
        return select_subset(files, subset)

    def has_uniform_head(self, file: IndexedFile) -> bool:
        """Return whether the index shows that the file's first 16 rows are all equal."""
        if self.index is None or self.options.key_columns:
            return False
        store, head = self.index.index_store, RowRanges(np.array([0]), np.array([16]))
        with suppress(FileNotFoundError, DataError):
            if file.sample_key:  # Index version 3 has two keys per sampled row.
                data = store.read_object(name := get_sample_name(file.sample_key))
                sample = decode_object(data, dict[int, bytes], name).get(file.digest, b"")
                keys = np.frombuffer(sample, "<i8")[::2]
            else:
                keys = next(iterate_file_keys(store, file.digest, head))[1][:, CONTENT_KEY]
            return len(np.unique(keys[:16])) == 1
        return False

    def find_files(self, key: Hashable) -> list[int]:
        """Return file indices by URL, stem, head digest, sample digest or `(size, row_count)`."""
        return self._indices_by_key.get(key, []) if key else []

    def select_file_rows(self, paths: set[str]) -> RowRanges:
        offsets = np.array(self.row_offsets)
        is_selected = np.array([file.path in paths for file in self.files])
        return RowRanges(offsets[:-1][is_selected], offsets[1:][is_selected])

    @cached_property
    def _indices_by_key(self) -> dict[Hashable, list[int]]:
        indices = defaultdict(list)
        for index, f in enumerate(self.files):
            keys: list[Hashable] = [self.get_url(f), _get_stem(f), (f.size, f.row_count)]
            for key in (*keys, *f.head_digests, f.sample_digest):
                indices[key].append(index)
        return indices


def _get_stem(file: IndexedFile) -> str:
    return remove_extension(basename(file.path))


# Each identifies a file, or is None. Among equal files, the path decides.
_MATCH_KEYS: list[Callable[[BuildFiles, IndexedFile], Hashable]] = [
    lambda _, file: file.file_id,
    lambda build, file: (file.get_content_digest(), build.get_url(file)) if file.digest else None,
    lambda _, file: (file.get_content_digest(), basename(file.path)) if file.digest else None,
    lambda _, file: file.get_content_digest() or None,
    lambda _, file: (file.size, file.row_count, file.checksum),
]


class FileMatcher:
    """Pairs the files of two builds one to one. Of each pair, one begins with the other's rows.

    File IDs decide if one build descends from the other, and digests or checksums otherwise. Only
    for unrelated builds, a file is scanned if it may have grown, or if one table lacks digests.

    Args:
        is_same_corpus: Whether both builds belong to one source, so that relative paths agree.

    Attributes:
        matches: By old index, the new index of each file that has been matched so far.
        move_steps: The moves from the old build back to a common ancestor, and on to the new one.
        undecided_files: By old index, a file that could be neither matched nor ruled out.
            The caller must not conclude that the new build lacks the old file.
    """

    def __init__(self, old: BuildFiles, new: BuildFiles, *, is_same_corpus: bool = False) -> None:
        self.old, self.new, self._is_same_corpus = old, new, is_same_corpus
        self.move_steps = reverse_moves(old.list_unshared_moves(new)) + new.list_unshared_moves(old)
        self.matches: dict[int, int] = {}
        self._unmatched = {index: file for index, file in enumerate(new.files) if file.row_count}
        self._compared_indices: set[int] = set()
        self.undecided_files: dict[int, IndexedFile] = {}
        self._unverified_files: defaultdict[int, list[int]] = defaultdict(list)
        self._failed_scan_count = 0
        for get_key in _MATCH_KEYS:
            queues: defaultdict[Hashable, deque[int]] = defaultdict(deque)
            for index, file in self._unmatched.items():
                queues[get_key(new, file)].append(index)
            queues.pop(None, None)
            for index, file in enumerate(old.files):
                if index not in self.matches and (queue := queues.get(get_key(old, file))):
                    self._add_match(index, queue.popleft())

    def find_match(self, old_index: int) -> int | None:
        """Return the index of the new build's file that is the old build's file `old_index`."""
        old_file = self.old.files[old_index]
        is_compared = old_index in self.matches or old_index in self._compared_indices
        if is_compared or old_file.file_id in self.new.absent_files:
            return self.matches.get(old_index)
        self._compared_indices.add(old_index)
        likely, possible = self._list_candidates(old_file)
        for index in dict.fromkeys(likely + possible):
            if index not in likely and self._failed_scan_count == _MAX_FAILED_SCAN_COUNT:
                self.undecided_files.setdefault(old_index, self.new.files[index])
                break
            if is_equal := self._compare_rows(old_file, self.new.files[index]):
                self._add_match(old_index, index)
                self._failed_scan_count = 0
                self.undecided_files.pop(old_index, None)
                return index
            if is_equal is None and index in likely:
                self._unverified_files[old_index].append(index)
            if _is_scan_inconclusive(old_file, self.new.files[index]):
                self.undecided_files[old_index] = self.new.files[index]
            self._failed_scan_count += index not in likely
        return None

    def is_joined(self, old_file: IndexedFile) -> bool:
        """Return whether `move_steps` and the matched rows show exactly where its rows are."""
        old, new = self.old, self.new
        if not (new.options.key_columns and old.options.key_columns == new.options.key_columns):
            return False
        return self._is_new_an_ancestor or (
            old_file.file_id in new.absent_files and old_file.file_id not in new.unkeyed_ids
        )

    @cached_property
    def _is_new_an_ancestor(self) -> bool:
        files = [*self.old.files, *self.old.absent_files.values()]
        counts = {f.file_id: f.row_count for f in files if f.file_id not in self.old.unkeyed_ids}
        return all(file.row_count <= counts.get(file.file_id, 0) for file in self.new.files)

    def list_versions(self, old_index: int) -> list[IndexedFile]:
        """Return the match of file `old_index`, or else its conversions and its replacements."""
        old_file, new = self.old.files[old_index], self.new
        if (new_index := self.find_match(old_index)) is not None:
            return [new.files[new_index]]
        if self.is_joined(old_file):
            return []
        files = self._select_unmatched(new.find_files(self.old.get_url(old_file)))
        files += self._select_unmatched(new.find_files(old_file.sample_digest))
        path = remove_extension(old_file.path)
        equal_names = self._select_unmatched(new.find_files(_get_stem(old_file)))
        equal_paths = [file for file in equal_names if remove_extension(file.path) == path]
        if equal_paths and not (files or self._is_same_corpus or self.old.data_location):
            self.undecided_files[old_index] = equal_paths[0]
        if self._is_same_corpus:
            files += equal_paths
            if not (
                files or old_file.file_id in new.absent_files or self.list_similar_files(old_index)
            ):
                # No build has searched the files that the old one never had for this file's rows.
                added = (
                    f for f in self._unmatched.values() if f.file_id not in self.old.absent_files
                )
                if added_file := next(added, None):
                    self.undecided_files[old_index] = added_file
        return files

    def list_similar_files(self, old_index: int) -> list[IndexedFile]:
        """Return the unmatched files that begin like the unmatched file `old_index`.

        They may be versions of it. A run of equal rows, such as bad lines, is no sign of that.
        """
        if self.find_match(old_index) is not None or self.is_joined(self.old.files[old_index]):
            return []
        new, digests = self.new, self.old.files[old_index].head_digests
        indices = [i for key in digests[2:3] for i in new.find_files(key)]
        head_indices = [i for key in digests[1:2] for i in new.find_files(key)]
        if head_indices and not new.has_uniform_head(new.files[head_indices[0]]):
            indices = head_indices
        return self._select_unmatched(indices + self._unverified_files[old_index])

    def find_move_targets(self, old_indices: Iterable[int], *, needs_evidence: bool) -> set[str]:
        """Return the new build's paths to which rows of the files `old_indices` may have moved."""
        moves = (move for move in self.move_steps if move.has_evidence or not needs_evidence)
        target_ids = follow_moves((self.old.files[index].file_id for index in old_indices), moves)
        return {file.path for file in self.new.files if file.file_id in target_ids}

    def find_later_file_targets(self) -> set[str]:
        """Return the new build's paths with rows of files that derive from none of the old one."""
        moves = [move for move in self.move_steps if not move.is_assumed]
        old_ids = {file.file_id for file in self.old.files}.union(self.old.absent_files)
        origin_ids = {file_id for move in moves for file_id in move.origin_ids}
        target_ids = follow_moves(origin_ids - old_ids - follow_moves(old_ids, moves), moves)
        return {file.path for file in self.new.files if file.file_id in target_ids}

    def find_untracked_targets(self, file_ids: Iterable[int]) -> set[str]:
        """Return the new build's paths that may have rows of `file_ids` at unknown indices."""
        target_ids = follow_moves(file_ids, self.move_steps, lambda move: not move.is_tracked)
        return {file.path for file in self.new.files if file.file_id in target_ids}

    def _select_unmatched(self, new_indices: list[int]) -> list[IndexedFile]:
        return [self._unmatched[index] for index in new_indices if index in self._unmatched]

    def _add_match(self, old_index: int, new_index: int) -> None:
        self.matches[old_index] = new_index
        del self._unmatched[new_index]

    def _list_candidates(self, old_file: IndexedFile) -> tuple[list[int], list[int]]:
        """Return the files that the tables can neither match with `old_file` nor rule out.

        Those of the first list have its head digests or URL, and the others only its size or name.
        """
        old, new = self.old, self.new

        def find_files(key: Hashable) -> list[int]:
            return [index for index in new.find_files(key) if index in self._unmatched]

        if old.has_digests and new.has_digests:
            return [
                index
                for index in find_files(old_file.head_digests[0])
                if new.files[index].row_count != old_file.row_count
                and all(map(eq, new.files[index].head_digests, old_file.head_digests))
            ], []
        equal_names, equal_sizes = find_files(_get_stem(old_file)), []
        if old.has_digests or new.has_digests or old.options != new.options:  # Checksums differ.
            equal_sizes = find_files((old_file.size, old_file.row_count))
            equal_sizes = sorted(set(equal_names).intersection(equal_sizes)) + equal_sizes
        possible = equal_sizes + ([] if old.data_store else equal_names)
        return find_files(old.get_url(old_file)), possible

    def _compare_rows(self, old_file: IndexedFile, new_file: IndexedFile) -> bool | None:
        """Scan the file with more rows, and return whether it begins with those of the other."""
        if old_file.row_count > new_file.row_count:
            return _scan_for_prefix(self.old.data_store, old_file, new_file, self.new.options)
        return _scan_for_prefix(self.new.data_store, new_file, old_file, self.old.options)


def _is_scan_inconclusive(first: IndexedFile, second: IndexedFile) -> bool:
    """A checksum covers the file's recompressed copy, which depends on the library versions."""
    return (
        not (first.digest and second.digest)
        and len({(basename(file.path), file.size, file.row_count) for file in (first, second)}) == 1
        and find_format_by_extension(first.path) in ("jsonl_gzip", "jsonl_zstd", "parquet")
    )


class _PrefixStore:
    """Reads ranges without checking the object's size, so that a scan can end before the file."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self.location, self.is_remote = store.location, store.is_remote

    def read_range(self, name: str, start: int, stop: int, *, object_size: int) -> bytes:
        return self._store.read_range(name, start, stop)


def _scan_for_prefix(
    store: Store | None, file: IndexedFile, prefix: IndexedFile, prefix_options: ScanOptions
) -> bool | None:
    """Return None if `file` is gone or has changed, or `prefix_options` cannot index it."""
    # An ordinary start does not need the indexer's modules.
    from exactstream.index.building.listing import look_up_file
    from exactstream.index.building.scan import scan_file
    from exactstream.index.keys.row_digests import RowHasher

    if store is None:
        return None
    size = file.size if prefix.digest else prefix.size
    try:
        data_file = look_up_file(store, file.path, size, prefix_options)
        store = cast(Store, _PrefixStore(store))
        if prefix.digest:
            hasher = RowHasher({prefix.digest: prefix.row_count})
            return bool(scan_file(data_file, prefix_options, hasher, store).prefix_digests)
        # Index version 1 has no `prefer_in_place`, and always behaved as if it were set.
        variants = {prefix_options, replace(prefix_options, prefer_in_place=True)}
        scans = (scan_file(data_file, options, RowHasher({}), store) for options in variants)
        return any(scan.checksum == prefix.checksum for scan in scans)
    except (DataError, FileNotFoundError):
        return None


def find_shared_file(
    old: BuildFiles,
    old_subset: tuple[float, float],
    new: BuildFiles,
    new_subset: tuple[float, float],
    added_rows: RowRanges | None = None,
) -> str | None:
    """Return the path in `new` of a file that may have a row in both subsets, or None.

    `added_rows` are the only rows of `new` that count. They must rule out every kind of move.
    """
    matcher = FileMatcher(old, new)
    old_rows, new_rows = old.select_subset(old_subset, new), new.select_subset(new_subset, old)
    counted_paths = {file.path for file in new.files}
    if added_rows:
        new_rows, counts = added_rows, added_rows.count_rows_before(np.array(new.row_offsets))
        counted_paths = {new.files[index].path for index in np.flatnonzero(np.diff(counts))}
    unmatched_indices = []
    for old_index in (index for index, file in enumerate(old.files) if file.row_count):
        if (new_index := matcher.find_match(old_index)) is None:
            unmatched_indices.append(old_index)
            continue
        rows = old_rows.slice_rows(*old.row_offsets[old_index : old_index + 2])
        other_rows = new_rows.slice_rows(*new.row_offsets[new_index : new_index + 2])
        if not rows.is_disjoint(other_rows):
            return new.files[new_index].path
    for index in unmatched_indices:
        # An edited or undecided file may repeat rows at unknown indices.
        file = matcher.undecided_files.get(index)
        files = matcher.list_versions(index) + matcher.list_similar_files(index)
        if paths := [other.path for other in files if other.path in counted_paths]:
            return paths[0]
        if file and file.size == old.files[index].size:  # Most corpora have some equal names.
            return file.path
    # With `key_columns`, any number of rows can move and keep their subset values.
    shares_values = max(old_subset[0], new_subset[0]) < min(old_subset[1], new_subset[1])
    needs_evidence = not (shares_values and (new.options.key_columns or added_rows))
    targets = matcher.find_move_targets(range(len(old.files)), needs_evidence=needs_evidence)
    return min(targets & counted_paths, default=None)
