"""The work of one build, and the list of its files that the scan results give."""

from __future__ import annotations

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.formats.registry import JSON_FORMATS, TOKEN_FORMATS
from exactstream.index.building.early_publication import Partitioning
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import ScannedFile, ScanTask
from exactstream.index.building.tasks import iterate_task_results
from exactstream.index.file_table import IndexedFile, ScanOptions
from exactstream.index.history.file_identity import PreviousFiles, identify_files
from exactstream.index.history.previous_build import DigestTask, PreviousBuild
from exactstream.index.index_log import IndexState
from exactstream.storage import Location, Store

_MAX_LISTED_DAMAGED_FILES = 20


class BuildPlan(NamedTuple):
    """The work of one build.

    Attributes:
        key: The same on all ranks that see the same files and options.
        replaced_key: The `key` of the index that the location held before this build, or "".
        digest_tasks: They finish before any of `tasks` starts.
        kept_files: By path, the summaries of the files whose copy is kept, and which have no task.
        log_state: That of the index location before anything else was read from it.
        is_copy_certain: Whether the build makes a shuffled copy, whatever its scan finds.
        group_lengths: If each rank builds whole groups of that copy, their numbers of `tasks`.
    """

    key: str
    replaced_key: str
    data_location: str
    files: Sequence[DataFile]
    tasks: Sequence[ScanTask]
    options: ScanOptions
    allow_damaged: bool
    previous_build: PreviousBuild | None
    digest_tasks: Sequence[DigestTask]
    kept_files: Mapping[str, ScannedFile]
    cleaned_paths: Sequence[str] = ()
    confirmation_key: str = ""
    log_state: IndexState = IndexState()
    previous_index: Location | None = None
    is_copy_certain: bool = False
    is_detached: bool = False
    partitioning: Partitioning | None = None
    group_lengths: Sequence[int] = ()


def iterate_scanned_files(plan: BuildPlan, store: Store) -> Iterator[tuple[DataFile, ScannedFile]]:
    """Yield each file with its scan result. Only a few results are in memory at once.

    `plan` must have no `group_lengths`.
    """
    linked_paths = {file.source_path for file in plan.files if file.source_path != file.path}
    linked_results: dict[str, ScannedFile] = {}
    results = iterate_task_results(plan.tasks, store, list[ScannedFile])
    for file in plan.files:
        if (scanned := plan.kept_files.get(file.path)) is None:
            scanned = linked_results.get(file.source_path) or next(results)
            if file.source_path in linked_paths:
                linked_results[file.source_path] = scanned
        yield file, scanned


def describe_files(
    plan: BuildPlan, files: Sequence[DataFile], summaries: Sequence[ScannedFile]
) -> list[IndexedFile]:
    """Return the files' entries, without what `identify_files` adds."""
    return [
        IndexedFile(
            file.path,
            file.size,
            scanned.row_count,
            scanned.checksum,
            scanned.damage,
            digest=scanned.digest,
            head_digests=scanned.head_digests,
            version_key=file.compute_version_key(plan.data_location),
            sample_digest=scanned.sample_digest,
            sample_key=scanned.sample_key,
            content_digest=scanned.content_digest,
        )
        for file, scanned in zip(files, summaries, strict=True)
    ]


def set_copy_checksums(
    plan: BuildPlan, files: Sequence[IndexedFile], summaries: Sequence[ScannedFile]
) -> list[IndexedFile]:
    """Give JSON Lines in a shuffled copy a checksum that is the same with and without a sidecar.

    An unchanged file keeps that of the previous copy, so its group can be repaired under its key.
    """
    build, checksums = plan.previous_build, {}
    if build and build.root.copy and build.table.options == plan.options:
        checksums = {
            (f.path, f.size, f.get_content_digest()): f.checksum for f in build.table.files
        }

    def set_checksum(file: IndexedFile, scanned: ScannedFile) -> IndexedFile:
        if scanned.format_name not in JSON_FORMATS:
            return file
        digest = file.get_content_digest()
        checksum = xxh3_64_intdigest(b"%d" % scanned.decoded_byte_count, digest)
        return replace(file, checksum=checksums.get((file.path, file.size, digest), checksum))

    return list(map(set_checksum, files, summaries))


def collect_files(
    plan: BuildPlan, previous_files: PreviousFiles, store: Store
) -> tuple[list[IndexedFile], list[ScannedFile]]:
    """Return the entries of the file table, and the summary of each file's scan result.

    Raises:
        DataError: A file is damaged, no file has rows, or only some files are token files.
    """
    results = iterate_task_results(plan.tasks, store, list[ScannedFile])
    paths = (file.source_path for task in plan.tasks for file in task.files)
    scanned = {path: result.get_summary() for path, result in zip(paths, results, strict=True)}
    summaries = [plan.kept_files.get(f.path) or scanned[f.source_path] for f in plan.files]
    files = describe_files(plan, plan.files, summaries)
    _check_damage(files, plan, store)
    if not any(file.row_count for file in files):
        raise DataError(f"the data files under {plan.data_location} have no rows")
    if len({s.format_name in TOKEN_FORMATS for s in summaries if s.row_count}) > 1:
        raise DataError(
            f"the files under {plan.data_location} mix token files with other formats. Index each "
            "kind separately with pattern (--pattern), and mix the indexes as sources"
        )
    prefix_digests = [summary.prefix_digests for summary in summaries]
    return identify_files(files, prefix_digests, plan.data_location, previous_files), summaries


def find_withheld_files(plan: BuildPlan, summaries: Sequence[ScannedFile]) -> dict[str, DataFile]:
    """Map the name of each withheld sidecar to the file whose scan gives it."""
    scanned_files = {file.source_path: file for task in plan.tasks for file in task.files}
    return {
        summary.sidecar_name: scanned_files[file.source_path]
        for file, summary in zip(plan.files, summaries, strict=True)
        if summary.is_sidecar_withheld
    }


def _check_damage(files: Sequence[IndexedFile], plan: BuildPlan, store: Store) -> None:
    reasons = {file.path: file.damage for file in files if file.damage}
    if reasons and not plan.allow_damaged:
        store.delete_objects(  # A repaired file may have the same size.
            task.name for task in plan.tasks if any(file.path in reasons for file in task.files)
        )
        lines = [f"  {path}: {reason}" for path, reason in reasons.items()]
        if (omitted_count := len(lines) - _MAX_LISTED_DAMAGED_FILES) > 0:
            lines[_MAX_LISTED_DAMAGED_FILES:] = [f"  and {omitted_count} more"]
        raise DataError(
            f"{len(reasons)} of {len(files)} files under {plan.data_location} are damaged. Repair "
            "them, leave them out with exclude (--exclude), or keep their complete rows with "
            "allow_damaged (--allow-damaged):\n" + "\n".join(lines)
        )
