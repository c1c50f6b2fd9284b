"""Assumes that any new row comes from a lost file, until the operator confirms otherwise.

An absent file is *lost* unless a present file has all its rows, or its deletion was confirmed. No
search can rule out that its rows were rewritten into other files. See journal/lost-files.md.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from exactstream.index.file_identity import PreviousFiles
from exactstream.index.file_table import FileTable, IndexedFile, RowMove
from exactstream.index.scan import compute_key


def list_deleted_ids(
    previous: PreviousFiles, files: Sequence[IndexedFile], prefix_digests: Collection[int]
) -> list[int]:
    """Return `FileTable.deleted_ids`. `prefix_digests` are those of all `files`."""
    origins = filter(None, map(previous.find_conversion_origin, files))
    digests = {*prefix_digests, *(origin.digest for origin in origins)}
    return [
        file.file_id
        for file in previous.list_absent_files(files)
        if file.file_id in previous.deleted_ids or file.digest in digests
    ]


def list_assumed_moves(
    previous: PreviousFiles, table: FileTable, found_moves: Sequence[RowMove]
) -> list[RowMove]:
    """Return the move from all lost files to all files with new rows, less `found_moves`."""
    lost_ids = {file.file_id for file in table.absent_files}.difference(table.deleted_ids)
    found_ids = {i for m in found_moves if lost_ids.issubset(m.origin_ids) for i in m.target_ids}
    files = [f for f in table.files if previous.count_new_rows(f) and f.file_id not in found_ids]
    # A file that returns keeps its subset values, but a lost file may have had some of its rows.
    target_ids = tuple(file.file_id for file in files)
    move = RowMove(tuple(sorted(lost_ids)), target_ids, has_evidence=False, is_assumed=True)
    return [move] if lost_ids and target_ids else []


def list_unconfirmed_files(table: FileTable) -> list[IndexedFile]:
    """Return the files that are lost, or were when a move was assumed."""
    file_ids = {file.file_id for file in table.absent_files}.difference(table.deleted_ids)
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
        deleted_ids=[file.file_id for file in table.absent_files],
        confirmation_count=table.confirmation_count + 1,
    )


def describe_confirmation(table: FileTable) -> str:
    """Return the remedy for the unconfirmed files of `table`, or "" if it has none."""
    if not (paths := [file.path for file in list_unconfirmed_files(table)]):
        return ""
    return (
        f"{len(paths)} file(s) of earlier builds are gone, such as {paths[:5]}, so all files with "
        "new rows count as edited. If those rows come from elsewhere, build with confirm_deletions "
        f"(--confirm-deletions={compute_confirmation_key(table)})"
    )
