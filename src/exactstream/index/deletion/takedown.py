"""Erases what an index location holds of the content of given files or rows."""

import secrets
import threading
from collections.abc import Collection, Iterator, Sequence
from contextlib import closing, suppress
from functools import partial
from typing import NamedTuple

from exactstream.errors import DataError, StorageError
from exactstream.index import layout
from exactstream.index.building.scan import compute_key
from exactstream.index.building.sidecars import delete_unused_sidecars, list_sidecar_names
from exactstream.index.deletion.takedown_tasks import TakedownTasks
from exactstream.index.deletion.tombstone_list import (
    Tombstones,
    add_tombstones,
    read_tombstones,
    select_missing_tombstones,
    write_mirrors,
)
from exactstream.index.file_table import FileTable
from exactstream.index.history.history_merge import check_common_files
from exactstream.index.history.recovery import recover_build
from exactstream.index.index_log import read_index_log
from exactstream.index.shuffled.objects import GroupManifest
from exactstream.index.shuffled.repair import load_group_manifests, repair_block_table
from exactstream.index.shuffled.tombstones import (
    BlockTableError,
    GroupObjects,
    StoredRow,
    locate_file_rows,
)
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.storage.unlisted_objects import clean_unlisted_objects
from exactstream.threads import map_requests

_CONCURRENT_OBJECT_COUNT = 4  # Of those that are whole in a temporary file.
_THREADS_PER_REMOTE_OBJECT = 8  # A bucket's objects are mostly read and replaced in parts.
_MAX_PASS_COUNT = 4  # One pass erases, and the next reads back. A concurrent upload adds both.
# By object name, a hash of the version and the tombstones with which it was last read back.
_VERIFIED_NAME = f"{layout.LOG_DIRECTORY}/verified"


class _Target(NamedTuple):
    """An object, which need not exist, and the IDs of some of its rows."""

    objects: GroupObjects
    number: int
    rows: RowRanges


def _find_objects(manifests: Sequence[GroupManifest], rows: Tombstones) -> dict[str, _Target]:
    """Return the objects of `rows`, by name."""
    targets = {}
    for group, files in manifests:
        if any(file.file_id in rows for file in files):
            objects, group_rows = GroupObjects(group, files), locate_file_rows(files, rows)
            for number in range(group.object_count):
                if (object_rows := objects.select_object_rows(group_rows, number)).row_count:
                    name = layout.get_copy_name(group.key, number)
                    targets[name] = _Target(objects, number, object_rows)
    return targets


def _count_threads(store: Store) -> int:
    return _CONCURRENT_OBJECT_COUNT * (_THREADS_PER_REMOTE_OBJECT if store.is_remote else 1)


def _erase_object(
    store: Store,
    options: StorageOptions | None,
    targets: dict[str, _Target],
    download_limit: threading.Semaphore,
    name: str,
) -> bool:
    objects, number, rows = targets[name]
    try:
        return objects.erase_stored_rows(store, number, rows, download_limit)
    except BlockTableError:
        repair_block_table(store, options, name)
        return objects.erase_stored_rows(store, number, rows, download_limit)


def iterate_stored_rows(
    store: Store,
    options: StorageOptions | None,
    manifests: Sequence[GroupManifest],
    rows: Tombstones,
) -> Iterator[StoredRow]:
    """Yield those of `rows` that are not erased, from every copy in `store`."""
    for name, (objects, number, _) in _find_objects(manifests, rows).items():
        try:
            yield from objects.iterate_stored_rows(store, number, rows)
        except BlockTableError:
            repair_block_table(store, options, name)
            yield from objects.iterate_stored_rows(store, number, rows)


def erase_copied_rows(
    store: Store,
    options: StorageOptions | None,
    known_manifests: Sequence[GroupManifest] = (),
    unverified_names: Collection[str] = (),
) -> set[str]:
    """Erase the rows of all takedowns from every copy, and return the changed objects' names.

    A killed or late writer can have restored some. An object is skipped only if it was read back
    in its present version, and is not one of `unverified_names`.
    """
    if not (tombstones := read_tombstones(store)):
        return set()
    targets = _find_objects(load_group_manifests(store, options, known_manifests), tombstones)
    rows = {name: target.rows.encode() for name, target in targets.items()}
    absent_version = secrets.token_hex(8)  # Without an ETag, no result outlasts this call.

    def list_keys() -> dict[str, str]:
        infos = store.list_object_versions(layout.COPY_DIRECTORY)
        return {n: compute_key(v or absent_version, rows[n]) for n, _, v in infos if n in rows}

    limit = threading.Semaphore(_CONCURRENT_OBJECT_COUNT)
    erase_object = partial(_erase_object, store, options, targets, limit)
    stored: dict[str, str] = {}
    with suppress(FileNotFoundError, DataError):  # All objects are read instead.
        stored = layout.decode_object(store.read_object(_VERIFIED_NAME), dict[str, str], "")
    verified = {name: key for name, key in stored.items() if name not in unverified_names}
    changed_names, pass_count = set[str](), 0
    while (keys := list_keys()).items() - verified.items():
        names = [name for name, key in keys.items() if verified.get(name) != key]
        if (pass_count := pass_count + 1) > _MAX_PASS_COUNT:
            raise _create_read_back_error(store, names)
        results = map_requests(
            erase_object, names, is_concurrent=True, max_thread_count=_count_threads(store)
        )
        for name, is_changed in zip(names, results, strict=True):
            verified[name] = "" if is_changed else keys[name]
            changed_names.update([name] * is_changed)
    if keys != stored:
        store.write_object(_VERIFIED_NAME, layout.encode_object(keys))
    return changed_names


def _create_read_back_error(store: Store, names: Sequence[str]) -> StorageError:
    return StorageError(
        f"{names[:10]} in {store.location} still held erased rows when they were read back; "
        "repeat the takedown"
    )


def erase_content(
    store: Store,
    options: StorageOptions | None,
    rows: Tombstones,
    known_manifests: Sequence[GroupManifest],
    tasks: TakedownTasks,
) -> tuple[set[str], set[str]]:
    """Apply a takedown of `rows` that the log has recorded, and read the result back.

    Returns the names of the objects that held erased rows, and prefixes that cover all objects
    whose earlier versions can.
    """
    # A concurrent build may have added groups before the tombstones were recorded.
    manifests = load_group_manifests(store, options, known_manifests)
    names = set(targets := _find_objects(manifests, rows))
    prefixes = {*names, f"{layout.SIDECAR_DIRECTORY}/"}
    stored_names = {info.name for info in store.list_objects(layout.COPY_DIRECTORY)}
    limit = threading.Semaphore(_CONCURRENT_OBJECT_COUNT)
    erase_object = partial(_erase_object, store, options, targets, limit)
    tasks.run_tasks(erase_object, sorted(names), _count_threads(store))
    clean_unlisted_objects(store, prefixes)  # No earlier upload can follow the read-back.
    names |= erase_copied_rows(store, options, manifests, names)
    # Only a finished build knows which rows a sidecar holds.
    sidecar_names = delete_unused_sidecars(store, options)
    if sidecar_names and (remaining := list_sidecar_names(store).intersection(sidecar_names)):
        raise _create_read_back_error(store, sorted(remaining))
    return {*(names & stored_names), *sidecar_names}, prefixes


def list_absent_ids(table: FileTable | None) -> set[int]:
    return {file.file_id for file in table.absent_files} if table else set()


def inherit_tombstones(
    store: Store,
    table: FileTable | None,
    location: Location,
    options: StorageOptions | None,
    deferred_ids: Collection[int],
) -> None:
    """Apply the takedowns of the index at `location` to `store`, whose files `table` describes.

    The files of `deferred_ids` are left out. Their rows may have moved in earlier builds of
    `store`, which `BuildCheck` checks only as long as `store` lacks their tombstones.

    Raises:
        DataError: A file ID has other rows in the two locations.
    """
    log = read_index_log(store)
    with closing(open_store(location, options)) as previous_store:
        state = read_index_log(previous_store).state
        rows, own = read_tombstones(previous_store, state), read_tombstones(store, log.state)
        added = select_missing_tombstones({i: rows[i] for i in rows.keys() - deferred_ids}, own)
        if set(state.erased_paths).issubset(log.state.erased_paths) and not added:
            return
        if table:
            other = recover_build(previous_store, allow_damaged_index=True)[1]
            check_common_files(table.files + table.absent_files, other.files + other.absent_files)
    log.update_state(lambda own_state: add_tombstones(store, own_state, added, state.erased_paths))
    write_mirrors(store, log.state)
    clean_unlisted_objects(store, _find_objects(load_group_manifests(store, options), added))
    erase_copied_rows(store, options)
