"""Erases files and rows from an index and from checkpoints. See journal/complete-takedown.md."""

import logging
import os
import shlex
from collections.abc import Collection, Iterable
from contextlib import ExitStack, closing
from dataclasses import dataclass
from fnmatch import fnmatchcase

from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.redaction import redact_location
from exactstream.checkpoint.takedowns import get_takedown_name
from exactstream.errors import ConfigurationError, StorageError
from exactstream.index.deletion.exclusions import sort_row_ids
from exactstream.index.deletion.takedown import erase_content
from exactstream.index.deletion.takedown_record import compute_record_key, encode_record
from exactstream.index.deletion.takedown_scope import OriginalFile, TakedownScope, select_scope
from exactstream.index.deletion.takedown_tasks import TakedownTasks
from exactstream.index.deletion.tombstone_list import add_tombstones, read_tombstones, write_mirrors
from exactstream.index.history.recovery import open_builds
from exactstream.index.index_log import add_takedown, end_takedown_on_exit, read_index_log
from exactstream.order.state import BadRow
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.storage.unlisted_objects import clean_unlisted_objects

logger = logging.getLogger(__name__)

_MAX_LISTED_FILE_COUNT = 20


@dataclass(frozen=True)
class TakedownReport:
    """What `remove_copies` erased and verified, and what remains.

    Attributes:
        removed_objects: The names of the index's objects that held the rows.
        redacted_objects: The paths or URLs of the checkpoint objects that this call changed.
        excluded_paths: What each job needs in that argument of `Source`.
        excluded_row_ids: The same for single rows, by the fingerprint of the job's build.
        original_files: The data files that still exist with their indexed sizes.
        remaining_versions: The URLs of earlier versions that a bucket keeps of those objects.
        warnings: What could not be checked, and why.
    """

    removed_objects: list[str]
    redacted_objects: list[str]
    excluded_paths: list[str]
    excluded_row_ids: dict[str, list[int]]
    original_files: list[OriginalFile]
    remaining_versions: list[str]
    warnings: list[str]


class IncompleteTakedownError(StorageError):
    """The named rows are erased, but other files or object versions may keep them. See `report`."""

    report: TakedownReport


def remove_copies(
    index_location: Location,
    *,
    paths: Collection[Location] = (),
    row_ids: Iterable[int] = (),
    checkpoint_locations: Collection[Location] = (),
    fingerprint: str | None = None,
    checked_paths: Collection[str] = (),
    allow_unchecked_versions: bool = False,
    supersede: bool = False,
    storage_options: StorageOptions | None = None,
) -> TakedownReport:
    """Erase files and rows from all builds of an index and from checkpoints, and verify the result.

    The data files are not touched, and all row IDs and checkpoints stay valid. Every job on this
    index must then exclude those rows; one that does can keep running. Later shuffled copies omit
    them too. If the call is interrupted, repeat it. Calls with the same rows share the work, on any
    machines, and each finishes what a killed one has left.

    Args:
        index_location: The index that holds the copies.
        paths: Whole files, as in `excluded_paths`.
        row_ids: Single rows, as in `excluded_row_ids`.
        checkpoint_locations: These lose the rows' bad-row messages, all saved rows and
            tokens, and the error messages in the status of failed runs. Their jobs then also
            refuse the rows in any other index.
        fingerprint: The build to which `row_ids` refer, and to which `paths` are limited. By
            default, `paths` cover the latest build, all that it replaced, and those that failed.
            If several files have had a path, this build's file is erased from every build.
        checked_paths: Relative paths or `fnmatch` patterns of files that may have other versions of
            the rows. The caller confirms that they need no further takedown.
        allow_unchecked_versions: Whether to only warn if earlier versions or incomplete uploads
            cannot be listed, as on GCS and Azure. The caller has then checked them by other means.
        supersede: Whether to proceed although another takedown has no end record. Its process must
            have ended. This call then erases its rows from the index too, but not from checkpoints.
        storage_options: Retry and connection settings for all locations.

    Raises:
        ConfigurationError: A path, a row ID or a checkpoint location is unknown or ambiguous, or
            other rows need the same copy. Nothing is erased then.
        CoordinationError: Another takedown is running or was interrupted.
        DataError: An object that the takedown needs is damaged, and has no backup.
        IncompleteTakedownError: A file outside `checked_paths` may keep a version of a row, or a
            bucket keeps earlier versions of the erased objects, or they cannot be listed.
        StorageError: An object still holds a row when it is read back.

    Example:
        remove_copies("s3://data/index", row_ids=[17], checkpoint_locations=["s3://runs/base"])
    """
    for name, value in (
        ("paths", paths),
        ("checkpoint_locations", checkpoint_locations),
        ("checked_paths", checked_paths),
    ):
        if isinstance(value, str | os.PathLike):
            raise ConfigurationError(f"{name} must be a list of paths, got {value!r}")
    with ExitStack() as resources:
        store, *checkpoint_stores = (
            resources.enter_context(closing(open_store(location, storage_options)))
            for location in (index_location, *checkpoint_locations)
        )
        for checkpoint_store in checkpoint_stores:
            if read_last_record(checkpoint_store) is None:
                raise ConfigurationError(
                    f"checkpoint_locations has {checkpoint_store.location}, which no job has used"
                )
        log, sorted_ids = read_index_log(store), sort_row_ids(row_ids)
        log.read_listed_state()
        while True:  # A build that is published before the start record changes the scope.
            builds = resources.enter_context(open_builds(store, storage_options))
            scope = select_scope(store, storage_options, builds, paths, sorted_ids, fingerprint)
            state = add_takedown(log, scope.takedown, supersede)
            state = add_tombstones(store, state, scope.tombstones, scope.unidentified_paths)
            if log.append_state(state):
                break
        tasks = resources.enter_context(closing(TakedownTasks(store, scope.takedown)))
        with end_takedown_on_exit(log, scope.takedown):
            write_mirrors(store, state)
            names, prefixes = erase_content(
                store, storage_options, scope.tombstones, scope.manifests, tasks
            )
            if builds and checkpoint_stores and (tombstones := read_tombstones(store, state)):
                record = encode_record(builds[0], tombstones)
                for checkpoint_store in checkpoint_stores:
                    name = get_takedown_name(compute_record_key(tombstones))
                    checkpoint_store.write_object(name, record)
            store_prefixes, redacted_urls = {store: sorted(prefixes)}, []
            for checkpoint_store in checkpoint_stores:
                urls, store_prefixes[checkpoint_store] = _redact_store(
                    checkpoint_store, scope, supersede
                )
                redacted_urls += urls
        tasks.end_abandoned_calls([store, *checkpoint_stores])
        original_files, warnings = scope.find_original_files()
        unresolved_files = [
            (path, description)
            for path, description in scope.unresolved_files
            if not any(path == glob or fnmatchcase(path, glob) for glob in checked_paths)
        ]
        warnings += (description for _, description in unresolved_files)
        report = TakedownReport(
            sorted(names.union(scope.sidecars)),
            redacted_urls,
            sorted(scope.paths),
            scope.list_row_ids(),
            original_files,
            [],
            warnings,
        )
        _check_versions(store_prefixes, report, allow_unchecked_versions)
        if unresolved_files:
            raise _create_unresolved_error(unresolved_files, report)
        return report


def remove_file_copies(
    index_location: Location,
    paths: Collection[Location],
    *,
    fingerprint: str | None = None,
    storage_options: StorageOptions | None = None,
) -> list[str]:
    """Call `remove_copies` for whole files, and return `TakedownReport.removed_objects`."""
    return remove_copies(
        index_location, paths=paths, fingerprint=fingerprint, storage_options=storage_options
    ).removed_objects


def _redact_store(
    store: Store, scope: TakedownScope, supersede: bool
) -> tuple[list[str], list[str]]:
    """Return the URLs of the changed objects, and `Redaction.prefixes`."""

    def is_erased(row: BadRow) -> bool:
        return scope.contains_row(row.path, row.row_index)

    log = read_index_log(store)  # The takedowns of a mixture's indexes share this location.
    log.update_state(lambda _: add_takedown(log, scope.takedown, supersede))
    with end_takedown_on_exit(log, scope.takedown):
        changed_names, prefixes = redact_location(store, is_erased)
        if remaining_names := redact_location(store, is_erased).changed_names:
            raise StorageError(
                f"{store.location}/{remaining_names[0]} still held text when it was read back; "
                "exclude the rows in every live job, and repeat the takedown"
            )
    return [f"{store.location}/{name}" for name in changed_names], prefixes


def _create_unresolved_error(
    files: list[tuple[str, str]], report: TakedownReport
) -> IncompleteTakedownError:
    paths, descriptions = zip(*files[:_MAX_LISTED_FILE_COUNT], strict=True)
    options = shlex.join(f"--checked-path={path}" for path in dict.fromkeys(paths))
    error = IncompleteTakedownError(
        f"the takedown is incomplete: the named rows are erased, but {len(dict(files))} file(s) "
        "may keep other versions of them. Take those rows or files down too. If a file has none, "
        f"repeat the takedown with checked_paths ({options}):\n  " + "\n  ".join(descriptions)
    )
    error.report = report
    return error


def _check_versions(
    store_prefixes: dict[Store, list[str]], report: TakedownReport, allow_unchecked: bool
) -> None:
    failures: list[str] = []
    for store, prefixes in store_prefixes.items():
        unlisted = clean_unlisted_objects(store, prefixes)
        report.remaining_versions.extend(sorted(unlisted.version_urls))
        failures.extend(
            f"{store.location} may have earlier versions or incomplete uploads: {reason}"
            for reason in sorted(unlisted.failures)
        )
    report.warnings.extend(failures)
    for warning in report.warnings:
        logger.warning("%s", warning)
    if urls := report.remaining_versions:
        error = IncompleteTakedownError(
            f"the takedown is incomplete: {len(urls)} earlier object version(s) can hold the rows, "
            f"such as {urls[0]}. Delete them, and repeat the takedown"
        )
    elif failures and not allow_unchecked:
        error = IncompleteTakedownError(
            f"the takedown is unverified: {failures[0]}. Repeat it once they can be listed, or "
            "check them with the store's own tools and pass allow_unchecked_versions "
            "(--allow-unchecked-versions)"
        )
    else:
        return
    error.report = report
    raise error
