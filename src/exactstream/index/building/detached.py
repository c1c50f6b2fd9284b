"""A *detached* index has a verified copy of all rows, and keeps the files whose originals are gone.

A group with such a file cannot be copied again, so later builds keep it as it is. See
journal/growing-a-corpus.md.

A build refuses to drop other files, and refuses a new file whose rows mostly match those of a
deleted one, until it gets the `confirm_deletions` key that it prints.
"""

import logging
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import permutations
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactstream.errors import ConfigurationError, DataError
from exactstream.index import layout, pages
from exactstream.index.building.build_plan import BuildPlan
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import SCAN_DIRECTORY, ScannedFile, compute_key
from exactstream.index.building.tasks import TaskContext, iterate_task_results
from exactstream.index.file_table import FileTable, IndexedFile, ScanOptions
from exactstream.index.history.file_identity import PreviousFiles
from exactstream.index.history.matched_rows import decode_matched_rows, read_match_object
from exactstream.index.history.previous_build import PreviousBuild
from exactstream.index.history.recovery import open_builds
from exactstream.index.keys.value_keys import MAX_DUPLICATE_COUNT
from exactstream.index.shuffled import blocks
from exactstream.index.shuffled.objects import BLOCK_TABLE_SUFFIX, GroupManifest, read_block_table
from exactstream.index.shuffled.repair import load_group_manifests
from exactstream.index.shuffled.tombstones import GroupObjects
from exactstream.order.shuffle import group_indices
from exactstream.storage import StorageOptions, Store, open_object

logger = logging.getLogger(__name__)

_DUPLICATE_RATIO = 10
_INDEX_BITS = 40  # Of a row's index in its file.
_NEW_LOCATION_REMEDY = "restore all originals, or build into another location"


def add_deleted_files(
    build: PreviousBuild | None, files: list[DataFile], ignored_paths: Collection[str]
) -> list[DataFile]:
    """Return `files` with those of a detached `build` that the data location no longer has."""
    if not (build and build.root.is_detached and build.root.copy):
        return files
    paths = {*ignored_paths, *(file.path for file in files)}
    deleted_files = [
        DataFile.from_deleted_file(f) for f in build.table.files if f.path not in paths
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
        **{
            name: getattr(options, name)
            for name in ("columns", "token_files", "key_columns", "csv")
        },
    )
    if requested != stored:
        raise ConfigurationError(
            f"the index at {build.location} is unfinished, or has files whose originals are "
            f"deleted, so it cannot be copied with {requested}. Keep {stored}, "
            f"{_NEW_LOCATION_REMEDY}"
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
                f"a group of the index at {build.location} {problem}, and cannot be "
                f"copied again without the original {min(deleted_paths)!r}. {remedy}; or "
                f"{_NEW_LOCATION_REMEDY}"
            )


def check_repeated_files(
    plan: BuildPlan,
    table: FileTable,
    summaries: Sequence[ScannedFile],
    previous: PreviousFiles,
    store: Store,
) -> None:
    """Raise `DataError` for deleted originals that were only renamed, converted or resharded.

    New documents can equal earlier ones too, so the caller can confirm the files.
    """
    deleted_files = [f for s, f in zip(plan.files, table.files, strict=True) if s.is_deleted]
    if not deleted_files:
        return
    origins: dict[str, str] = {}  # By a file's path, that of a deleted file whose rows it has.
    if not table.options.key_columns:  # The build has refused repeated keys.
        origins |= _iterate_resharded_files(table, deleted_files, previous, store)
    digests = {file.digest for file in deleted_files}
    for file, summary in zip(table.files, summaries, strict=True):
        original = previous.find_original(file, summary.prefix_digests)
        if original and original.digest in digests and file.file_id not in previous.files_by_id:
            origins[file.path] = original.path
    key = compute_key("repeated", [f.digest for f in table.files if f.path in origins])[:16]
    if origins and plan.confirmation_key != key:
        path = min(origins)
        raise DataError(
            f"{path!r} repeats rows of {origins[path]!r}, which this index keeps without "
            f"its original. Leave {len(origins)} such file(s) out with exclude (--exclude): "
            f"{sorted(origins)[:10]}; {_NEW_LOCATION_REMEDY}. To have those rows twice, build with "
            f"confirm_deletions (--confirm-deletions={key})"
        )


def _iterate_resharded_files(
    table: FileTable, deleted_files: Sequence[IndexedFile], previous: PreviousFiles, store: Store
) -> Iterator[tuple[str, str]]:
    """Yield the paths of a file and of a deleted one, if most rows of either match across them.

    The rows may lie in any number of files on the other side.
    """
    files, deleted_ids = {f.file_id: f for f in table.files}, {f.file_id for f in deleted_files}
    counts, partner_ids = Counter[int](), defaultdict[int, set[int]](set)
    for object_hash in table.match_hashes[len(previous.match_hashes) :]:
        rows = decode_matched_rows([read_match_object(store, object_hash)])
        file_ids, numbers = np.unique(rows["file_id"], return_inverse=True)
        ids, labels = file_ids.tolist(), np.unique(rows["label"], return_inverse=True)[1]
        first_new_indices = [
            previous.latest_row_counts.get(i, 0) if i in files else -1 for i in ids
        ]
        first_indices = np.array(first_new_indices)[numbers]
        is_new = (first_indices >= 0) & (rows["index"] >= first_indices)
        is_deleted = np.array([i in deleted_ids for i in ids])[numbers]
        is_rare = (np.bincount(labels, ~is_new) <= MAX_DUPLICATE_COUNT)[labels]
        for is_own, is_other in permutations([is_new, is_deleted]):
            partners = np.full(len(rows), -1)  # By label, the number of one file on the other side.
            partners[labels[is_other]] = numbers[is_other]
            mask = is_own & is_rare & (partners[labels] >= 0)
            matched = np.unique(numbers[mask] << _INDEX_BITS | rows["index"][mask]) >> _INDEX_BITS
            counts.update(dict(zip(ids, np.bincount(matched).tolist(), strict=False)))
            for pair in np.unique(numbers[mask] * len(ids) + partners[labels[mask]]).tolist():
                partner_ids[ids[pair // len(ids)]].add(ids[pair % len(ids)])
    for file_id, partners_of_file in partner_ids.items():
        # A file with far fewer matches than another has only ordinary duplicates.
        min_count = max(counts[i] for i in partners_of_file) / _DUPLICATE_RATIO
        paths = sorted(files[i].path for i in partners_of_file if counts[i] > min_count)
        if (file := files[file_id]).file_id not in deleted_ids:
            if 2 * counts[file_id] > previous.count_new_rows(file):
                yield file.path, paths[0]
        elif 2 * counts[file_id] > file.row_count:
            yield from ((path, file.path) for path in paths)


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
        remedy = "give new rows new paths, and select those files or delete them"
        if not build.root.copy:
            remedy = "restore the index's damaged root and file table, or the originals"
        raise DataError(
            f"this build would drop {len(dropped_files)} replaced or unselected file(s) of the "
            f"detached index at {build.location}, such as {[f.path for f in dropped_files[:10]]}. "
            f"To keep their rows, {remedy}. "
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
        table = read_block_table(store, name)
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


def plan_read_back_tasks(manifests: Iterable[GroupManifest], plan_key: str) -> list[ReadBackTask]:
    return [
        ReadBackTask(group, number, files, plan_key)
        for group, files in manifests
        for number in range(group.object_count)
    ]


def list_published_groups(store: Store, options: StorageOptions | None) -> list[GroupManifest]:
    """Return those of all builds, since a job can continue on any of them."""
    with open_builds(store, options) as builds:
        readers = filter(None, (build.copy_reader for build in builds))
        keys = {group.key for reader in readers for group in reader.groups}
    return [entry for entry in load_group_manifests(store, options) if entry.group.key in keys]


def check_read_back(tasks: Sequence[ReadBackTask], copy: layout.CopyLayout, store: Store) -> None:
    """Raise `DataError` for damaged objects. The next build copies those of `copy` again."""
    if not (names := list(iterate_task_results(tasks, store, list[str]))):
        return
    keys = {group.key for group in copy.groups}
    own_names = [name for name in names if name.split("/")[1] in keys]
    store.delete_objects([*(n + BLOCK_TABLE_SUFFIX for n in own_names), *(t.name for t in tasks)])
    remedy = "run this build again to replace those objects"
    if not own_names:
        remedy = (
            "restore those objects, which only earlier builds have. If no job reads such a build, "
            "you can instead delete its directory under tables/"
        )
    raise DataError(
        f"{len(names)} object(s) of the copy in {store.location} are damaged, such as "
        f"{(own_names or names)[0]}. Keep the originals, and {remedy}"
    )
