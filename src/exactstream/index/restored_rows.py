"""Finds the rows of a new build that match erased rows."""

from collections.abc import Collection, Sequence

import numpy as np

from exactstream.index.file_table import IndexedFile
from exactstream.index.row_keys import FIRST_VALUE_KEY, SCHEMA_KEY, list_keyed_digests
from exactstream.index.row_search import (
    compare_rows,
    find_rows,
    iterate_keys,
    select_file_rows,
    select_longest_versions,
    select_rows_after,
    subtract_file_rows,
)
from exactstream.index.tombstone_list import Tombstones
from exactstream.storage import Store

_MAX_LISTED_ROW_COUNT = 100


def find_restored_rows(
    store: Store,
    files: Sequence[IndexedFile],
    old_files: Sequence[IndexedFile],
    checked_files: Sequence[IndexedFile],
    tombstones: Tombstones,
    edited_paths: Collection[str],
    cleaned_paths: Collection[str],
    covered_files: Sequence[IndexedFile],
) -> dict[str, list[int]]:
    """Return, by path, the first rows of `files` that match an erased row better than any other.

    Args:
        old_files: They include the files of `tombstones`.
        checked_files: Those of the build that the takedowns, or a later check, have covered.
        edited_paths: Only in these files does a row without a distinctive value count.
        cleaned_paths: In these, a row with an erased one's columns may share one value with it.
        covered_files: Absent files that the takedowns have searched, and that may return.
    """
    digests = list_keyed_digests(store)
    keyed_files = select_longest_versions(f for f in (*old_files, *files) if f.digest in digests)
    erased = select_file_rows(keyed_files, tombstones)
    searched_files = select_longest_versions([*checked_files, *covered_files])
    added = select_rows_after(files, {file.file_id: file.row_count for file in searched_files})
    cleaned_ids = np.array([f.file_id for f in files if f.path in cleaned_paths], np.uint64)
    paths, restored = {file.file_id: file.path for file in files}, dict[str, list[int]]()
    for found in find_rows(store, erased, subtract_file_rows(added, tombstones)):
        checked = {file.file_id: rows for file, rows in select_rows_after(checked_files, {})}
        remaining = subtract_file_rows(select_file_rows(keyed_files, checked), tombstones)
        strengths = compare_rows(store, found.keys, erased)
        is_restored = strengths > compare_rows(store, found.keys, remaining)
        has_own_value = (strengths == 1) & (found.keys[:, FIRST_VALUE_KEY + 1] != 0)
        if (is_accepted := has_own_value & np.isin(found.file_ids, cleaned_ids)).any():
            schemas = [np.unique(part.keys[:, SCHEMA_KEY]) for part in iterate_keys(store, erased)]
            is_restored &= ~(
                is_accepted & np.isin(found.keys[:, SCHEMA_KEY], np.concatenate(schemas))
            )
        distinctive_rows = found.group_indices(is_restored & (found.keys[:, FIRST_VALUE_KEY] != 0))
        for file_id, indices in found.group_indices(is_restored).items():
            path = paths[file_id]
            if rows := indices if path in edited_paths else distinctive_rows.get(file_id):
                restored[path] = sorted({*restored.get(path, ()), *rows})[:_MAX_LISTED_ROW_COUNT]
    return restored
