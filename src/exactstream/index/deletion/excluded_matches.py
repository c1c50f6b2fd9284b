"""Finds the rows of one build that match the excluded rows of another, without reading keys."""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import DataError
from exactstream.index.history.matched_rows import decode_matched_rows, read_match_object
from exactstream.index.history.overlap import BuildFiles, FileMatcher
from exactstream.index.keys.value_keys import MAX_DUPLICATE_COUNT
from exactstream.order.shuffle import IntArray

_ContainsRows = Callable[[IntArray], NDArray[np.bool_]]


def _locate_rows(rows: NDArray[Any], build: BuildFiles) -> tuple[IntArray, IntArray]:
    """Return the index of each row's file, and its row ID, which is -1 if `build` lacks the row."""
    indices_by_id = {file.file_id: index for index, file in enumerate(build.files)}
    file_ids, inverse = np.unique(rows["file_id"], return_inverse=True)
    indices = np.array([indices_by_id.get(i, -1) for i in file_ids.tolist()], np.int64)[inverse]
    offsets = np.array(build.row_offsets)
    row_ids = offsets[indices] + rows["index"]
    return indices, np.where((indices >= 0) & (row_ids < offsets[indices + 1]), row_ids, -1)


def read_unshared_matches(old: BuildFiles, new: BuildFiles) -> NDArray[Any] | None:
    """Return the matches of the builds between `old` and `new`, or None if some are unavailable."""
    file_ids = {file.file_id for file in old.files}.union(old.absent_files)
    if file_ids.isdisjoint([*new.absent_files, *(file.file_id for file in new.files)]):
        return decode_matched_rows([])
    first, second = Counter(old.match_hashes), Counter(new.match_hashes)
    parts = []
    for object_hash in (first - second) + (second - first):
        for index in filter(None, (new.index, old.index)):
            with suppress(DataError):
                parts.append(read_match_object(index.index_store, object_hash))
                break
        else:
            return None
    return decode_matched_rows(parts)


def list_grown_paths(old: BuildFiles, new: BuildFiles) -> set[str]:
    """Return the paths of `new` that have rows which `old` lacks."""
    row_counts = {file.file_id: file.row_count for file in old.files}
    return {file.path for file in new.files if file.row_count > row_counts.get(file.file_id, 0)}


def _list_converted_ids(matcher: FileMatcher) -> NDArray[np.uint64]:
    """Return the IDs of the old files whose exclusions pass to a conversion, or refuse it."""
    old_ids = {file.file_id for file in matcher.old.files}
    digests = {f.sample_digest for f in matcher.new.files if f.file_id not in old_ids} - {0}
    return np.array([f.file_id for f in matcher.old.files if f.sample_digest in digests], np.uint64)


def find_excluded_matches(
    rows: NDArray[Any],
    matcher: FileMatcher,
    is_old_excluded: _ContainsRows,
    is_new_excluded: _ContainsRows,
) -> tuple[list[tuple[str, int]], list[int]]:
    """Return the path and ID of each row that may restore an excluded one in the new build.

    The second result has the IDs of all files, even absent ones, that have received such a row.
    """
    labels = np.unique(rows["label"], return_inverse=True)[1]

    def count_matches(mask: NDArray[np.bool_]) -> IntArray:
        return np.bincount(labels[mask], minlength=len(labels))[labels]

    def select_delivered(row_ids: IntArray, is_excluded: _ContainsRows) -> NDArray[np.bool_]:
        is_delivered = row_ids >= 0
        is_delivered[row_ids >= 0] = ~is_excluded(row_ids[row_ids >= 0])
        return is_delivered

    old_ids = _locate_rows(rows, matcher.old)[1]
    file_indices, new_ids = _locate_rows(rows, matcher.new)
    was_delivered = select_delivered(old_ids, is_old_excluded)
    is_delivered = select_delivered(new_ids, is_new_excluded)
    was_excluded, old_counts = (old_ids >= 0) & ~was_delivered, count_matches(was_delivered)
    # While the excluded rows stay, a new one is as well a copy of a row that is not excluded.
    is_removed = (new_ids < 0) & ~np.isin(rows["file_id"], _list_converted_ids(matcher))
    has_moved = count_matches(was_excluded & is_removed) > 0
    has_moved &= old_counts <= MAX_DUPLICATE_COUNT
    is_match = (old_ids < 0) & (count_matches(was_excluded) > 0) & (has_moved | (old_counts == 0))
    is_restored = is_match & is_delivered & (count_matches(is_delivered) > old_counts)
    paths = [matcher.new.files[index].path for index in file_indices[is_restored].tolist()]
    matches = list(zip(paths, new_ids[is_restored].tolist(), strict=True))
    return matches, np.unique(rows["file_id"][is_match]).tolist()
