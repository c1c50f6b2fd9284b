"""The objects of a copy. Each has a *block table* beside it, from which a build makes its pages.

A group's *manifest* is written before its objects, so that a takedown finds those of failed builds.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.base import FileRecord, IntArray
from exactstream.index import pages
from exactstream.index.building.scan import ScannedFile
from exactstream.index.building.tasks import iterate_stored_results
from exactstream.index.file_table import IndexedFile
from exactstream.index.layout import (
    COPY_DIRECTORY,
    INDEX_OBJECT_PATH,
    CopyGroup,
    CopyLayout,
    IndexPage,
    Root,
    decode_object,
    describe_copy_object,
    encode_object,
    get_copy_name,
)
from exactstream.storage import Store
from exactstream.threads import map_requests

BLOCK_TABLE_SUFFIX = ".blocks"


class GroupManifest(NamedTuple):
    group: CopyGroup
    files: list[IndexedFile]


def get_manifest_name(group_key: str) -> str:
    return f"{COPY_DIRECTORY}/{group_key}/files"


def write_group_manifests(manifests: Sequence[GroupManifest], store: Store) -> None:
    def write_manifest(manifest: GroupManifest) -> None:
        name = get_manifest_name(manifest.group.key)
        store.create_object(name, encode_object(manifest))  # An earlier one has the same rows.

    map_requests(write_manifest, manifests, is_concurrent=store.has_high_latency)


def read_group_manifests(
    store: Store, known: Sequence[GroupManifest] = ()
) -> tuple[list[GroupManifest], set[str]]:
    """Return all intact manifests, and the other groups' keys. Those in `known` are not read."""

    def read_manifest(key: str) -> GroupManifest | None:
        try:
            return decode_object(store.read_object(get_manifest_name(key)), GroupManifest, key)
        except (FileNotFoundError, DataError):
            return None

    names = (info.name for info in store.list_objects(COPY_DIRECTORY))
    keys = {name.split("/")[1] for name in names if INDEX_OBJECT_PATH.match(name)}
    keys -= {manifest.group.key for manifest in known}
    results = map_requests(read_manifest, sorted(keys), is_concurrent=store.has_high_latency)
    manifests = [*known, *filter(None, results)]
    return manifests, keys - {manifest.group.key for manifest in manifests}


def read_block_table(store: Store, object_name: str) -> IntArray:
    data = store.read_object(object_name + BLOCK_TABLE_SUFFIX)
    return unpack_block_table(decode_object(data, list[bytes], object_name))


def unpack_block_table(columns: list[bytes]) -> IntArray:
    """Return a matrix with the page columns of each block."""
    return np.stack(pages.unpack_columns(IndexPage(columns=columns)), axis=1, dtype="<i8")


def list_block_table_names(group: CopyGroup) -> list[str]:
    return [get_copy_name(group.key, n) + BLOCK_TABLE_SUFFIX for n in range(group.object_count)]


def list_finished_block_tables(store: Store) -> set[str]:
    """Return the names of the block tables whose objects exist too."""
    names = {info.name for info in store.list_objects(COPY_DIRECTORY)}
    return names.intersection(name + BLOCK_TABLE_SUFFIX for name in names)


def _iterate_paged_blocks(root: Root, store: Store) -> Iterator[tuple[str, IntArray]]:
    """Yield the name and the blocks of each object in the pages of `root`, up to any damage."""

    def iterate_parts() -> Iterator[tuple[str, IntArray]]:
        for page in pages.iterate_stored_pages(root, store):
            parts = np.split(unpack_block_table(page.columns), page.file_first_blocks[1:])
            yield from zip((file.path for file in page.files), parts, strict=True)

    with suppress(FileNotFoundError, DataError):
        for name, parts in groupby(iterate_parts(), itemgetter(0)):
            yield name, np.concatenate([blocks for _, blocks in parts])


def _iterate_blocks(
    layout: CopyLayout, store: Store, previous: Root | None
) -> Iterator[tuple[str, IntArray]]:
    """The pages of the `previous` build spare a request for each object that it has too."""
    names = [name for group in layout.groups for name in list_block_table_names(group)]
    start, sizes = 0, dict(store.list_objects(COPY_DIRECTORY) if previous else ())
    indices = {name.removesuffix(BLOCK_TABLE_SUFFIX): index for index, name in enumerate(names)}

    def read_blocks(part: list[str]) -> Iterator[tuple[str, IntArray]]:
        tables = map(unpack_block_table, iterate_stored_results(part, store, list[bytes]))
        return zip((name.removesuffix(BLOCK_TABLE_SUFFIX) for name in part), tables, strict=True)

    for name, blocks in _iterate_paged_blocks(previous, store) if previous else ():
        # A lost object may have been copied again, by another version of the compressor.
        if indices.get(name, -1) >= start and sizes.get(name) == blocks[:, pages.SIZE].sum():
            yield from read_blocks(names[start : indices[name]])
            yield name, blocks
            start = indices[name] + 1
    yield from read_blocks(names[start:])


def iterate_copy_objects(
    layout: CopyLayout, store: Store, previous: Root | None
) -> Iterator[tuple[FileRecord, ScannedFile]]:
    """Describe each object, in stored order, as a scan describes a data file."""
    for name, blocks in _iterate_blocks(layout, store, previous):
        scanned = ScannedFile(sidecar_name=name, checksum=xxh3_64_intdigest(blocks.tobytes()))
        scanned.set_block_values(blocks)
        scanned.sidecar_byte_count = scanned.stored_byte_count
        yield describe_copy_object(name), scanned
