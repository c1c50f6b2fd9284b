"""Records where the new rows of a build with `key_columns` come from, and refuses equal keys.

Keys are unique in each build, so a row's origins are in absent files. See journal/key-columns.md.
"""

from collections.abc import Collection, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.file_table import FileTable, RowMove, compute_file_offsets
from exactstream.index.history.file_identity import PreviousFiles
from exactstream.index.history.key_join import NUMBER_BITS, JoinResult
from exactstream.index.history.key_lookup import LookupQuery
from exactstream.index.history.matched_rows import MATCHED_ROW, write_match_object
from exactstream.index.keys.row_keys import list_keyed_digests
from exactstream.index.keys.value_keys import find_run_starts
from exactstream.index.subsets import VALUE_BITS, SubsetValues, encode_inherited_values
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store

# Per build. A job with a subset holds each inherited value, and one with exclusions each match.
MAX_MOVED_ROW_COUNT = 1 << 22


class KeyedMoveSearch:
    """Turns the results of a lookup of the new rows into moves.

    `table` gets the results. Its files come from `identify_files`, and all of them have keys.
    """

    def __init__(self, previous: PreviousFiles, table: FileTable, store: Store) -> None:
        self._previous, self._table, self._store = previous, table, store
        # A file that only resembles an earlier one gets its values from the join alone.
        table.files = [
            file if file.file_id in previous.files_by_id else replace(file, inherited_values=b"")
            for file in table.files
        ]

    def create_query(self) -> LookupQuery:
        """Return the rows to look up. All keys that can be computed must be stored."""
        table, digests = self._table, list_keyed_digests(self._store)
        table.unkeyed_ids = [f.file_id for f in table.absent_files if f.digest not in digests]
        self._files = table.files + [file for file in table.absent_files if file.digest in digests]
        self._offsets = compute_file_offsets(self._files)
        if self._offsets[-1] >> NUMBER_BITS:
            raise DataError(
                f"the index has {self._offsets[-1]} rows with those of its earlier builds, and the "
                f"limit with key_columns is {1 << NUMBER_BITS}"
            )
        stops = self._offsets[1 : 1 + len(table.files)]
        counts = np.array(list(map(self._previous.count_new_rows, table.files)), np.int64)
        new_rows = RowRanges(stops - counts, stops)
        return LookupQuery(self._files, new_rows, RowRanges(), stops.item(-1), MAX_MOVED_ROW_COUNT)

    def record_matches(self, results: Sequence[JoinResult]) -> list[RowMove]:
        """Add the moved rows to the table, and return this build's moves."""
        self._check_duplicates(result.duplicates for result in results)
        self._table.match_hashes = list(self._previous.match_hashes)
        data = b"".join(result.matches for result in results)
        labels, numbers = np.frombuffer(data, "<i8").reshape(-1, 2).T
        files, indices = self._locate_rows(numbers)
        file_indices = {*np.unique(files).tolist()}
        if untracked := {index for result in results for index in result.untracked_files}:
            return [self._create_move(file_indices | untracked, is_tracked=False)]
        if not file_indices:
            return []
        rows = np.empty(len(labels), MATCHED_ROW)
        rows["label"], rows["index"] = labels, indices
        rows["file_id"] = np.array([file.file_id for file in self._files], np.uint64)[files]
        self._table.match_hashes.append(write_match_object(self._store, rows.tobytes()))
        self._inherit_values(files, indices)
        return [self._create_move(file_indices, is_tracked=True)]

    def _locate_rows(self, numbers: IntArray) -> tuple[IntArray, IntArray]:
        """Return the index of each row's file, and its index in that file."""
        files = self._offsets.searchsorted(numbers, "right") - 1
        return files, numbers - self._offsets[files]

    def _create_move(self, file_indices: Collection[int], is_tracked: bool) -> RowMove:
        origin_ids, target_ids = list[int](), list[int]()
        for index in sorted(file_indices):
            ids = target_ids if index < len(self._table.files) else origin_ids
            ids.append(self._files[index].file_id)
        return RowMove(tuple(origin_ids), tuple(target_ids), not is_tracked, is_tracked=is_tracked)

    def _inherit_values(self, files: IntArray, indices: IntArray) -> None:
        """The arguments describe each new row, followed by its origins."""
        table = self._table
        values = SubsetValues(self._files).compute_values(self._offsets[files] + indices)
        starts = np.flatnonzero(is_target := files < len(table.files))
        flags = np.array([(file.is_edited, file.may_be_edited) for file in self._files])[files]
        # No subset has delivered the rows of an edited file, so their values do not count.
        is_ignored = is_target | flags[:, 0]
        min_values = np.minimum.reduceat(np.where(is_ignored, 1 << VALUE_BITS, values), starts)
        max_values = np.maximum.reduceat(np.where(is_ignored, -1, values), starts)
        is_uncertain = np.logical_or.reduceat(flags[:, 1] & ~is_ignored, starts)
        files, indices, values = files[starts], indices[starts], values[starts]
        order = np.lexsort([indices, files])
        for part in np.split(order, find_run_starts(files[order])[1:]):
            file = table.files[file_index := files.item(part[0])]
            known_file = self._previous.files_by_id.get(file.file_id)
            # The rows of a file that returns, or that another history has, keep their values.
            is_known = indices[part] < (known_file.row_count if known_file else 0)
            has_origin, has_one_value = max_values[part] >= 0, min_values[part] == max_values[part]
            is_equal = has_one_value & (min_values[part] == values[part])
            if np.where(is_known, has_origin & ~is_equal, ~has_one_value).any():
                table.files[file_index] = replace(file, is_edited=True)
                continue
            moved = part[~is_known & ~is_equal]
            data = encode_inherited_values(indices[moved], min_values[moved])
            table.files[file_index] = replace(
                file,
                inherited_values=file.inherited_values + data,
                may_be_edited=file.may_be_edited or bool(is_uncertain[part[~is_known]].any()),
            )

    def _check_duplicates(self, results: Iterable[Sequence[tuple[int, int]]]) -> None:
        if not (pairs := sorted(pair for pairs in results for pair in pairs)[:10]):
            return
        files, indices = (values.tolist() for values in self._locate_rows(np.ravel(pairs)))
        rows = [f"row {i} of {self._files[f].path!r}" for f, i in zip(files, indices, strict=True)]
        raise DataError(
            f"key_columns={list(self._table.options.key_columns or ())} must be unique, but rows "
            "at these zero-based indices have equal values, and perhaps others. Remove one row of "
            "each pair, leave out a file with exclude (--exclude), or name further key_columns:\n"
            + "\n".join(f"  {a} and {b}" for a, b in zip(rows[::2], rows[1::2], strict=True))
        )
