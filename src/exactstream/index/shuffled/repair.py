"""Restores the manifests and block tables of published groups, and deletes unusable other groups.

Jobs read neither kind of object, but a takedown needs both. A build's root, file table and pages
repeat them.
"""

from collections.abc import Collection, Iterator, Sequence

import numpy as np

from exactstream.index import layout, pages
from exactstream.index.history.recovery import open_builds
from exactstream.index.reading.reader import Index
from exactstream.index.retired_names import retire_names
from exactstream.index.shuffled.objects import (
    BLOCK_TABLE_SUFFIX,
    GroupManifest,
    get_manifest_name,
    read_group_manifests,
)
from exactstream.index.shuffled.reader import CopyReader
from exactstream.storage import StorageOptions, Store


def load_group_manifests(
    store: Store, options: StorageOptions | None, known: Sequence[GroupManifest] = ()
) -> list[GroupManifest]:
    """Return the manifests of all groups, after repairing or deleting those that lack one."""
    manifests, damaged_keys = read_group_manifests(store, known)
    if damaged_keys:
        with open_builds(store, options) as builds:
            for build, reader, number in _iterate_published_groups(builds, damaged_keys):
                files, indices = (
                    build.list_files(),
                    (reader.row_map.file_groups == number).nonzero(),
                )
                manifest = GroupManifest(reader.groups[number], [files[i] for i in indices[0]])
                name = get_manifest_name(manifest.group.key)
                store.write_object(name, layout.encode_object(manifest))
                manifests.append(manifest)
        damaged_keys -= {manifest.group.key for manifest in manifests}
        if damaged_keys.difference(_delete_groups(store, options, damaged_keys)):
            return load_group_manifests(store, options, manifests)  # A build has published one.
    return manifests


def repair_block_table(store: Store, options: StorageOptions | None, object_name: str) -> None:
    """Write the block table of an object that a build reads, and delete any other object."""
    values, key = [], object_name.split("/")[1]
    with open_builds(store, options) as builds:
        for build, reader, number in _iterate_published_groups(builds, [key]):
            position, stop_position = reader.row_map.group_positions[number : number + 2].tolist()
            while position < stop_position:
                block = build.find_stored_block(position)
                position += block.row_count
                if block.path == object_name:
                    start, size = block.extents[0].start, block.decoded_byte_count
                    stored_size = block.extents[0].stop - start
                    values.append((block.row_count, 0, size, start, stored_size, 0, True))
    if values:
        columns = pages.pack_columns(np.array(values, np.int64))
        store.write_object(object_name + BLOCK_TABLE_SUFFIX, layout.encode_object(columns))
    elif _retire_unpublished_groups(store, options, [key]):
        store.delete_objects([object_name])


def delete_unpublished_groups(
    store: Store, options: StorageOptions | None, file_ids: Collection[int]
) -> None:
    """Delete the groups that have one of `file_ids`, unless a build reads them."""
    manifests = load_group_manifests(store, options)
    keys = {group.key for group, files in manifests for f in files if f.file_id in file_ids}
    _delete_groups(store, options, keys)


def delete_abandoned_objects(store: Store, options: StorageOptions | None) -> None:
    """Delete the objects that no build reads. A takedown still needs their groups' manifests."""
    names = [name for name, _ in store.list_objects(layout.COPY_DIRECTORY)]
    names = [n for n in names if layout.INDEX_OBJECT_PATH.match(n) and not n.endswith("/files")]
    keys = set(_retire_unpublished_groups(store, options, {name.split("/")[1] for name in names}))
    if names := [name for name in names if name.split("/")[1] in keys]:
        store.delete_objects(sorted(names, key=lambda name: name.endswith(BLOCK_TABLE_SUFFIX)))


def _iterate_published_groups(
    builds: Sequence[Index], keys: Collection[str]
) -> Iterator[tuple[Index, CopyReader, int]]:
    """Yield one build for each of `keys` that any has, with its reader and the group's number."""
    remaining_keys = set(keys)
    for build in builds:
        if reader := build.copy_reader:
            for number, group in enumerate(reader.groups):
                if group.key in remaining_keys:
                    remaining_keys.remove(group.key)
                    yield build, reader, number


def _retire_unpublished_groups(
    store: Store, options: StorageOptions | None, keys: Collection[str]
) -> Collection[str]:
    def list_unpublished_keys() -> set[str]:
        with open_builds(store, options) as builds:
            published = _iterate_published_groups(builds, keys)
            return set(keys) - {reader.groups[number].key for _, reader, number in published}

    return retire_names(store, list_unpublished_keys) if keys else ()


def _delete_groups(
    store: Store, options: StorageOptions | None, keys: Collection[str]
) -> Collection[str]:
    """Delete and return those of `keys` that no build reads."""
    for key in (keys := _retire_unpublished_groups(store, options, keys)):
        infos = store.list_objects(f"{layout.COPY_DIRECTORY}/{key}")
        store.delete_objects(name for name, _ in infos if layout.INDEX_OBJECT_PATH.match(name))
    return keys
