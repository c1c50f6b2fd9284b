"""Finds the rows of a new build that match erased rows."""

from collections.abc import Collection, Sequence

from exactstream.index.deletion.tombstone_list import Tombstones
from exactstream.index.file_table import IndexedFile
from exactstream.index.keys.row_keys import (
    CONTENT_KEY,
    EMPTY_CONTENT_KEY,
    FIRST_VALUE_KEY,
    list_keyed_digests,
)
from exactstream.index.keys.row_search import (
    EQUAL_STRENGTH,
    compare_rows,
    find_rows,
    select_file_rows,
    select_longest_versions,
    select_rows_after,
    subtract_file_rows,
)
from exactstream.storage import Store

_MAX_LISTED_ROW_COUNT = 100


def find_restored_rows(
    store: Store,
    files: Sequence[IndexedFile],
    old_files: Sequence[IndexedFile],
    checked_files: Sequence[IndexedFile],
    tombstones: Tombstones,
    edited_paths: Collection[str],
    covered_files: Sequence[IndexedFile],
) -> dict[str, list[int]]:
    """Return, by path, the first rows of `files` that match an erased row better than any other.

    Args:
        old_files: They include the files of `tombstones`.
        checked_files: Those of the build that the takedowns, or a later check, have covered.
        edited_paths: Outside these files, a row without a distinctive value must be equal.
        covered_files: Absent files that the takedowns have searched, and that may return.
    """
    digests = list_keyed_digests(store)
    keyed_files = select_longest_versions(f for f in (*old_files, *files) if f.digest in digests)
    erased = select_file_rows(keyed_files, tombstones)
    searched_files = select_longest_versions([*checked_files, *covered_files])
    added = select_rows_after(files, {file.file_id: file.row_count for file in searched_files})
    paths, restored = {file.file_id: file.path for file in files}, dict[str, list[int]]()
    for found in find_rows(store, erased, subtract_file_rows(added, tombstones)):
        checked = {file.file_id: rows for file, rows in select_rows_after(checked_files, {})}
        remaining = subtract_file_rows(select_file_rows(keyed_files, checked), tombstones)
        strengths = compare_rows(store, found.keys, erased)
        is_restored = strengths > compare_rows(store, found.keys, remaining)
        is_equal = (strengths == EQUAL_STRENGTH) & (found.keys[:, CONTENT_KEY] != EMPTY_CONTENT_KEY)
        is_distinctive = is_equal | (found.keys[:, FIRST_VALUE_KEY] != 0)
        distinctive_rows = found.group_indices(is_restored & is_distinctive)
        for file_id, indices in found.group_indices(is_restored).items():
            path = paths[file_id]
            if rows := indices if path in edited_paths else distinctive_rows.get(file_id):
                restored[path] = sorted({*restored.get(path, ()), *rows})[:_MAX_LISTED_ROW_COUNT]
    return restored
