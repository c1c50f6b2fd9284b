"""Refuses a source that would read erased rows, which an original or a late upload can hold."""

from collections.abc import Mapping, Sequence

import numpy as np

from exactstream.errors import DataError
from exactstream.index.deletion.tombstone_list import Tombstones, is_file_erased, read_tombstones
from exactstream.index.file_table import IndexedFile
from exactstream.index.index_log import read_index_log
from exactstream.index.layout import CONTROL_PREFIX, ROOT_NAME
from exactstream.index.optional_objects import allow_optional_objects
from exactstream.index.reading.reader import Index, read_root
from exactstream.index.shuffled.reader import create_tombstone_error
from exactstream.index.shuffled.tombstones import locate_file_rows
from exactstream.order.row_ranges import RowRanges

_BATCH_ROW_COUNT = 1 << 20
_MAX_LISTED_ROW_COUNT = 1000


def read_index_tombstones(index: Index) -> Tombstones:
    return read_tombstones(allow_optional_objects(index.index_store, ROOT_NAME))


def lacks_takedowns(latest_index: Index) -> bool:
    """Return whether one listing shows that `check_erased_rows` would find nothing in four reads.

    A list of erased rows precedes the log record that names it.
    """
    names = latest_index.index_store.poll_prefix(CONTROL_PREFIX) if latest_index.generation else []
    return ROOT_NAME in names and not any("tombstones" in name for name in names)


def check_erased_rows(index: Index) -> Tombstones:
    """Return the location's tombstones. Raise `DataError` if `index.selection` may have one."""
    store = allow_optional_objects(index.index_store, ROOT_NAME)
    state = read_index_log(store).state
    if state.generation and index.fingerprint not in state.fingerprints:
        root = read_root(store)
        if root.fingerprint == index.fingerprint and state.has_replaced(root, store.location):
            raise DataError(
                f"an earlier release has overwritten the index at {index.location}, without its "
                "takedowns and subset values; build the index again with this release"
            )
    if tombstones := read_tombstones(store, state):
        rows = locate_file_rows(index.list_files(), tombstones)
        if row_ids := _find_selected_rows(index, rows):
            path = index.locate_rows(row_ids[:1])[0][0]
            raise DataError(
                f"{create_tombstone_error(path)}. On the build {index.fingerprint} at "
                f"{index.location}, they include {row_ids[:10]}"
            )
    return tombstones


def check_recorded_rows(index: Index, rows_by_location: Mapping[str, bytes]) -> None:
    """Raise `DataError` if `index.selection` has a row of a result of `find_recorded_rows`."""
    for location, rows in rows_by_location.items():
        if row_ids := _find_selected_rows(index, RowRanges.decode(rows)):
            paths = sorted(set(index.locate_rows(row_ids)[0]))
            raise DataError(
                f"a takedown has erased rows from the index at {location}, but the index at "
                f"{index.location} has them in files such as {paths[:10]}. Build it with "
                f"previous_index={location!r} (--previous-index), which erases them there too. "
                "Or take them down there, and add those files to excluded_paths or these IDs to "
                "excluded_row_ids: " + ", ".join(map(str, row_ids[:_MAX_LISTED_ROW_COUNT]))
            )


def _find_selected_rows(index: Index, rows: RowRanges) -> list[int]:
    """Return the first IDs of `rows` that `index.selection` has."""
    rows = rows.subtract_rows(rows.subtract_rows(index.selection.list_candidates()))
    for start in range(0, rows.row_count, _BATCH_ROW_COUNT):
        numbers = np.arange(start, min(start + _BATCH_ROW_COUNT, rows.row_count))
        if row_ids := index.selection.filter_row_ids(rows.find_row_ids(numbers)):
            return row_ids
    return []


def select_erased_aliases(index: Index, files: Sequence[IndexedFile], paths: set[str]) -> set[str]:
    """Return those of `paths` that name an erased file only in builds other than that of `files`.

    A takedown reports every path that a file had. `check_erased_rows` demands the one in `files`.
    `index` is the latest build.
    """
    paths = {path for path in paths if not path.startswith(f"{index.data_location}/")}
    paths.difference_update(file.path for file in files)
    if not (paths and (tombstones := read_index_tombstones(index))):
        return set()
    other_files = (file for build in index.list_builds() for file in build.list_files())
    return {f.path for f in other_files if f.path in paths and is_file_erased(f, tombstones)}
