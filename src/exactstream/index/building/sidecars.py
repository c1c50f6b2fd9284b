"""Finds and deletes the sidecars in an index location."""

import re
from collections.abc import Collection, Iterator
from contextlib import suppress

from exactstream.index.building.distributed import list_scan_results
from exactstream.index.deletion.tombstone_list import Tombstones, is_file_erased, read_tombstones
from exactstream.index.file_table import compute_file_offsets
from exactstream.index.history.recovery import open_builds
from exactstream.index.layout import SIDECAR_DIRECTORY, get_sidecar_prefix
from exactstream.index.reading.reader import Index
from exactstream.index.retired_names import read_retired_names, remove_counter, retire_names
from exactstream.storage import StorageOptions, Store
from exactstream.threads import map_requests

_SIDECAR_NAME = re.compile(rf"{SIDECAR_DIRECTORY}/[0-9a-f]{{32}}")


def find_sidecar_names(build: Index, paths: Collection[str] | None = None) -> dict[str, str]:
    """Return the sidecars in `build` of `paths`, or of all files. This reads a page per file."""
    if build.copy_reader or not build.has_copies:
        return {}
    files = build.list_files()
    offsets = compute_file_offsets(files).tolist()
    paths = {file.path for file in files} if paths is None else paths
    row_ids = [offsets[i] for i, file in enumerate(files) if file.row_count and file.path in paths]
    blocks = map_requests(build.find_stored_block, row_ids, is_concurrent=build.has_high_latency)
    return {block.path: block.file.sidecar_name for block in blocks if block.file.sidecar_name}


def list_sidecars(store: Store, paths: Collection[str]) -> dict[str, str]:
    """Map the name of each version 3 sidecar of `paths`, even of a failed build, to its path."""
    prefixes, length = {get_sidecar_prefix(p): p for p in paths}, len(get_sidecar_prefix(""))
    names = (info.name for info in store.list_objects(SIDECAR_DIRECTORY))
    return {name: prefixes[name[:length]] for name in names if name[:length] in prefixes}


def delete_incomplete_results(store: Store) -> None:
    """Delete the scan results whose sidecars are missing or retired."""
    if not (result_names := sorted(list_scan_results(store))):
        return
    kept_names = list_usable_sidecars(store)

    def delete_if_incomplete(result_name: str) -> None:
        with suppress(FileNotFoundError):  # A concurrent build has deleted it.
            text = store.read_object(result_name).decode("latin-1")
            if not kept_names.issuperset(_SIDECAR_NAME.findall(text)):
                store.delete_objects([result_name])

    map_requests(delete_if_incomplete, result_names, is_concurrent=store.has_high_latency)


def list_sidecar_names(store: Store) -> set[str]:
    infos = store.list_objects(SIDECAR_DIRECTORY)
    return {info.name for info in infos if _SIDECAR_NAME.fullmatch(info.name)}


def list_usable_sidecars(store: Store) -> set[str]:
    """Return the names that a build may publish."""
    retired_names = read_retired_names(store)
    return {name for name in list_sidecar_names(store) if not retired_names.contains_name(name)}


def delete_unused_sidecars(store: Store, options: StorageOptions | None) -> list[str]:
    """Delete the sidecars from which no published build reads a row, and return their names.

    Raises:
        DataError: A build is too damaged to tell which sidecars it reads.
    """

    def list_unused_names() -> list[str]:
        if not (names := list_sidecar_names(store)):
            return []
        tombstones, prefixes = read_tombstones(store), set(map(remove_counter, names))
        with open_builds(store, options) as builds:
            for build in builds:
                used_names = _iterate_used_names(build, tombstones) if prefixes else ()
                prefixes.difference_update(map(remove_counter, used_names))
        return [name for name in names if remove_counter(name) in prefixes]

    if names := sorted(retire_names(store, list_unused_names)):
        delete_incomplete_results(store)
        store.delete_objects(names)
    return names


def _iterate_used_names(build: Index, tombstones: Tombstones) -> Iterator[str]:
    paths = {file.path for file in build.list_files() if not is_file_erased(file, tombstones)}
    for path, name in find_sidecar_names(build, paths).items():
        yield name
        # Linked files share a sidecar. Before they were linked, a build with the same fingerprint
        # had one for each, which a running job still reads.
        yield (prefix := get_sidecar_prefix(path)) + name[len(prefix) :]
