"""Assumes that any new row comes from a lost file, until the operator confirms otherwise.

An absent file is *lost* unless its deletion was confirmed, or a file that is not lost has all its
rows. Without `key_columns`, no search can rule out that its rows were rewritten into other files.
See journal/bugs/lost-files.md.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from exactstream.index.building.scan import compute_key
from exactstream.index.file_table import FileTable, IndexedFile, RowMove
from exactstream.index.history.file_identity import PreviousFiles


def find_successor_ids(
    previous: PreviousFiles, files: Sequence[IndexedFile], prefix_digests: Sequence[Sequence[int]]
) -> dict[int, int]:
    """Return `FileTable.successor_ids`. `prefix_digests` has an entry for each of `files`."""
    ids_by_digest: dict[int, int] = {}
    for file, digests in zip(files, prefix_digests, strict=True):
        ids_by_digest |= dict.fromkeys(digests, file.file_id)
        if origin := previous.find_conversion_origin(file):
            ids_by_digest[origin.digest] = file.file_id
    return {
        file.file_id: file_id
        for file in previous.list_absent_files(files)
        if (file_id := ids_by_digest.get(file.digest) or previous.successor_ids.get(file.file_id))
    }


def _find_lost_ids(table: FileTable) -> set[int]:
    absent_ids = [file.file_id for file in table.absent_files]
    lost_ids = set(table.unkeyed_ids if table.options.key_columns else absent_ids)
    lost_ids.difference_update(table.deleted_ids)
    while kept_ids := {i for i in lost_ids if table.successor_ids.get(i, i) not in lost_ids}:
        lost_ids -= kept_ids
    return lost_ids


def list_assumed_moves(
    previous: PreviousFiles, table: FileTable, found_moves: Sequence[RowMove]
) -> list[RowMove]:
    """Return the move from all lost files to all files with new rows, less `found_moves`."""
    lost_ids = _find_lost_ids(table)
    found_moves = [move for move in found_moves if not move.is_tracked]  # Others may be rewritten.
    found_ids = {i for m in found_moves if lost_ids.issubset(m.origin_ids) for i in m.target_ids}
    files = [f for f in table.files if previous.count_new_rows(f) and f.file_id not in found_ids]
    # A file that returns keeps its subset values, but a lost file may have had some of its rows.
    target_ids = tuple(file.file_id for file in files)
    move = RowMove(tuple(sorted(lost_ids)), target_ids, has_evidence=False, is_assumed=True)
    return [move] if lost_ids and target_ids else []


def list_unconfirmed_files(table: FileTable) -> list[IndexedFile]:
    """Return the files that are lost, or were when a move was assumed."""
    file_ids = _find_lost_ids(table)
    file_ids.update(*(move.origin_ids for move in table.moves if move.is_assumed))
    return [file for file in table.absent_files + table.files if file.file_id in file_ids]


def compute_confirmation_key(table: FileTable) -> str:
    """Return the value for `confirm_deletions`, or "". It fits no other files and no later loss."""
    files = sorted((file.file_id, file.digest) for file in list_unconfirmed_files(table))
    return compute_key(files, table.confirmation_count)[:16] if files else ""


def apply_confirmation(table: FileTable, key: str) -> FileTable:
    """Return `table` without its lost files and assumed moves if `key` fits them."""
    if not key or key != compute_confirmation_key(table):
        return table
    return replace(
        table,
        files=[replace(file, may_be_edited=False) for file in table.files],
        absent_files=[replace(file, may_be_edited=False) for file in table.absent_files],
        moves=[move for move in table.moves if not move.is_assumed],
        deleted_ids=sorted(_find_lost_ids(table).union(table.deleted_ids)),
        confirmation_count=table.confirmation_count + 1,
    )


def describe_confirmation(table: FileTable) -> str:
    """Return the remedy for the unconfirmed files of `table`, or "" if it has none."""
    if not (files := list_unconfirmed_files(table)):
        return ""
    # An earlier release has indexed these, so they may have no row keys.
    lacks_keys = table.unkeyed_ids or any(file.sample_key or not file.digest for file in files)
    change = "moved or rewritten" if lacks_keys else "rewritten"
    paths = [file.path for file in files]
    return (
        f"{len(paths)} file(s) of earlier builds are gone, such as {paths[:5]}, so all files with "
        f"new rows count as edited. If none is a {change} row of those, build with "
        f"confirm_deletions (--confirm-deletions={compute_confirmation_key(table)})"
    )
