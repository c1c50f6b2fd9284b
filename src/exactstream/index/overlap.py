"""Finds the files and rows that two index builds have in common."""

from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Iterator
from functools import cached_property
from itertools import accumulate
from posixpath import basename
from typing import cast

import numpy as np
from msgspec.structs import replace

from exactstream.errors import DataError
from exactstream.index.file_table import IndexedFile, ScanOptions, decode_file_table
from exactstream.index.reader import Index
from exactstream.index.subsets import select_subset
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store

# Shards of unrelated corpora can have equal names and sizes, and must not all be scanned.
_MAX_FAILED_SCAN_COUNT = 3


class BuildFiles:
    """A build's file table. `index` is None if only a checkpoint location has the table."""

    def __init__(self, file_table: bytes, index: Index | None = None) -> None:
        table = decode_file_table(file_table, "of the file list")
        self.options, self.files, self.index = table.options, table.files, index
        self.data_store = index.data_store if index else None
        self.has_previous_index = bool(table.imported_fingerprint)
        self.row_offsets = list(accumulate((file.row_count for file in self.files), initial=0))
        self.has_digests = any(file.digest for file in self.files)

    def get_url(self, file: IndexedFile) -> str | None:
        return f"{self.data_store.location}/{file.path}" if self.data_store else None

    def find_files(self, key: Hashable) -> list[int]:
        """Return file indices by URL, base name, head digest, or pair of size and row count."""
        return self._indices_by_key.get(key, []) if key else []

    def select_file_rows(self, paths: set[str]) -> RowRanges:
        offsets = np.array(self.row_offsets)
        is_selected = np.array([file.path in paths for file in self.files])
        return RowRanges(offsets[:-1][is_selected], offsets[1:][is_selected])

    @cached_property
    def _indices_by_key(self) -> dict[Hashable, list[int]]:
        indices = defaultdict(list)
        for index, f in enumerate(self.files):
            keys: list[Hashable] = [self.get_url(f), basename(f.path), (f.size, f.row_count)]
            for key in (*keys, *f.head_digests):
                indices[key].append(index)
        return indices


# Each identifies a file, or is None. Among equal files, the path decides.
_MATCH_KEYS: list[Callable[[BuildFiles, IndexedFile], Hashable]] = [
    lambda _, file: file.file_id,
    lambda build, file: (file.digest, build.get_url(file)) if file.digest else None,
    lambda _, file: (file.digest, basename(file.path)) if file.digest else None,
    lambda _, file: file.digest or None,
    lambda _, file: (file.size, file.row_count, file.checksum),
]


class FileMatcher:
    """Pairs the files of two builds one to one. Of each pair, one begins with the other's rows.

    File IDs decide if one build descends from the other, and digests or checksums otherwise. Only
    for unrelated builds, a file is scanned if it may have grown, or if one table lacks digests.
    """

    def __init__(self, old: BuildFiles, new: BuildFiles) -> None:
        self._old, self._new = old, new
        self._matches: dict[int, int] = {}
        self._unmatched = {index: file for index, file in enumerate(new.files) if file.row_count}
        self._failed_scan_count = 0
        for get_key in _MATCH_KEYS:
            queues: defaultdict[Hashable, deque[int]] = defaultdict(deque)
            for index, file in self._unmatched.items():
                queues[get_key(new, file)].append(index)
            queues.pop(None, None)
            for index, file in enumerate(old.files):
                if index not in self._matches and (queue := queues.get(get_key(old, file))):
                    self._add_match(index, queue.popleft())

    def find_match(self, old_index: int) -> int | None:
        """Return the index of the new build's file that is the old build's file `old_index`."""
        if old_index not in self._matches:
            old_file = self._old.files[old_index]
            for index in self._iterate_candidates(old_file):
                if self._failed_scan_count == _MAX_FAILED_SCAN_COUNT:
                    break
                if self._compare_rows(old_file, self._new.files[index]):
                    self._add_match(old_index, index)
                    self._failed_scan_count = 0
                    break
                self._failed_scan_count += 1
        return self._matches.get(old_index)

    def find_similar_file(self, old_index: int, *, is_same_corpus: bool) -> IndexedFile | None:
        """Return a file without a match that may be an edited version of file `old_index`."""
        old_file, new = self._old.files[old_index], self._new
        indices = new.find_files(self._old.get_url(old_file))
        if is_same_corpus:
            namesakes = new.find_files(basename(old_file.path))
            indices = [*indices, *(i for i in namesakes if new.files[i].path == old_file.path)]
            indices += self.list_files_with_equal_head(old_index)
        return next(filter(None, map(self._unmatched.get, indices)), None)

    def list_files_with_equal_head(self, old_index: int) -> list[int]:
        """Return the files without a match that have the first 16 rows of file `old_index`."""
        digests = self._old.files[old_index].head_digests[1:2]
        return [
            i for digest in digests for i in self._new.find_files(digest) if i in self._unmatched
        ]

    def _add_match(self, old_index: int, new_index: int) -> None:
        self._matches[old_index] = new_index
        del self._unmatched[new_index]

    def _iterate_candidates(self, old_file: IndexedFile) -> Iterator[int]:
        """Yield the files that the tables can neither match with `old_file` nor rule out."""
        old, new = self._old, self._new
        if old.has_digests and new.has_digests:
            for index in new.find_files(old_file.head_digests[0]):
                file = self._unmatched.get(index)
                if file and file.row_count != old_file.row_count:
                    pairs = zip(file.head_digests, old_file.head_digests, strict=False)
                    yield from [index] * all(first == second for first, second in pairs)
            return
        url, namesakes = old.get_url(old_file), new.find_files(basename(old_file.path))
        indices = new.find_files(url) if url else namesakes
        if old.has_digests or new.has_digests or old.options != new.options:
            equal_shapes = new.find_files((old_file.size, old_file.row_count))
            indices = [*(sorted(set(namesakes) & set(equal_shapes)) or equal_shapes), *indices]
        yield from (index for index in dict.fromkeys(indices) if index in self._unmatched)

    def _compare_rows(self, old_file: IndexedFile, new_file: IndexedFile) -> bool:
        """Scan the file with more rows, and return whether it begins with those of the other."""
        if old_file.row_count > new_file.row_count:
            return _scan_for_prefix(self._old.data_store, old_file, new_file, self._new.options)
        return _scan_for_prefix(self._new.data_store, new_file, old_file, self._old.options)


class _PrefixStore:
    """Reads ranges without checking the object's size, so that a scan can end before the file."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self.location, self.is_remote = store.location, store.is_remote

    def read_range(self, name: str, start: int, stop: int, *, object_size: int) -> bytes:
        return self._store.read_range(name, start, stop)


def _scan_for_prefix(
    store: Store | None, file: IndexedFile, prefix: IndexedFile, prefix_options: ScanOptions
) -> bool:
    """Return False also if `file` has been taken down, or `prefix_options` cannot index it."""
    # An ordinary start does not need the indexer's modules.
    from exactstream.index.listing import DataFile
    from exactstream.index.scan import scan_file
    from exactstream.index.selection.companions import look_up_companions

    if store is None:
        return False
    companion = look_up_companions(store, [file.path]).get(file.path)
    size = file.size if prefix.digest else prefix.size
    data_file = DataFile(file.path, size, "", file.path, companion)
    store = cast(Store, _PrefixStore(store))
    try:
        if prefix.digest:
            row_counts = {prefix.digest: prefix.row_count}
            return bool(scan_file(data_file, prefix_options, row_counts, store).prefix_digests)
        # Index version 1 has no `prefer_in_place`, and always behaved as if it were set.
        variants = {prefix_options, replace(prefix_options, prefer_in_place=True)}
        return any(scan_file(data_file, o, {}, store).checksum == prefix.checksum for o in variants)
    except (DataError, FileNotFoundError):
        return False


def find_shared_file(
    old: BuildFiles,
    old_subset: tuple[float, float],
    new: BuildFiles,
    new_subset: tuple[float, float],
) -> str | None:
    """Return the path in `new` of a file that has a row in both subsets, or None."""
    matcher = FileMatcher(old, new)
    old_rows, new_rows = select_subset(old.files, old_subset), select_subset(new.files, new_subset)
    unmatched_indices = []
    for old_index in (index for index, file in enumerate(old.files) if file.row_count):
        if (new_index := matcher.find_match(old_index)) is None:
            unmatched_indices.append(old_index)
            continue
        rows = old_rows.slice_rows(*old.row_offsets[old_index : old_index + 2])
        other_rows = new_rows.slice_rows(*new.row_offsets[new_index : new_index + 2])
        if not rows.is_disjoint(other_rows):
            return new.files[new_index].path
    # An edited file repeats rows too, and at unknown indices.
    edited = (i for index in unmatched_indices for i in matcher.list_files_with_equal_head(index))
    return next((new.files[index].path for index in edited), None)
