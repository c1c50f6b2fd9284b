"""Refuses a build that may restore erased rows under another file ID."""

import shlex
from collections.abc import Sequence
from fnmatch import fnmatchcase
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.errors import DataError
from exactstream.formats.registry import remove_extension
from exactstream.index.building.build_plan import BuildPlan
from exactstream.index.building.scan import ScannedFile
from exactstream.index.deletion.restored_rows import find_restored_rows
from exactstream.index.deletion.tombstone_list import Tombstones, read_tombstones
from exactstream.index.file_table import (
    FileTable,
    IndexedFile,
    RowMove,
    follow_moves,
    subtract_moves,
)
from exactstream.index.history.file_identity import PreviousFiles
from exactstream.index.history.lost_files import describe_confirmation
from exactstream.index.history.recovery import iterate_intact_files
from exactstream.index.index_log import read_index_log
from exactstream.index.keys.row_keys import SCHEMA_KEY, list_keyed_digests
from exactstream.index.keys.row_search import iterate_keys, select_file_rows
from exactstream.index.shuffled.repair import delete_unpublished_groups
from exactstream.storage import StorageOptions, Store

_MAX_LISTED_FILES = 20


class UncheckedTombstones(NamedTuple):
    """Erased rows, with the files and moves that a takedown or a build has accounted for."""

    tombstones: Tombstones
    checked_files: Sequence[IndexedFile]
    checked_moves: Sequence[RowMove]


def check_edited_files(
    plan: BuildPlan,
    previous: PreviousFiles,
    table: FileTable,
    summaries: Sequence[ScannedFile],
    store: Store,
    options: StorageOptions | None,
    unshared_tombstones: Sequence[UncheckedTombstones],
) -> None:
    """Raise `DataError` for a file that has erased rows, or may and is not in `cleaned_paths`.

    Unpublished copies of such files are deleted first. `unshared_tombstones` are those that only
    one of `store` and `plan.previous_index` has.
    """
    state = read_index_log(store).state
    latest_files = [
        replace(previous.files_by_id[file_id], row_count=row_count)
        for file_id, row_count in previous.latest_row_counts.items()
    ]
    own = UncheckedTombstones(read_tombstones(store, state), latest_files, previous.moves)
    entries = [own, *unshared_tombstones]
    erased_ids = {file_id for entry in entries for file_id in entry.tombstones}
    if not (erased_ids or state.erased_paths):
        return
    old_files = list(previous.files)
    if erased_ids - previous.files_by_id.keys():
        # Those of failed builds, and of builds from before a file table kept absent files.
        old_files += iterate_intact_files(store)
    all_origins: dict[str, str] = {}
    for entry in entries:
        guessed_files = old_files
        if plan.options.key_columns:
            guessed_files = _list_files_without_keys(old_files, entry.tombstones, store)
        all_origins |= _find_erased_origins(entry, guessed_files, table, summaries)
    erased_paths = {remove_extension(path): path for path in state.erased_paths}
    for file in filter(previous.count_new_rows, table.files):
        if erased_path := erased_paths.get(remove_extension(file.path)):
            all_origins[file.path] = erased_path
    cleaned_paths = {
        file.path
        for file in table.files
        if any(file.path == glob or fnmatchcase(file.path, glob) for glob in plan.cleaned_paths)
    }
    origins = {path: origin for path, origin in all_origins.items() if path not in cleaned_paths}
    # No takedown has searched the builds of another location.
    covered_files = () if table.imported_fingerprint else previous.files
    restored: dict[str, list[int]] = {}
    for tombstones, checked_files, _ in entries:
        found = find_restored_rows(
            store, table.files, old_files, checked_files, tombstones, all_origins, covered_files
        )
        restored |= {path: sorted({*rows, *restored.get(path, ())}) for path, rows in found.items()}
    reasons = {
        path: f"rows of the earlier {origin} were erased" for path, origin in origins.items()
    }
    for path, indices in restored.items():
        reasons[path] = f"the rows at the zero-based indices {indices} match erased rows"
    if not reasons:
        return
    delete_unpublished_groups(store, options, {f.file_id for f in table.files if f.path in reasons})
    paths = sorted(reasons)[:_MAX_LISTED_FILES]
    raise DataError(
        f"{len(reasons)} edited or new file(s) under {plan.data_location} may hold rows that a "
        "takedown erased. Delete them, omit them with exclude (--exclude), or remove those rows "
        "from them and confirm that with cleaned_paths "
        f"({shlex.join(f'--cleaned-path={path}' for path in paths)}):\n"
        + "\n".join(f"  {path}: {reasons[path]}" for path in paths)
        + f"\n{describe_confirmation(table)}".rstrip()
    )


def check_sidecars(
    files: Sequence[IndexedFile], summaries: Sequence[ScannedFile], tombstones: Tombstones
) -> None:
    """Raise `DataError` if a build without a copy needs a sidecar that holds an erased row."""
    paths = [
        file.path
        for file, summary in zip(files, summaries, strict=True)
        if summary.sidecar_name
        and file.file_id in tombstones
        and 0 < tombstones[file.file_id].slice_rows(0, file.row_count).row_count < file.row_count
    ]
    if paths:
        raise DataError(
            f"a takedown erased rows of {paths[:_MAX_LISTED_FILES]}, which their sidecars would "
            "hold. Build with always_copy (--always-copy), or omit them with exclude (--exclude)"
        )


def _list_files_without_keys(
    files: Sequence[IndexedFile], tombstones: Tombstones, store: Store
) -> list[IndexedFile]:
    """Return the files with an erased row whose versions `key_columns` cannot find.

    A single undecodable row can be repaired. A whole file is recognized by its other rows.
    """
    digests, results = list_keyed_digests(store), []
    for part in select_file_rows(files, tombstones):
        chunks = iterate_keys(store, [part] * (part.rows.row_count < part.file.row_count))
        has_keys = part.file.content_digest and part.file.digest in digests
        if not (has_keys and all(chunk.keys[:, SCHEMA_KEY].all() for chunk in chunks)):
            results.append(part.file)
    return results


def _list_match_keys(file: IndexedFile) -> list[str | int]:
    """These find a file's versions where no search ran: beside it, or after a failed build."""
    return [remove_extension(file.path), file.digest, file.sample_digest, *file.head_digests[1:2]]


def _find_erased_origins(
    unchecked: UncheckedTombstones,
    old_files: Sequence[IndexedFile],
    table: FileTable,
    summaries: Sequence[ScannedFile],
) -> dict[str, str]:
    """Map the path of each file that may derive from one with tombstones to that file's path."""
    checked_ids = {file.file_id for file in unchecked.checked_files}
    files_by_key: dict[str | int, list[IndexedFile]] = {}
    for file, summary in zip(table.files, summaries, strict=True):
        if file.row_count and file.file_id not in checked_ids:
            for key in {*_list_match_keys(file), *summary.prefix_digests}:
                files_by_key.setdefault(key, []).append(file)
    origins: dict[str, str] = {}
    erased_paths: dict[int, str] = {}
    for old in (file for file in old_files if file.file_id in unchecked.tombstones):
        matches = [file for key in _list_match_keys(old) for file in files_by_key.get(key, ())]
        origins.update((file.path, old.path) for file in matches if file.file_id != old.file_id)
        erased_paths[old.file_id] = old.path
    moves = subtract_moves(table.moves, unchecked.checked_moves)
    is_keyed = bool(table.options.key_columns)
    target_ids = follow_moves(erased_paths, moves, lambda move: is_keyed or not move.is_tracked)
    paths = {file.file_id: file.path for file in table.files if file.file_id in target_ids}
    for move in moves:
        if origin := next((erased_paths[i] for i in move.origin_ids if i in erased_paths), None):
            erased_paths.update(dict.fromkeys(move.target_ids, origin))
            origins.update((paths[i], origin) for i in move.target_ids if i in paths)
    return origins
