"""Refuses a build that may restore erased rows under another file ID."""

import shlex
from collections.abc import Sequence
from fnmatch import fnmatchcase

from exactstream.errors import DataError
from exactstream.formats.registry import remove_extension
from exactstream.index.build_plan import BuildPlan
from exactstream.index.file_identity import PreviousFiles
from exactstream.index.file_table import FileTable, IndexedFile
from exactstream.index.scan import ScannedFile, TaskInputs
from exactstream.index.shuffled.objects import read_group_manifests
from exactstream.index.shuffled.tombstones import Tombstones, read_tombstones
from exactstream.index.sidecars import delete_sidecars, find_sidecar_names
from exactstream.index.takedown_scope import open_builds
from exactstream.storage import Store

_MAX_LISTED_FILES = 20


def check_edited_files(
    plan: BuildPlan,
    previous: PreviousFiles,
    table: FileTable,
    summaries: Sequence[ScannedFile],
    store: Store,
    inputs: TaskInputs,
) -> None:
    """Raise `DataError` for a file outside `plan.cleaned_paths` that may hold erased rows.

    The sidecars in which the scan stored such rows are deleted first.
    """
    if not (tombstones := read_tombstones(store)):
        return
    old_files = list(previous.files)
    if tombstones.keys() - {file.file_id for file in old_files}:  # Those of failed builds.
        old_files += [file for manifest in read_group_manifests(store) for file in manifest.files]
    origins = _find_erased_origins(plan, old_files, table, summaries, tombstones)
    origins = {
        path: origin
        for path, origin in origins.items()
        if not any(path == glob or fnmatchcase(path, glob) for glob in plan.cleaned_paths)
    }
    if not origins:
        return
    names = {
        summary.sidecar_name
        for file, summary in zip(table.files, summaries, strict=True)
        if summary.sidecar_name and (file.path in origins or file.file_id in tombstones)
    }
    with open_builds(store, inputs.index_location, inputs.storage_options) as builds:
        for build in builds:
            names.difference_update(find_sidecar_names(build).values())
    delete_sidecars(store, names)
    paths = list(origins)[:_MAX_LISTED_FILES]
    raise DataError(
        f"{len(origins)} edited or new file(s) under {plan.data_location} may hold rows that a "
        "takedown erased. Delete them, omit them with exclude (--exclude), or remove those rows "
        "from them and confirm that with cleaned_paths "
        f"({shlex.join(f'--cleaned-path={path}' for path in paths)}):\n"
        + "\n".join(f"  {path}: rows of the earlier {origins[path]} were erased" for path in paths)
    )


def _list_match_keys(file: IndexedFile) -> list[str | int]:
    """These find a file's versions where no search ran: beside it, or after a failed build."""
    return [remove_extension(file.path), file.digest, file.sample_digest, *file.head_digests[1:2]]


def _find_erased_origins(
    plan: BuildPlan,
    old_files: Sequence[IndexedFile],
    table: FileTable,
    summaries: Sequence[ScannedFile],
    tombstones: Tombstones,
) -> dict[str, str]:
    """Map the path of each file that may derive from one with tombstones to that file's path."""
    latest_files = plan.previous_build.table.files if plan.previous_build else []
    latest_ids = {file.file_id for file in latest_files}
    new_files = []
    files_by_key: dict[str | int, list[IndexedFile]] = {}
    for file, summary in zip(table.files, summaries, strict=True):
        if file.row_count and file.file_id not in latest_ids:
            new_files.append(file)
            for key in {*_list_match_keys(file), *summary.prefix_digests}:
                files_by_key.setdefault(key, []).append(file)
    files_by_id = {file.file_id: file for file in table.files}
    for move in table.moves[len(plan.previous_build.table.moves) :] if plan.previous_build else ():
        for origin_id in tombstones.keys() & move.origin_ids:
            files_by_key.setdefault(origin_id, []).extend(files_by_id[i] for i in move.target_ids)
    removed_ids = latest_ids - files_by_id.keys()
    origins: dict[str, str] = {}
    for old in (file for file in old_files if file.file_id in tombstones):
        keys = [*_list_match_keys(old), old.file_id]
        matches = [file for key in keys for file in files_by_key.get(key, ())]
        # Deleting a wholly erased file is routine. Any other file may have been resharded.
        has_other_rows = tombstones[old.file_id].row_count < old.row_count
        if not matches and old.file_id in removed_ids and has_other_rows:
            matches = new_files
        origins.update((file.path, old.path) for file in matches if file.file_id != old.file_id)
    return origins
