"""Refuses a source that would read erased rows, which an original or a late upload can hold."""

import numpy as np

from exactstream.errors import DataError
from exactstream.index.reader import Index
from exactstream.index.shuffled.reader import create_tombstone_error
from exactstream.index.shuffled.tombstones import locate_file_rows, read_tombstones

_BATCH_ROW_COUNT = 1 << 20


def check_erased_rows(index: Index) -> None:
    """Raise `DataError` if `index.selection` has a row that a takedown has erased."""
    if not (tombstones := read_tombstones(index.index_store)):
        return
    rows = locate_file_rows(index.list_files(), tombstones)
    rows = rows.subtract_rows(rows.subtract_rows(index.selection.list_candidates()))
    for start in range(0, rows.row_count, _BATCH_ROW_COUNT):
        numbers = np.arange(start, min(start + _BATCH_ROW_COUNT, rows.row_count))
        if row_ids := index.selection.filter_row_ids(rows.find_row_ids(numbers)):
            path = index.locate_rows(row_ids[:1])[0][0]
            raise DataError(
                f"{create_tombstone_error(path)}. On the build {index.fingerprint} at "
                f"{index.location}, they include {row_ids[:10]}"
            )
