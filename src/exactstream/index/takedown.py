"""Erases what an index location holds of the content of given files or rows."""

import os
from collections.abc import Collection, Iterator, Sequence
from contextlib import closing, contextmanager

import numpy as np

from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.index import layout
from exactstream.index.file_table import IndexedFile
from exactstream.index.reader import Index, open_index
from exactstream.index.shuffled.objects import read_group_manifests
from exactstream.index.shuffled.tombstones import (
    GroupObjects,
    Tombstones,
    read_tombstones,
    record_tombstones,
)
from exactstream.index.sidecars import delete_sidecars, find_sidecar_names, list_sidecars
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.threads import map_requests

_CONCURRENT_OBJECT_COUNT = 4  # Each one is in a temporary file while it is rewritten.


def remove_file_copies(
    index_location: Location,
    paths: Collection[Location],
    *,
    fingerprint: str | None = None,
    storage_options: StorageOptions | None = None,
) -> list[str]:
    """Erase the rows of `paths` from the index's shuffled copies, and delete their sidecars.

    The data files are not touched, and all row IDs stay valid. Every job on this index then needs
    `paths` in `Source(excluded_paths=)`; one that has them can keep running. Later shuffled copies
    omit the erased rows of a published file too. If the call is interrupted, repeat it. Returns the
    names of the objects that held the content; a file that is read in place has none.

    Args:
        index_location: The index that holds the copies.
        paths: As in `excluded_paths`.
        fingerprint: Limits the call to one build. By default it covers the latest build, all that
            it has replaced, and those that failed.
        storage_options: Retry and connection settings.

    Raises:
        ConfigurationError: No build has one of `paths`, or a file outside `paths` needs the same
            copy, as a link or a renamed file does. Nothing is erased then.
        CoordinationError: A call with other `paths` is running or was interrupted.
    """
    if isinstance(paths, str | os.PathLike):
        raise ConfigurationError(f"paths must be a list of paths, got {paths!r}")
    with (
        closing(open_store(index_location, storage_options)) as store,
        _open_builds(store, index_location, storage_options) as builds,
    ):
        prefix = f"{builds[0].data_location}/" if builds else ""
        removed = {os.fspath(path).removeprefix(prefix) for path in paths}
        files, sidecars = _select_published_files(builds, removed, fingerprint)
        if fingerprint is None:
            stored_files = (file for _, members in read_group_manifests(store) for file in members)
            files += [file for file in stored_files if file.path in removed]
            sidecars |= list_sidecars(store, removed)
        if unknown_paths := removed.difference((file.path for file in files), sidecars.values()):
            suffix = f" with fingerprint {fingerprint}" if fingerprint else ""
            raise ConfigurationError(
                f"paths has {min(unknown_paths)!r}, which is in no index at "
                f"{store.location}{suffix}"
            )
        tombstones = {
            file.file_id: RowRanges(np.array([0]), np.array([file.row_count]))
            for file in sorted(files, key=lambda file: file.row_count)  # An append keeps the ID.
        }
        with lock_takedowns(store, f"remove-copies of {sorted(removed)}"):
            names = erase_rows(store, tombstones)
        delete_sidecars(store, sidecars)
        return names + sorted(sidecars)


@contextmanager
def _open_builds(
    store: Store, location: Location, options: StorageOptions | None
) -> Iterator[list[Index]]:
    """Open the published builds, the latest first."""
    try:
        root_data = store.read_object(layout.ROOT_NAME)
    except FileNotFoundError:
        root_data = None  # A first build that failed can have left copies.
    if root_data is None:
        yield []
        return
    with open_index(location, storage_options=options, root_data=root_data) as index:
        yield sorted(index.list_builds(), key=lambda build: build is not index)


def _select_published_files(
    builds: Sequence[Index], paths: set[str], fingerprint: str | None
) -> tuple[list[IndexedFile], dict[str, str]]:
    """Return the files at `paths`, and the path of each of their sidecars by its name."""
    selected: list[IndexedFile] = []
    sidecars: dict[str, str] = {}
    other_files: dict[Index, list[IndexedFile]] = {}
    for build in builds:
        build_paths = paths if fingerprint in (None, build.fingerprint) else set()
        files = build.list_files()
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
        sharing_paths.update(f.path for f in files if build.copy_reader and f.file_id in file_ids)
    if sharing_paths:
        suffix = ", and omit fingerprint" if fingerprint else ""
        raise ConfigurationError(
            f"{sorted(sharing_paths)[:10]} have the same content as one of paths, and need its "
            f"copy; add them to paths and to excluded_paths{suffix}"
        )
    return selected, sidecars


@contextmanager
def lock_takedowns(store: Store, description: str) -> Iterator[None]:
    """Exclude other takedowns, whose uploads would restore the rows that this one erases.

    The lock stays after a failure. Only a takedown with the same `description` can then proceed.
    """
    if not store.create_object(layout.TAKEDOWN_LOCK_NAME, description.encode()):
        try:
            holder = store.read_object(layout.TAKEDOWN_LOCK_NAME).decode()
        except FileNotFoundError:
            holder = "another takedown"
        raise CoordinationError(
            f"{holder} is running or was interrupted. Wait for it or repeat it, and then retry. To "
            f"abandon it, delete {store.location}/{layout.TAKEDOWN_LOCK_NAME}"
        )
    yield
    store.delete_objects([layout.TAKEDOWN_LOCK_NAME])


def erase_rows(store: Store, tombstones: Tombstones) -> list[str]:
    """Erase rows from every copy in `store`, under the lock. Return their objects' names."""
    record_tombstones(store, tombstones)
    stored_names = {info.name for info in store.list_objects(layout.COPY_DIRECTORY)}
    targets = {}
    for group, files in read_group_manifests(store):
        if any(file.file_id in tombstones for file in files):
            objects = GroupObjects(group, files)
            for number in range(group.object_count):
                name = layout.get_copy_name(group.key, number)
                if name in stored_names and objects.locate_tombstones(tombstones, number).row_count:
                    targets[name] = objects, number

    def erase_object(name: str) -> None:
        objects, number = targets[name]
        objects.erase_stored_rows(store, number)

    names = sorted(targets)
    map_requests(erase_object, names, is_concurrent=True, max_thread_count=_CONCURRENT_OBJECT_COUNT)
    return names


def inherit_tombstones(store: Store, location: Location, options: StorageOptions | None) -> None:
    """Apply the takedowns of the index at `location` to the copies and later builds in `store`."""
    with closing(open_store(location, options)) as previous_store:
        tombstones = read_tombstones(previous_store)
    if tombstones and previous_store.location != store.location:
        with lock_takedowns(store, f"indexing with previous_index={previous_store.location!r}"):
            erase_rows(store, tombstones)
