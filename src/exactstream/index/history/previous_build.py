"""Finds the build whose file IDs a new build inherits, and computes the digests that it lacks.

Index versions 1 and 2 store no digests, so their rows are read once through their own blocks.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from contextlib import closing
from itertools import chain, islice
from operator import attrgetter
from posixpath import basename
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import Block
from exactstream.index import layout
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import SCAN_DIRECTORY, compute_key, group_by_size
from exactstream.index.building.tasks import TaskContext, iterate_task_results
from exactstream.index.file_table import FileTable, IndexedFile
from exactstream.index.history.file_identity import PreviousFiles
from exactstream.index.history.history_merge import merge_histories
from exactstream.index.history.matched_rows import load_inherited_values
from exactstream.index.history.recovery import recover_build
from exactstream.index.keys.row_digests import RowHasher
from exactstream.index.pages import LoadedPage
from exactstream.index.reading.data_location import find_file_size
from exactstream.index.reading.reader import Index, open_index
from exactstream.order.shuffle import compute_offsets
from exactstream.storage import Location, MissingLocationError, StorageOptions, Store, open_store
from exactstream.storage.urls import copy_credentials

_BLOCKS_PER_REQUEST = 16
# Bounds the search for a file that was read in place, and has both another name and more rows.
# If it stops there, that file and all new ones get `is_edited`, so that loaders refuse subsets of
# the new files, and exclusions of the old one.
_MAX_LARGER_CANDIDATE_COUNT = 64


class PreviousBuild(NamedTuple):
    """A published index.

    Attributes:
        imported_fingerprint: The value for the next `FileTable`.
        other_build: One in another location, whose history the new build continues too.
    """

    location: str
    root: layout.Root
    table: FileTable
    imported_fingerprint: str
    other_build: "PreviousBuild | None" = None

    def compute_history_key(self) -> str:
        """Identify the digests that a scan looks for."""
        return compute_key(self.root.fingerprint, self.imported_fingerprint)

    def compute_import_key(self) -> str:
        """Return the `imported_fingerprint` of a build that continues this one."""
        # A fingerprint omits the history, but it is what version 3 has recorded.
        root = self.root
        return compute_key(root.fingerprint, self.table) if root.generation else root.fingerprint

    def has_imported(self, other: "PreviousBuild") -> bool:
        return self.table.imported_fingerprint == other.compute_import_key()

    def find_build(self, location: str) -> "PreviousBuild | None":
        """Return this build or `other_build`, whichever is at `location`."""
        return next((b for b in (self, self.other_build) if b and b.location == location), None)

    def find_table(self, location: str) -> FileTable | None:
        return build.table if (build := self.find_build(location)) else None


def find_previous_build(
    index_store: Store,
    previous_index: Location | None,
    options: StorageOptions | None,
    allow_damaged_index: bool,
) -> PreviousBuild | None:
    """Return the build in `index_store`, with the one at `previous_index` unless it imported that.

    Raises:
        ConfigurationError: No index is at `previous_index`.
        DataError: One of these indexes is damaged, and so is its backup.
    """
    try:
        own_build = _read_build(index_store, allow_damaged_index)
    except ConfigurationError:
        own_build = None  # This is the first build in the location.
    if previous_index is None:
        return own_build
    with closing(open_store(previous_index, options)) as store:
        build = _read_build(store, allow_damaged_index)
    key = build.compute_import_key()
    if own_build is None:
        return build._replace(imported_fingerprint=key)
    if build.location == own_build.location or own_build.has_imported(build):
        return own_build
    # Only the first one gets the digests that it lacks.
    has_digests = any(file.digest for file in build.table.files)
    first, second = (own_build, build) if has_digests else (build, own_build)
    return first._replace(imported_fingerprint=key, other_build=second)


def _read_build(store: Store, allow_damaged_index: bool) -> PreviousBuild:
    root, table = recover_build(store, allow_damaged_index)
    table = load_inherited_values(table, store)
    return PreviousBuild(store.location, root, table, table.imported_fingerprint)


class DigestTask(NamedTuple):
    """Computes the digests of consecutive files of an index that lacks them.

    Attributes:
        root_data: The encoded root of that index.
        added_files: The files of the new build that are new or resized, sorted by size.
    """

    name: str
    index_location: str
    root_data: bytes
    first_row_id: int
    files: Sequence[IndexedFile]
    added_files: Sequence[DataFile]

    @property
    def byte_count(self) -> int:
        return sum(file.size for file in self.files)

    def compute_results(self, context: TaskContext) -> list[IndexedFile]:
        results, row_id = [], self.first_row_id
        with (
            self._open_index(context, None) as old_index,
            self._open_index(context, context.inputs.data_location) as moved_index,
        ):
            for file in self.files:
                paths = self._iterate_candidate_paths(file)
                candidates = chain([(old_index, file.path)], ((moved_index, p) for p in paths))
                hashers = (
                    _try_hashing_file(*pair, file, row_id, context.index_store)
                    for pair in candidates
                )
                if hasher := next(filter(None, hashers), None):
                    results.append(replace(file, **hasher.get_digests()))
                    hasher.write_keys()
                else:
                    last_files = self.added_files[-_MAX_LARGER_CANDIDATE_COUNT - 1 :]
                    count = sum(added.size > file.size for added in last_files)
                    results.append(replace(file, is_edited=count > _MAX_LARGER_CANDIDATE_COUNT))
                row_id += file.row_count
                context.report_bytes(file.size)
        return results

    def _open_index(self, context: TaskContext, data_location: Location | None) -> Index:
        return open_index(
            copy_credentials(self.index_location, context.inputs.previous_index),
            data_location=data_location,
            storage_options=context.inputs.storage_options,
            root_data=self.root_data,
        )

    def _iterate_candidate_paths(self, file: IndexedFile) -> Iterator[str]:
        """Yield the paths that may hold the file's bytes now. Block checksums verify each."""
        yield file.path
        start = bisect_left(self.added_files, file.size, key=attrgetter("size"))
        stop = bisect_right(self.added_files, file.size, key=attrgetter("size"))
        paths, name = [added.path for added in self.added_files[start:]], basename(file.path)
        yield from (path for path in paths if path.endswith(name))
        yield from paths[: stop - start + _MAX_LARGER_CANDIDATE_COUNT]


def _try_hashing_file(
    index: Index, path: str, file: IndexedFile, first_row_id: int, key_store: Store
) -> RowHasher | None:
    """Hash the rows of `file`. Return None unless its copy and `path` hold all of its blocks."""
    # A file that was copied whole needs no original.
    size, hasher = find_file_size(index.data_store, path) or 0, RowHasher({}, key_store)
    blocks = iterate_file_blocks(index, first_row_id, first_row_id + file.row_count)
    blocks = (replace(block, file=replace(block.file, path=path, size=size)) for block in blocks)
    batch_size = 1  # The first block rejects most wrong paths.
    try:
        while batch := list(islice(blocks, batch_size)):
            for block, payload in zip(batch, index.fetch_blocks(batch), strict=True):
                hasher.add_block(block, payload)
            batch_size = _BLOCKS_PER_REQUEST
    except (DataError, MissingLocationError):
        return None
    return hasher


def iterate_file_blocks(index: Index, start_row_id: int, stop_row_id: int) -> Iterator[Block]:
    """Yield a file's blocks from an index that has no shuffled copy."""
    for page in iterate_file_pages(index, start_row_id, stop_row_id):
        yield from map(page.get_block, range(len(page.row_counts)))


def iterate_file_pages(index: Index, start_row_id: int, stop_row_id: int) -> Iterator[LoadedPage]:
    """Yield the parts of the pages that describe those blocks."""
    page_row_ids = index.segment_row_offsets[: -1 : index.segments_per_page]
    start, stop = page_row_ids.searchsorted([start_row_id + 1, stop_row_id]).tolist()
    for page_number in range(start - 1, stop):
        page = index.read_page(page_number)
        row_ids = page_row_ids[page_number] + compute_offsets(np.array(page.row_counts))[:-1]
        if indices := range(*row_ids.searchsorted([start_row_id, stop_row_id]).tolist()):
            yield page.select_blocks(indices.start, indices.stop)


def plan_digest_tasks(
    build: PreviousBuild | None, data_location: str, files: Sequence[DataFile]
) -> list[DigestTask]:
    """Return the tasks that compute the digests of `build`, or none if it has them."""
    if build is None or any(file.digest for file in build.table.files):
        return []
    old_sizes = {file.path: file.size for file in build.table.files}
    added_files = [file for file in files if old_sizes.get(file.path) != file.size]
    added_files.sort(key=attrgetter("size"))
    key = compute_key(build.root.fingerprint, data_location, files)
    root_data, tasks, row_id = layout.encode_object(build.root), [], 0
    for group in group_by_size(build.table.files):
        name = f"{SCAN_DIRECTORY}/{compute_key(key, group)}"
        tasks.append(DigestTask(name, build.location, root_data, row_id, group, added_files))
        row_id += sum(file.row_count for file in group)
    return tasks


def read_previous_files(
    build: PreviousBuild | None, digest_tasks: Sequence[DigestTask], index_store: Store
) -> PreviousFiles:
    """Return the files of `build`. All of `digest_tasks` must have finished."""
    if build is None:
        return PreviousFiles()
    files = list(iterate_task_results(digest_tasks, index_store, list[IndexedFile]))
    history = _create_history(build, files or build.table.files)
    if not (other := build.other_build):
        return history
    other_history = _create_history(other, other.table.files)
    return other_history if other.has_imported(build) else merge_histories(history, other_history)


def _create_history(build: PreviousBuild, files: list[IndexedFile]) -> PreviousFiles:
    table = build.table
    return PreviousFiles(
        build.root.data_location,
        files + table.absent_files,
        {file.file_id: file.row_count for file in files},
        table.moves,
        frozenset(table.deleted_ids),
        table.successor_ids,
        table.confirmation_count,
        table.match_hashes,
    )
