"""Resolves a takedown's paths and row IDs against all builds of an index."""

import os
import secrets
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from functools import cache, partial
from itertools import permutations

import numpy as np

from exactstream.errors import ConfigurationError, StorageError
from exactstream.formats.base import IntArray
from exactstream.index.building.scan import compute_key
from exactstream.index.building.sidecars import find_sidecar_names, list_sidecars
from exactstream.index.deletion.takedown_search import VersionSearch, convert_to_ranges
from exactstream.index.deletion.tombstone_list import Tombstones, merge_tombstones
from exactstream.index.file_table import IndexedFile, read_file_table
from exactstream.index.history.overlap import BuildFiles, FileMatcher
from exactstream.index.index_log import Takedown, read_index_log
from exactstream.index.reading.reader import Index
from exactstream.index.shuffled.objects import GroupManifest
from exactstream.index.shuffled.repair import load_group_manifests
from exactstream.index.shuffled.tombstones import locate_file_rows
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Location, StorageOptions, Store
from exactstream.threads import map_requests

_MAX_DESCRIBED_ROW_COUNT = 10

_FileRows = dict[int, set[int]]
"""By file ID, row indices."""


@dataclass(frozen=True)
class OriginalFile:
    """A data file's path or URL, and the indices of its erased rows, or None for all rows."""

    location: str
    row_indices: list[int] | None


@dataclass(frozen=True)
class TakedownScope:
    """What one takedown erases.

    Attributes:
        takedown: Its entry in the logs.
        paths: Those of the whole files.
        single_rows: The other rows.
        row_indices: `single_rows` by path, for all versions of the file together.
        tombstones: All rows.
        sidecars: The names of the sidecars of `paths`.
        unidentified_paths: Those of `paths` that have no file ID, and so no tombstones.
        unresolved_files: The path and a description of each file that may keep a version of a row.
    """

    builds: Sequence[Index]
    manifests: list[GroupManifest]
    takedown: Takedown
    paths: set[str]
    single_rows: Tombstones
    row_indices: dict[str, set[int]]
    tombstones: Tombstones
    sidecars: list[str]
    unidentified_paths: set[str]
    unresolved_files: list[tuple[str, str]]

    def contains_row(self, path: str, row_index: int) -> bool:
        return row_index in self.row_indices.get(path, ()) or path in self.paths

    def list_row_ids(self) -> dict[str, list[int]]:
        """Return the IDs of `single_rows` in each build that has any, by its fingerprint."""
        builds = self.builds if self.single_rows else ()
        rows = {b.fingerprint: locate_file_rows(b.list_files(), self.single_rows) for b in builds}
        return {key: _list_values(ranges) for key, ranges in rows.items() if ranges.row_count}

    def find_original_files(self) -> tuple[list[OriginalFile], list[str]]:
        """Return the data files that have their indexed sizes, and warnings for the others."""
        originals, warnings = {}, {}
        sizes: dict[str, int | None] = {}  # By URL, since builds share files.
        for build in self.builds:
            files = [file for file in build.list_files() if file.file_id in self.tombstones]
            try:
                urls = {file.path: f"{build.data_location}/{file.path}" for file in files}
                if paths := [path for path, url in urls.items() if url not in sizes]:
                    store = build.data_store
                    read_size, is_slow = partial(_read_size, store), store.has_high_latency
                    values = map_requests(read_size, paths, is_concurrent=is_slow)
                    sizes.update(zip(map(urls.__getitem__, paths), values, strict=True))
                for file in files:
                    size = sizes[url := urls[file.path]]
                    if size == file.size:
                        originals[url] = file
                    elif size is not None:
                        warnings[url] = f"{url} has changed, and may still hold the rows"
            except (ConfigurationError, StorageError) as error:
                warnings[str(error)] = f"the original files were not checked: {error}"
        results = []
        for location, file in sorted(originals.items()):
            is_whole = (rows := self.tombstones[file.file_id]).row_count >= file.row_count
            results.append(OriginalFile(location, None if is_whole else _list_values(rows)))
        return results, [warning for url, warning in warnings.items() if url not in originals]


def _read_size(store: Store, path: str) -> int | None:
    try:
        return store.get_object_size(path)
    except FileNotFoundError:
        return None


def _list_values(ranges: RowRanges) -> list[int]:
    values: list[int] = ranges.find_row_ids(np.arange(ranges.row_count)).tolist()
    return values


def select_scope(
    store: Store,
    options: StorageOptions | None,
    builds: Sequence[Index],
    paths: Collection[Location],
    row_ids: IntArray,
    fingerprint: str | None,
) -> TakedownScope:
    """Resolve the arguments of `remove_copies`, or raise `ConfigurationError`."""
    prefix = f"{builds[0].data_location}/" if builds else ""
    removed = {os.fspath(path).removeprefix(prefix) for path in paths}
    manifests = load_group_manifests(store, options)
    stored_files = [file for _, members in manifests for file in members]
    files, sidecars = _select_published_files(builds, removed, fingerprint)
    if fingerprint is None:
        files += [file for file in stored_files if file.path in removed]
        sidecars |= list_sidecars(store, removed)
    unidentified_paths = removed.difference(file.path for file in files)
    erased_paths = read_index_log(store).state.erased_paths if fingerprint is None else ()
    if unknown_paths := unidentified_paths.difference(sidecars.values(), erased_paths):
        suffix = f" with fingerprint {fingerprint}" if fingerprint else ""
        raise ConfigurationError(
            f"paths has {min(unknown_paths)!r}, which is in no index at {store.location}{suffix}"
        )
    whole_files = _select_all_rows(files)
    description, rows = f"remove-copies of {sorted(removed)}", _FileRows()
    row_indices: defaultdict[str, set[int]] = defaultdict(set)
    key = compute_key(sorted(removed))
    if len(row_ids):
        if not (candidates := [b for b in builds if fingerprint in (None, b.fingerprint)]):
            raise ConfigurationError(
                f"row_ids need a published index, and none has fingerprint={fingerprint!r}"
            )
        remedy = "pass the fingerprint of the job's build. The first one is the latest"
        rows = identify_rows(candidates, row_ids, remedy)
        key = compute_key(key, sorted((i, sorted(indices)) for i, indices in rows.items()))
        description += (
            f" and {len(row_ids)} row IDs of the build {candidates[0].fingerprint}, starting with "
            f"{row_ids[:_MAX_DESCRIBED_ROW_COUNT].tolist()},"
        )
    named_rows = convert_to_ranges(rows)
    equivalent_ids = set(_iterate_equivalent_ids(builds, rows.keys() | whole_files))
    for file_id, other_id in equivalent_ids:
        for tombstones in (t for t in (named_rows, whole_files) if file_id in t):
            tombstones |= merge_tombstones(tombstones, {other_id: tombstones[file_id]})
    search = VersionSearch(
        store, options, builds, manifests, named_rows | whole_files, equivalent_ids
    )
    search.find_versions(named_rows, erases_equal_rows=True)
    search.find_versions(whole_files, erases_equal_rows=False)
    # `fingerprint` asks to keep the other builds' files at `paths`.
    kept_paths = removed if fingerprint and not named_rows else set()
    single_rows = merge_tombstones(named_rows, search.equal_rows)
    if single_rows:
        for file in {*stored_files, *(file for build in builds for file in build.list_files())}:
            if file.file_id in single_rows:
                row_indices[file.path].update(_list_values(single_rows[file.file_id]))
        _check_no_published_sidecars(builds, row_indices, sidecars)
    for file in files:
        if file.path not in removed:  # `excluded_paths` would also name another file.
            single_rows[file.file_id] = whole_files[file.file_id]
            row_indices[file.path].update(range(file.row_count))
    return TakedownScope(
        builds,
        manifests,
        Takedown(secrets.token_hex(16), key, description),
        removed,
        single_rows,
        dict(row_indices),
        single_rows | whole_files,
        sorted(sidecars),
        unidentified_paths,
        sorted({pair for pair in search.describe_unresolved_files() if pair[0] not in kept_paths}),
    )


def _iterate_equivalent_ids(
    builds: Sequence[Index], file_ids: Collection[int]
) -> Iterator[tuple[int, int]]:
    """Pair each of `file_ids` with the IDs of its file in other builds.

    Before version 3, a file has no digest, and its ID changes with appends and scan options.
    """
    versions = defaultdict(list)
    for build in builds:
        table = read_file_table(build.index_store, build.fingerprint)
        for file in (file for file in table.files if not file.digest):
            versions[file.path].append((file, table.options, build))
    read_files = cache(lambda build: BuildFiles(build.encode_file_table(), build))
    get_matcher = cache(lambda old, new: FileMatcher(read_files(old), read_files(new)))
    for entries in versions.values():
        for (file, options, build), (other, other_options, other_build) in permutations(entries, 2):
            if file.file_id not in file_ids:
                continue
            is_equivalent = False
            if (file.size, file.row_count) == (other.size, other.row_count):
                is_equivalent = options != other_options
            elif other.file_id not in file_ids:
                matcher = get_matcher(build, other_build)
                index = matcher.find_match(matcher.old.files.index(file))
                is_equivalent = index == matcher.new.files.index(other)
            if is_equivalent:
                yield file.file_id, other.file_id


def _select_all_rows(files: Collection[IndexedFile]) -> dict[int, RowRanges]:
    return {
        file.file_id: RowRanges(np.array([0]), np.array([file.row_count]))
        for file in sorted(files, key=lambda file: file.row_count)  # An append keeps the ID.
    }


def identify_rows(builds: Sequence[Index], row_ids: IntArray, remedy: str) -> _FileRows:
    """Resolve `row_ids` in the first build. Raise `ConfigurationError` if another one disagrees."""
    rows: defaultdict[int, set[int]] = defaultdict(set)
    identities: dict[int, tuple[int, int]] = {}
    for build in builds:
        ids = row_ids if build is builds[0] else row_ids[row_ids < build.row_count]
        file_ids = {file.path: file.file_id for file in build.list_files()}
        paths, indices = build.locate_rows(ids)
        for row_id, path, index in zip(ids.tolist(), paths, indices.tolist(), strict=True):
            if identities.setdefault(row_id, identity := (file_ids[path], index)) != identity:
                raise ConfigurationError(
                    f"row ID {row_id} is another row in each of the builds {builds[0].fingerprint} "
                    f"and {build.fingerprint}; {remedy}"
                )
            rows[file_ids[path]].add(index)
    return dict(rows)


def _check_no_published_sidecars(
    builds: Sequence[Index], paths: Collection[str], deleted_names: Collection[str]
) -> None:
    """A build's pages have the checksums of its sidecars, so a sidecar cannot lose single rows."""
    for build in builds:
        names = find_sidecar_names(build, paths)
        if whole_paths := sorted(path for path in names if names[path] not in deleted_names):
            raise ConfigurationError(
                f"row_ids has rows of {whole_paths[:10]}, which the build {build.fingerprint} "
                "reads through sidecars. Those can only be deleted whole; add the files to paths "
                "and to excluded_paths"
            )


def _select_published_files(
    builds: Sequence[Index], paths: set[str], fingerprint: str | None
) -> tuple[list[IndexedFile], dict[str, str]]:
    """Return the files at `paths`, and the path of each of their sidecars by its name.

    A path that several files have had cannot name one of them in all builds. If a file of the
    build `fingerprint` has had such a path, its ID therefore selects it in the other builds.
    """
    selected: list[IndexedFile] = []
    sidecars: dict[str, str] = {}
    other_files = {build: build.list_files() for build in builds}
    named_ids, ids_by_path = set[int](), defaultdict(set)
    for build, files in other_files.items():
        for file in files:
            ids_by_path[file.path].add(file.file_id)
            if build.fingerprint == fingerprint and file.path in paths and file.row_count:
                named_ids.add(file.file_id)
    has_reused_path = any(len(ids) > 1 and ids & named_ids for ids in ids_by_path.values())
    for build, files in other_files.items():
        build_paths = paths
        if fingerprint not in (None, build.fingerprint):
            build_paths = {f.path for f in files if has_reused_path and f.file_id in named_ids}
        selected += [file for file in files if file.path in build_paths]
        other_files[build] = [file for file in files if file.path not in build_paths]
        sidecars |= {name: path for path, name in find_sidecar_names(build, build_paths).items()}
    # Only files with equal content, and so with equal row counts, can share a sidecar.
    row_counts = {file.row_count for file in selected if sidecars}
    file_ids = {file.file_id for file in selected if file.row_count}
    sharing_paths: set[str] = set()
    for build, files in other_files.items():
        names = find_sidecar_names(build, {f.path for f in files if f.row_count in row_counts})
        sharing_paths.update(path for path, name in names.items() if name in sidecars)
        sharing_paths.update(f.path for f in files if f.file_id in file_ids)
    if sharing_paths:
        suffix = (
            ", or pass the fingerprint of the build in which paths name only the intended files"
        )
        if fingerprint:
            suffix = ", and omit fingerprint. If row_ids need it, take them down in a separate call"
        raise ConfigurationError(
            f"{sorted(sharing_paths)[:10]} have the same content as one of paths, and need its "
            f"copy; add them to paths and to excluded_paths{suffix}"
        )
    return selected, sidecars
