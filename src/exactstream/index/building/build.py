"""Builds an index: lists the files, scans them in parallel and publishes the result."""

from __future__ import annotations

import logging
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass

import msgspec

from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.formats.base import ReadOptions
from exactstream.formats.csv_options import CsvOptions
from exactstream.formats.token_options import TokenFileOptions
from exactstream.index.building import distributed
from exactstream.index.building.build_plan import BuildPlan
from exactstream.index.building.builder import RankBuilder
from exactstream.index.building.copy_decision import is_copy_certain
from exactstream.index.building.detached import (
    add_deleted_files,
    check_deleted_files,
    keep_scan_options,
    warn_of_builds_in_place,
)
from exactstream.index.building.early_publication import select_partition
from exactstream.index.building.kept_blocks import plan_scan_tasks
from exactstream.index.building.listing import DataFile, add_content_versions, list_data_files
from exactstream.index.building.scan import compute_key
from exactstream.index.building.scan_options import adapt_scan_options, choose_scan_options
from exactstream.index.building.sidecars import delete_incomplete_results
from exactstream.index.building.task_runner import ReportProgress
from exactstream.index.building.tasks import TaskInputs
from exactstream.index.deletion.takedown import inherit_tombstones, list_absent_ids
from exactstream.index.deletion.tombstone_list import read_tombstones
from exactstream.index.file_table import FileTable, IndexedFile, ScanOptions
from exactstream.index.history.lost_files import (
    compute_confirmation_key,
    describe_confirmation,
    list_unconfirmed_files,
)
from exactstream.index.history.previous_build import find_previous_build, plan_digest_tasks
from exactstream.index.history.recovery import recover_build, restore_tables
from exactstream.index.index_log import read_index_log
from exactstream.index.layout import Root
from exactstream.index.selection import IgnoredFile, SelectionRequest
from exactstream.index.shuffled.groups import divide_scan_by_groups, find_kept_files
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.validation import (
    check_integer,
    check_number,
    check_optional_count,
    check_rank,
    check_type,
)

logger = logging.getLogger(__name__)

_MAX_LOGGED_IGNORED_FILES = 5


@dataclass(frozen=True)
class IndexSummary:
    """What `build_index` published.

    Attributes:
        data_byte_count: The size of the data files.
        table_byte_count: The size of the block tables.
        sidecar_byte_count: The size of the shuffled or seekable copies and decompression windows.
        ignored_paths: The sorted paths under the data location that are not in the index.
        ignored_files: The same files with their sizes and the reasons, largest first.
        damaged_files: The files of which only the complete rows are in the index.
        unconfirmed_paths: The files of earlier builds that are gone, and whose rows may have moved.
        confirmation_key: The value of `confirm_deletions` for those files, or "".
        is_detached: Whether the data files may be deleted.
    """

    index_location: str
    data_location: str
    fingerprint: str
    row_count: int
    file_count: int
    block_count: int
    data_byte_count: int
    decoded_byte_count: int
    table_byte_count: int
    sidecar_byte_count: int
    ignored_paths: list[str]
    ignored_files: list[IgnoredFile]
    damaged_files: list[IndexedFile]
    unconfirmed_paths: list[str]
    confirmation_key: str
    is_detached: bool


def build_index(
    data_location: Location,
    index_location: Location,
    *,
    pattern: str | Sequence[str] | None = None,
    exclude: str | Sequence[str] | None = None,
    paths: Sequence[str] | None = None,
    columns: Sequence[str] | None = None,
    key_columns: Sequence[str] | None = None,
    token_files: TokenFileOptions | None = None,
    csv: CsvOptions | None = None,
    allow_damaged: bool = False,
    cleaned_paths: str | Sequence[str] | None = None,
    confirm_deletions: str | None = None,
    previous_index: Location | None = None,
    allow_damaged_index: bool = False,
    block_bytes: int | None = None,
    # Saves the storage of a copy. Off because files that are read in place cost 0.7% of validation
    # loss or more, and a resume needs up to 16 times the requests. Turn it on for an evaluation set
    # that is read in file order, or if a copy is unaffordable. See journal/shuffled-copy.md.
    prefer_in_place: bool = False,
    # Gives the better shuffle of a copy on a file system too. Off because reads are cheap there,
    # and the copy takes storage. Turn it on for a long run on a file system. See the same entry.
    always_copy: bool = False,
    detach: bool = False,
    # Lets a job start minutes into a first build. Off because its validation loss was 0.24% above
    # a full permutation's instead of 0.10%, and a large build reads its files twice. Turn it on if
    # training would wait long for the build. See journal/training-during-a-build.md.
    publish_early: bool = False,
    process_count: int | None = None,
    max_temporary_bytes: int | None = None,
    rank: int = 0,
    world_size: int = 1,
    timeout_seconds: float = 3600.0,
    storage_options: StorageOptions | None = None,
    report_progress: ReportProgress | None = None,
) -> IndexSummary:
    """Index a corpus, atomically replacing any index at `index_location`.

    The data location is only read. A call skips the files that an earlier one has finished.
    A job whose checkpoint names the replaced index continues on it; a new job gets the new index.
    A file that begins with all rows of a file of the previous build keeps that file's ID and subset
    values, under any path.

    Args:
        data_location: The directory or URL of the data files.
        index_location: The directory or URL that receives the index.
        pattern: One or more globs such as `**/*.jsonl.zst`. The default selects all files in a
            known format, and refuses a directory that also has test splits, annotations or copies.
        exclude: One or more globs of files or directories to leave out, such as `**/test*`.
        paths: The files' relative paths, instead of a listing. HTTP requires them.
        columns: The only columns that the shuffled copy holds and that jobs can read. It implies
            `always_copy`. A job reads the bytes of all copied columns, so omit large unused ones.
        key_columns: The columns whose values identify a row, in this and all later builds. Each row
            needs unique values there. Its subset value, exclusions and takedowns then follow them.
        token_files: How to read flat token arrays: `.npy` files, `.bin` files without `.idx`, and
            files with an unknown extension that `pattern` or `paths` selects.
        csv: The delimiter, encoding, header or quoting of CSV and TSV files, if they are ambiguous.
        allow_damaged: Whether to keep the complete rows of damaged files instead of raising.
        cleaned_paths: Relative paths or `fnmatch` patterns of files that were edited after a
            takedown. The caller confirms that they hold no rewritten version of an erased row. A
            row that matches an erased one is still refused.
        confirm_deletions: The `confirmation_key` that an earlier call returned or printed. The
            caller confirms that the rows of the files that are gone have not moved, except where a
            build found them. Until then, all files with new rows count as edited. A key has no
            effect on other or later deletions.
        previous_index: The location of the previous build, if that is not `index_location`.
        allow_damaged_index: Whether to build although the previous build's file identities are
            lost. Files that no intact object describes then count as edited.
        block_bytes: The target decoded size of a block. The default is 64 to 256 KiB, and less for
            a corpus of under 2,048 such blocks.
        prefer_in_place: Whether to read the files in place, in blocks of up to several megabytes.
            By default, the index holds a shuffled copy of the corpus if both locations are on
            object stores, or if most of the data has no small blocks.
        always_copy: Whether the index holds a shuffled copy in every case.
        detach: Whether to make a shuffled copy, read all of it back, and so allow the deletion of
            the data files. This and all later builds in `index_location` then keep deleted files.
        publish_early: Whether a first build publishes growing partitions of the files, on which a
            job can start. They have a shuffled copy. Every later call finishes such a build.
        process_count: The number of scanning processes. The default is one per available core.
        max_temporary_bytes: The space in `TMPDIR` for the rows that await their shuffle, by default
            half of the free space. Rows that do not fit pass through `index_location`.
        rank: This caller's number among the `world_size` callers that share the work. All of them
            return once the index is published. Those that remain finish the work of the others.
        world_size: The number of callers. It is never read from the environment.
        timeout_seconds: How long a rank waits while no task finishes, before it repeats the tasks
            of a rank that is alive. For one that is gone, it waits half as long, but at most 30 s,
            or 120 s on a network file system.
        storage_options: Retry and connection settings for both locations.
        report_progress: Called with this rank's finished and total byte counts in each phase.

    Raises:
        ConfigurationError: An argument is invalid, no file is selected, or the selection is
            ambiguous. The message then ends with a command that resolves it.
        DataError: A file is damaged or unsupported, a key is missing or repeated, an edited file
            may hold rows that a takedown erased, the previous build's file identities are lost, or
            the corpus has no rows.
        CoordinationError: A concurrent build published another index at `index_location`, or a
            concurrent command deleted this one's objects.

    Example:
        build_index("s3://corpus/web", "s3://corpus/web-index", pattern="**/*.jsonl.zst")
    """
    check_optional_count("process_count", process_count)
    if max_temporary_bytes is not None:
        check_integer("max_temporary_bytes", max_temporary_bytes, 0)
    check_rank(rank, check_integer("world_size", world_size, 1))
    check_number("timeout_seconds", timeout_seconds, 0)
    if token_files is not None:
        check_type("token_files", token_files, TokenFileOptions)
    if csv is not None:
        check_type("csv", csv, CsvOptions)
    cleaned_paths = _check_globs("cleaned_paths", cleaned_paths)
    if confirm_deletions is not None:
        check_type("confirm_deletions", confirm_deletions, str)
    with (
        closing(open_store(data_location, storage_options)) as data_store,
        closing(open_store(index_location, storage_options)) as index_store,
    ):
        data_location = data_store.unredacted_location  # It names the commit of an hf:// URL.
        inputs = TaskInputs(data_location, index_location, storage_options, {}, previous_index)
        request = SelectionRequest(
            _check_globs("pattern", pattern),
            _check_globs("exclude", exclude),
            index_store.location,
            storage_options,
            token_files,
            ReadOptions(columns).columns,
        )
        files, ignored_files = list_data_files(data_store, request, paths)
        if rank == 0:
            _log_ignored_files(ignored_files)
        options = choose_scan_options(
            files, block_bytes, always_copy, prefer_in_place, token_files, columns, key_columns, csv
        )
        files = add_content_versions(data_store, files)

        def run_build(files: list[DataFile], options: ScanOptions, detach: bool) -> None:
            """Publish `files`, or their next partition."""
            log_state = read_index_log(index_store).read_listed_state()
            if world_size == 1:  # Another rank would not notice that a result is gone.
                delete_incomplete_results(index_store)
            # Rank 0 deletes results after publishing, so a late rank lists them first.
            finished_names = distributed.list_finished_tasks(index_store)
            replaced_key = distributed.read_published_key(index_store)
            previous = find_previous_build(
                index_store, previous_index, storage_options, allow_damaged_index
            )
            own_build = previous if previous and previous.location == index_store.location else None
            options = adapt_scan_options(options, files, previous)
            local_build = previous and previous.find_build(index_store.location)
            detach = bool(detach or (local_build and local_build.root.is_detached))
            if detach and prefer_in_place:
                raise ConfigurationError("prefer_in_place=True is not possible in a detached index")
            files = add_deleted_files(local_build, files, [file.path for file in ignored_files])
            is_unfinished = bool(local_build and local_build.root.is_unfinished)
            if (publish_early or is_unfinished) and (previous_index is not None or prefer_in_place):
                raise ConfigurationError(
                    "a build with publish_early cannot have previous_index or prefer_in_place"
                )
            if local_build and (is_unfinished or any(file.is_deleted for file in files)):
                options = keep_scan_options(options, local_build, block_bytes)
            partitioning = None
            if previous_index is None:
                files, partitioning = select_partition(
                    files, previous, data_store.location, options, publish_early
                )
            # Only a scan with `key_columns` omits the columns that `columns` lacks.
            scan_options = (
                options if key_columns else msgspec.structs.replace(options, columns=None)
            )
            read_tombstones(index_store)  # Reports their damage before the scan stages erased rows.
            if rank == 0:
                restore_tables(index_store)
            if previous_index is not None and rank == 0:
                own_table = previous.find_table(index_store.location) if previous else None
                inherit_tombstones(
                    index_store,
                    own_table,
                    previous_index,
                    storage_options,
                    list_absent_ids(own_table),
                )
            # Unlike `previous`, this is the same before and after rank 0 publishes.
            imported_fingerprint = previous.imported_fingerprint if previous else ""
            optional_keys = [*cleaned_paths, confirm_deletions, "detached" * detach]
            optional_keys.append("unfinished" * bool(partitioning and not partitioning.is_last))
            if previous_index is not None:  # After a takedown there, this index is not up to date.
                with closing(open_store(previous_index, storage_options)) as previous_store:
                    optional_keys.append(read_index_log(previous_store).state.tombstone_checksum)
            key = compute_key(
                data_store.location,
                files,
                options,
                allow_damaged,
                imported_fingerprint,
                *filter(None, optional_keys),
            )
            digest_tasks = plan_digest_tasks(previous, data_store.location, files)
            kept_files = find_kept_files(
                own_build, data_store.location, files, options, finished_names
            )
            if local_build:
                check_deleted_files(local_build, data_store.location, files, kept_files)
            scanned_files = [file for file in files if file.path not in kept_files]
            previous_key = previous.compute_history_key() if previous else ""
            tasks = plan_scan_tasks(
                own_build, data_store.location, scanned_files, scan_options, previous_key
            )
            plan = BuildPlan(
                key,
                replaced_key,
                data_store.location,
                files,
                tasks,
                options,
                allow_damaged,
                previous,
                digest_tasks,
                kept_files,
                cleaned_paths,
                confirm_deletions or "",
                log_state,
                previous_index,
                bool(detach or partitioning)
                or is_copy_certain(files, options, bool(kept_files), data_store, index_store),
                detach,
                partitioning,
            )
            if plan.is_copy_certain:
                plan = divide_scan_by_groups(plan, scan_options, world_size)
            RankBuilder(
                plan,
                inputs,
                data_store,
                index_store,
                finished_names,
                rank,
                world_size,
                timeout_seconds,
                process_count,
                report_progress,
                max_temporary_bytes,
            ).run_build()

        while True:  # Once for each partition.
            generation = read_index_log(index_store).state.generation
            try:
                run_build(files, options, detach)
            except CoordinationError:
                if not _has_later_partition(index_store, generation):
                    raise
                continue  # The other ranks have overtaken this one.
            root, table = recover_build(index_store, allow_damaged_index=False)
            if not root.is_unfinished:
                break
            if rank == 0:
                counts = root.file_count, root.final_file_count
                logger.warning("published %d of %d files, on which jobs can train", *counts)
        if root.is_detached and rank == 0:
            warn_of_builds_in_place(index_store, storage_options)
    summary = _create_summary(index_store.location, root, table, ignored_files)
    if rank == 0:
        if remedy := describe_confirmation(table):
            logger.warning("%s", remedy)
        for file in summary.damaged_files:
            logger.warning("kept %d rows of damaged %r: %r", file.row_count, file.path, file.damage)
    return summary


def _has_later_partition(store: Store, generation: int) -> bool:
    if read_index_log(store).state.generation == generation:
        return False
    return bool(recover_build(store, allow_damaged_index=False)[0].partitions)


def _check_globs(name: str, value: str | Sequence[str] | None) -> Sequence[str]:
    globs = [] if value is None else [value] if isinstance(value, str) else value
    if not isinstance(globs, Sequence) or not all(isinstance(item, str) and item for item in globs):
        raise ConfigurationError(f"{name} must be a glob or a list of globs, got {value!r}")
    return globs


def _create_summary(
    location: str, root: Root, table: FileTable, ignored_files: list[IgnoredFile]
) -> IndexSummary:
    files = table.files
    return IndexSummary(
        index_location=location,
        data_location=root.data_location,
        fingerprint=root.fingerprint,
        row_count=root.row_count,
        file_count=root.file_count,
        block_count=root.block_count,
        data_byte_count=sum(file.size for file in files),
        decoded_byte_count=root.decoded_byte_count,
        table_byte_count=root.table_byte_count,
        sidecar_byte_count=root.sidecar_byte_count,
        ignored_paths=sorted(file.path for file in ignored_files),
        ignored_files=ignored_files,
        damaged_files=[file for file in files if file.damage],
        unconfirmed_paths=sorted(file.path for file in list_unconfirmed_files(table)),
        confirmation_key=compute_confirmation_key(table),
        is_detached=root.is_detached,
    )


def _log_ignored_files(files: Sequence[IgnoredFile]) -> None:
    """Warn before the scan, which can take hours."""
    if files:
        logger.warning(
            "%d files (%d bytes) are not indexed. The largest: %s",
            len(files),
            sum(file.size for file in files),
            ", ".join(
                f"{file.path!r} ({file.size} bytes, {file.reason})"
                for file in files[:_MAX_LOGGED_IGNORED_FILES]
            ),
        )
