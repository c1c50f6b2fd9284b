"""Finds and deletes the sidecars in an index location."""

import re
from collections.abc import Collection, Iterator
from contextlib import suppress

from msgspec.structs import replace

from exactstream.index.distributed import list_scan_results
from exactstream.index.file_table import compute_file_offsets, read_file_table
from exactstream.index.index_log import IndexState, read_index_log
from exactstream.index.layout import SIDECAR_DIRECTORY, get_sidecar_prefix
from exactstream.index.listing import DataFile
from exactstream.index.reader import Index
from exactstream.index.recovery import open_builds
from exactstream.index.row_digests import RowHasher
from exactstream.index.scan import scan_file
from exactstream.index.selection.companions import look_up_companions
from exactstream.index.tombstone_list import Tombstones, is_file_erased, read_tombstones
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


def delete_incomplete_results(store: Store, deleted_names: Collection[str] = ()) -> None:
    """Delete the scan results whose sidecars are missing or in `deleted_names`."""
    if not (result_names := sorted(list_scan_results(store))):
        return
    kept_names = list_sidecar_names(store).difference(deleted_names)

    def delete_if_incomplete(result_name: str) -> None:
        with suppress(FileNotFoundError):  # A concurrent build has deleted it.
            text = store.read_object(result_name).decode("latin-1")
            if not kept_names.issuperset(_SIDECAR_NAME.findall(text)):
                store.delete_objects([result_name])

    map_requests(delete_if_incomplete, result_names, is_concurrent=store.has_high_latency)


def list_sidecar_names(store: Store) -> set[str]:
    infos = store.list_objects(SIDECAR_DIRECTORY)
    return {info.name for info in infos if _SIDECAR_NAME.fullmatch(info.name)}


def delete_unused_sidecars(store: Store, options: StorageOptions | None) -> list[str]:
    """Delete the sidecars from which no published build reads a row, and return their names.

    Log records precede and follow that, so that no running build publishes one of them. Those of a
    build that began and ended between the two are written again.

    Raises:
        DataError: A build is too damaged to tell which sidecars it reads.
    """
    log = read_index_log(store)
    while names := list_sidecar_names(store):
        tombstones = read_tombstones(store, log.state)
        with open_builds(store, options) as builds:
            for build in builds:
                names.difference_update(_iterate_used_names(build, tombstones) if names else ())
        if not names or log.append_state(_count_deletion(log.state)):
            break
    if names:
        generation = log.state.generation
        delete_incomplete_results(store, names)
        store.delete_objects(sorted(names))
        log.update_state(_count_deletion)
        if log.state.generation != generation:
            names -= _restore_sidecars(store, options, names)
    return sorted(names)


def _count_deletion(state: IndexState) -> IndexState:
    return replace(state, deletion_count=state.deletion_count + 1)


def _restore_sidecars(store: Store, options: StorageOptions | None, names: set[str]) -> set[str]:
    """Scan the originals of those of `names` that a build reads, and return these names."""
    restored_names, tombstones = set[str](), read_tombstones(store)
    with open_builds(store, options) as builds:
        for build in builds:
            table = read_file_table(store, build.fingerprint)
            files = {f.path: f for f in table.files if not is_file_erased(f, tombstones)}
            for path, name in find_sidecar_names(build, files).items():
                if name in names and name not in restored_names:
                    companion = look_up_companions(build.data_store, [path]).get(path)
                    original = DataFile(path, files[path].size, "", path, companion)
                    scan_file(original, table.options, RowHasher({}), build.data_store, store)
                    restored_names.add(name)
    return restored_names


def _iterate_used_names(build: Index, tombstones: Tombstones) -> Iterator[str]:
    paths = {file.path for file in build.list_files() if not is_file_erased(file, tombstones)}
    for path, name in find_sidecar_names(build, paths).items():
        yield name
        # Linked files share a sidecar. Before they were linked, a build with the same fingerprint
        # had one for each, which a running job still reads.
        yield (prefix := get_sidecar_prefix(path)) + name[len(prefix) :]
