"""Erases what an index location holds of the content of given files or rows."""

from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager

from exactstream.errors import CoordinationError, StorageError
from exactstream.index import layout
from exactstream.index.shuffled.objects import GroupManifest, read_group_manifests
from exactstream.index.shuffled.tombstones import (
    GroupObjects,
    StoredRow,
    Tombstones,
    read_tombstones,
    record_tombstones,
)
from exactstream.index.sidecars import delete_sidecars
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.threads import map_requests

_CONCURRENT_OBJECT_COUNT = 4  # Each one is in a temporary file while it is rewritten.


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


def _find_objects(
    manifests: Sequence[GroupManifest], rows: Tombstones
) -> dict[str, tuple[GroupObjects, int]]:
    """Return the group and number of each object for `rows`, by name. It need not exist."""
    targets = {}
    for group, files in manifests:
        if any(file.file_id in rows for file in files):
            objects = GroupObjects(group, files)
            for number in range(group.object_count):
                if objects.locate_tombstones(rows, number).row_count:
                    targets[layout.get_copy_name(group.key, number)] = objects, number
    return targets


def iterate_stored_rows(
    store: Store, manifests: Sequence[GroupManifest], rows: Tombstones
) -> Iterator[StoredRow]:
    """Yield those of `rows` that are not erased, from every copy in `store`."""
    for objects, number in _find_objects(manifests, rows).values():
        yield from objects.iterate_stored_rows(store, number, rows)


def erase_content(
    store: Store,
    tombstones: Tombstones,
    sidecar_names: Sequence[str] = (),
    known_manifests: Sequence[GroupManifest] = (),
) -> tuple[list[str], list[str]]:
    """Erase rows from every copy in `store`, delete sidecars, and read the result back.

    The caller holds the lock. Returns the names of the objects that held the content, and those
    names together with the ones of absent objects that would hold it.
    """
    record_tombstones(store, tombstones)
    stored_names = {info.name for info in store.list_objects(layout.COPY_DIRECTORY)}
    # A concurrent build may have added groups before the tombstones were recorded.
    targets = _find_objects(read_group_manifests(store, known_manifests), tombstones)

    def erase_object(name: str) -> str | None:
        objects, number = targets[name]
        objects.erase_stored_rows(store, number)
        return name if any(objects.iterate_stored_rows(store, number, tombstones)) else None

    names = sorted(stored_names.intersection(targets))
    results = map_requests(
        erase_object, names, is_concurrent=True, max_thread_count=_CONCURRENT_OBJECT_COUNT
    )
    delete_sidecars(store, sidecar_names)
    sidecars = dict(store.list_objects(layout.SIDECAR_DIRECTORY)) if sidecar_names else {}
    if remaining_names := [*filter(None, results), *sorted(sidecars.keys() & sidecar_names)]:
        raise StorageError(
            f"{remaining_names[:10]} in {store.location} still held erased rows when they were "
            "read back; repeat the takedown"
        )
    return [*names, *sidecar_names], [*targets, *sidecar_names]


def inherit_tombstones(store: Store, location: Location, options: StorageOptions | None) -> None:
    """Apply the takedowns of the index at `location` to the copies and later builds in `store`."""
    with closing(open_store(location, options)) as previous_store:
        tombstones = read_tombstones(previous_store)
    if tombstones and previous_store.location != store.location:
        with lock_takedowns(store, f"indexing with previous_index={previous_store.location!r}"):
            erase_content(store, tombstones)
