"""A *detached* index has a verified copy of all rows, and keeps the files whose originals are gone.

A group with such a file cannot be copied again, so later builds keep it as it is. See
journal/growing-a-corpus.md.
"""

import logging
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactstream.errors import ConfigurationError, DataError
from exactstream.index import layout, pages
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import (
    SCAN_DIRECTORY,
    ScannedFile,
    TaskContext,
    compute_key,
    iterate_task_results,
)
from exactstream.index.file_table import IndexedFile, ScanOptions
from exactstream.index.history.file_identity import PreviousFiles
from exactstream.index.history.previous_build import PreviousBuild
from exactstream.index.history.recovery import open_builds
from exactstream.index.shuffled import blocks
from exactstream.index.shuffled.objects import BLOCK_TABLE_SUFFIX, unpack_block_table
from exactstream.index.shuffled.tombstones import GroupObjects
from exactstream.order.shuffle import group_indices
from exactstream.storage import StorageOptions, Store, open_object

logger = logging.getLogger(__name__)

_NEW_LOCATION_REMEDY = "restore all originals, or build into another location"


def add_deleted_files(
    build: PreviousBuild | None, files: list[DataFile], ignored_paths: Collection[str]
) -> list[DataFile]:
    """Return `files` with those of a detached `build` that the data location no longer has."""
    if not (build and build.root.is_detached):
        return files
    paths = {*ignored_paths, *(file.path for file in files)}
    deleted_files = [
        DataFile(file.path, file.size, "deleted", file.path, stored_version_key=file.version_key)
        for file in build.table.files
        if file.path not in paths
    ]
    return sorted(files + deleted_files, key=lambda file: file.path)


def keep_scan_options(
    options: ScanOptions, build: PreviousBuild, block_bytes: int | None
) -> ScanOptions:
    """Return the options of `build`, unless the caller has asked for others."""
    stored = build.table.options
    requested = replace(
        stored,
        block_bytes=block_bytes or stored.block_bytes,
        **{name: getattr(options, name) for name in ("columns", "token_files", "key_columns")},
    )
    if requested != stored:
        raise ConfigurationError(
            f"the detached index at {build.location} has files whose originals are deleted, so it "
            f"cannot be copied with {requested}. Keep {stored}, {_NEW_LOCATION_REMEDY}"
        )
    return stored


def check_deleted_files(
    build: PreviousBuild,
    data_location: str,
    files: Sequence[DataFile],
    kept_files: Mapping[str, ScannedFile],
) -> None:
    """Raise `DataError` unless the group of each deleted original is kept."""
    paths = {f.path for f in files if f.is_deleted and f.path not in kept_files}
    if not (paths and build.root.copy):
        return
    version_keys = {file.path: file.compute_version_key(data_location) for file in files}
    for indices in group_indices(layout.unpack_integers(build.root.copy.file_groups)):
        members = [build.table.files[index] for index in indices]
        if deleted_paths := paths.intersection(file.path for file in members):
            changed = [f.path for f in members if version_keys.get(f.path) != f.version_key]
            problem, remedy = "has lost objects", "Restore those"
            if changed:
                problem = f"has the changed or unselected files {changed[:10]}"
                remedy = "Delete those or move their new rows to new paths, and take down old rows"
            raise DataError(
                f"a group of the detached index at {build.location} {problem}, and cannot be "
                f"copied again without the original {min(deleted_paths)!r}. {remedy}; or "
                f"{_NEW_LOCATION_REMEDY}"
            )


def check_repeated_files(
    sources: Sequence[DataFile],
    files: Sequence[IndexedFile],
    summaries: Sequence[ScannedFile],
    previous: PreviousFiles,
) -> None:
    """Raise `DataError` for a deleted original that was only renamed, converted or resharded."""
    digests = {f.digest for s, f in zip(sources, files, strict=True) if s.is_deleted}
    had_edits = any(file.is_edited for file in previous.files)
    for file, summary in zip(files, summaries, strict=True):
        if digests and file.file_id not in previous.files_by_id:
            original = previous.find_original(file, summary.prefix_digests)
            if original.digest in digests if original else file.is_edited and not had_edits:
                raise DataError(
                    f"{file.path!r} repeats rows of {repr(original.path) if original else 'files'} "
                    "that this detached index keeps without the originals. Leave it out with "
                    f"exclude (--exclude), {_NEW_LOCATION_REMEDY}"
                )


def check_dropped_files(
    build: PreviousBuild | None, files: Sequence[IndexedFile], confirmation_key: str
) -> None:
    """Raise `DataError` if `files` lack one of a detached `build`, unless that is confirmed.

    A new file at a deleted original's path looks like an edit. The key differs from that of
    `compute_confirmation_key`, so it clears no `may_be_edited`.
    """
    if not (build and build.root.is_detached):
        return
    file_ids = {file.file_id for file in files}
    dropped_files = [f for f in build.table.files if f.row_count and f.file_id not in file_ids]
    key = compute_key("dropped", [file.file_id for file in dropped_files])[:16]
    if dropped_files and confirmation_key != key:
        raise DataError(
            f"this build would drop {len(dropped_files)} replaced or unselected file(s) of the "
            f"detached index at {build.location}, such as {[f.path for f in dropped_files[:10]]}. "
            "To keep their rows, give new rows new paths, and select those files or delete them. "
            f"To drop them, build with confirm_deletions (--confirm-deletions={key})"
        )


def warn_of_builds_in_place(store: Store, options: StorageOptions | None) -> None:
    with suppress(DataError), open_builds(store, options) as builds:
        if fingerprints := [build.fingerprint for build in builds if not build.copy_reader]:
            logger.warning(
                "the earlier builds %s have no shuffled copy; keep their data files while a job "
                "reads one of them",
                fingerprints,
            )


class ReadBackTask(NamedTuple):
    """Checks all blocks of a copy's object. Its result is the object's name if that is damaged."""

    group: layout.CopyGroup
    object_number: int
    files: Sequence[IndexedFile]
    plan_key: str

    @property
    def name(self) -> str:
        return f"{SCAN_DIRECTORY}/{compute_key(self.group, self.object_number, self.plan_key)}"

    @property
    def byte_count(self) -> int:
        return sum(file.size for file in self.files) // self.group.object_count

    def compute_results(self, context: TaskContext) -> list[str]:
        name = layout.get_copy_name(self.group.key, self.object_number)
        try:
            is_intact = self._check_blocks(context.index_store, name)
        except (FileNotFoundError, DataError):
            is_intact = False
        context.report_bytes(self.byte_count)
        return [] if is_intact else [name]

    def _check_blocks(self, store: Store, name: str) -> bool:
        data = store.read_object(name + BLOCK_TABLE_SUFFIX)
        table = unpack_block_table(layout.decode_object(data, list[bytes], name))
        buckets = self.group.list_buckets(self.object_number)
        offset, stop_offset = (
            GroupObjects(self.group, self.files)
            .buckets.compute_bucket_offsets(np.array([buckets.start, buckets.stop]))
            .tolist()
        )
        with open_object(store, name) as file:
            for row_count, size in table[:, [pages.ROW_COUNT, pages.SIZE]].tolist():
                block, seed = file.read(size), blocks.compute_block_seed(name, offset, row_count)
                read_range = partial(store.read_range, name)
                if len(block) < size or blocks.extract_frame(block, seed, read_range) is None:
                    return False
                offset += row_count
        return bool(offset == stop_offset)


def plan_read_back_tasks(
    copy: layout.CopyLayout, files: Sequence[IndexedFile], keys: Collection[str], plan_key: str
) -> list[ReadBackTask]:
    """Return the tasks for the groups with `keys`."""
    parts = group_indices(layout.unpack_integers(copy.file_groups))
    return [
        ReadBackTask(group, number, members, plan_key)
        for group, indices in zip(copy.groups, parts, strict=True)
        if group.key in keys and (members := [files[index] for index in indices])
        for number in range(group.object_count)
    ]


def check_read_back(tasks: Sequence[ReadBackTask], store: Store) -> None:
    """Raise `DataError` for damaged objects, and have the next build copy them again."""
    if names := list(iterate_task_results(tasks, store, list[str])):
        store.delete_objects([*(n + BLOCK_TABLE_SUFFIX for n in names), *(t.name for t in tasks)])
        raise DataError(
            f"{len(names)} object(s) of the copy in {store.location} are damaged, such as "
            f"{names[0]}. Keep the originals, and run this build again to replace those objects"
        )
