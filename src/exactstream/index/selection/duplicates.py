"""Detects files whose content another selected file repeats."""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import cache
from itertools import takewhile
from posixpath import dirname

from xxhash import xxh3_64_intdigest

from exactstream.formats.registry import get_companion_path
from exactstream.index.selection.first_rows import FirstRowReader
from exactstream.index.selection.globs import group_paths
from exactstream.index.selection.names import get_series_name, get_stem, iterate_name_prefixes
from exactstream.storage import ObjectVersion, Store
from exactstream.threads import map_requests

_PART_NUMBER = re.compile(r"[-_.]\d+(-of-\d+)?(?=[-_.]|\Z)|\d+\Z")
_COMPARED_BYTES = 4096
# Distinct files can start with one long prompt, or end with the same padding.
_CONFIRMED_SIZES = (64 << 10, 4 << 20)

Duplicates = tuple[str, list[str]]
"""The path of a file, and the paths of the files that hold the same rows."""


class DuplicateFinder:
    """Compares the files that names or sizes relate, and caches what it reads."""

    def __init__(
        self, store: Store, entries: Mapping[str, ObjectVersion], reader: FirstRowReader
    ) -> None:
        self._store = store
        self._sizes = {path: entry.size for path, entry in entries.items()}
        self._reader = reader
        self._read_range = cache(store.read_range)
        self._hash_range = cache(lambda *extent: xxh3_64_intdigest(store.read_range(*extent)))

    def find_partitions(self, paths: Sequence[str]) -> Iterator[Duplicates]:
        """Find the series whose names extend that of a file, and which have that file's rows."""
        candidates = list(_iterate_related_series(paths))
        rows = self._reader.read_files(p for path, parts in candidates for p in (path, *parts))
        for path, parts in candidates:
            digests = rows[path].digests
            part_digests = frozenset[int]().union(*(rows[part].digests for part in parts))
            shares_rows = 2 * len(digests & part_digests) > min(len(digests), len(part_digests))
            size = sum(self._sizes[part] for part in parts)
            is_split = get_stem(path) in _remove_part_numbers(get_stem(parts[0])) and (
                (len(parts) > 1 and size == self._sizes[path] > 0) or is_merged_output(path)
            )
            if shares_rows or is_split:
                yield path, parts

    def find_merged_files(self, paths: Sequence[str]) -> Iterator[Duplicates]:
        """Find the output of `merge_datasets.py` or `cat`, under any name.

        All Megatron files are compared, and others if a directory's sizes add up to that of a file.
        """
        sizes = self._sizes
        paths = [path for path in paths if sizes[path]]
        compared_paths = {path for path in paths if get_companion_path(path) in sizes}
        paths_by_size = {sizes[path]: path for path in paths}
        for group in group_paths(paths, dirname).values():
            size = sum(sizes[path] for path in group)
            for path in filter(None, map(paths_by_size.get, (size, size // 2))):
                if sizes[path] == sum(sizes[part] for part in group if part != path):
                    compared_paths.update(group, [path])
        parts: dict[str, set[str]] = defaultdict(set)
        for is_reversed in (False, True):
            for path, part in self._iterate_embedded_files(sorted(compared_paths), is_reversed):
                parts[path].add(part)
        return ((path, sorted(group)) for path, group in parts.items())

    def _iterate_embedded_files(
        self, paths: Sequence[str], is_reversed: bool
    ) -> Iterator[tuple[str, str]]:
        """Pair each file with the consecutive smaller files with which it starts, or ends."""
        sizes = self._sizes

        def get_extent(path: str, start: int, stop: int) -> tuple[str, int, int]:
            stop = min(stop, size := sizes[path])
            return (path, size - stop, size - start) if is_reversed else (path, start, stop)

        def read_bytes(path: str, start: int = 0, stop: int = _COMPARED_BYTES) -> bytes:
            return self._read_range(*get_extent(path, start, stop))[:: -1 if is_reversed else 1]

        def is_embedded(part: str, path: str, offset: int) -> bool:
            ranges = [(0, min(size, sizes[part])) for size in _CONFIRMED_SIZES]
            return all(
                self._hash_range(*get_extent(part, start, stop))
                == self._hash_range(*get_extent(path, offset + start, offset + stop))
                for start, stop in [*ranges, (max(sizes[part] - _COMPARED_BYTES, 0), sizes[part])]
            )

        def find_part(path: str, offset: int) -> str | None:
            data = read_bytes(path, offset, offset + _COMPARED_BYTES)
            max_size = sizes[path] - max(offset, 1)
            for group in (paths_by_head.get(data[:size], ()) for size in head_sizes):
                for part in takewhile(lambda part: sizes[part] <= max_size, group):
                    if is_embedded(part, path, offset):
                        return part
            return None

        paths = sorted(paths, key=sizes.__getitem__)
        heads = map_requests(read_bytes, paths, is_concurrent=self._store.has_high_latency)
        paths_by_head = defaultdict(list)
        for path, head in zip(paths, heads, strict=True):
            paths_by_head[head].append(path)
        head_sizes = sorted(set(map(len, heads)), reverse=True)
        for path in paths:
            offset = 0
            while part := find_part(path, offset):
                yield path, part
                offset += sizes[part]


def is_merged_output(path: str) -> bool:
    """Return whether `preprocess_data.py` wrote `path`, whose partitions may be of earlier runs."""
    return path.endswith(("_document.bin", "_sentence.bin"))


def _remove_part_numbers(stem: str) -> list[str]:
    return [stem[: match.start()] + stem[match.end() :] for match in _PART_NUMBER.finditer(stem)]


def _iterate_related_series(paths: Sequence[str]) -> Iterator[Duplicates]:
    """Pair `a.jsonl` with each series such as `a_0.parquet`, `a/part-0.jsonl` or `a (1).jsonl`."""
    paths_by_stem = {get_stem(path): path for path in paths}
    related_paths = defaultdict(list)
    for stem, path in paths_by_stem.items():
        for name in dict.fromkeys([*iterate_name_prefixes(stem), *_remove_part_numbers(stem)]):
            if name in paths_by_stem:
                related_paths[paths_by_stem[name]].append(path)
    for path, group in related_paths.items():
        for series in group_paths(group, get_series_name).values():
            yield path, series
