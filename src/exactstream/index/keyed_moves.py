"""Records where the new rows of a build with `key_columns` come from, and refuses equal keys.

Keys are unique in each build, so a row's origins are in absent files. See journal/key-columns.md.
"""

from collections.abc import Collection, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.file_identity import PreviousFiles
from exactstream.index.file_table import FileTable, IndexedFile, RowMove, compute_file_offsets
from exactstream.index.key_join import (
    NUMBER_BITS,
    JoinInputs,
    JoinResult,
    JoinTask,
    PartitionedRecords,
    PartitionTask,
    divide_rows,
)
from exactstream.index.layout import encode_object
from exactstream.index.matched_rows import MATCHED_ROW, write_match_object
from exactstream.index.row_keys import list_keyed_digests
from exactstream.index.scan import SCAN_DIRECTORY, compute_key, iterate_task_results
from exactstream.index.subsets import VALUE_BITS, compute_row_values, encode_inherited_values
from exactstream.index.value_keys import find_run_starts
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import group_indices
from exactstream.storage import Store

_MAX_TASK_ROW_COUNT = 1 << 23
# Per build. A job with a subset holds each inherited value, and one with exclusions each match.
MAX_MOVED_ROW_COUNT = 1 << 22


class KeyedMoveSearch:
    """Rank 0's part of the join. Each step needs the results of the tasks of the one before.

    `table` gets the results. Its files come from `identify_files`, and all of them have keys.
    """

    def __init__(self, previous: PreviousFiles, table: FileTable, store: Store) -> None:
        self._previous, self._table, self._store = previous, table, store
        digests = list_keyed_digests(store)
        table.unkeyed_ids = [f.file_id for f in table.absent_files if f.digest not in digests]
        # A file that only resembles an earlier one gets its values from the join alone.
        table.files = [
            file if file.file_id in previous.files_by_id else replace(file, inherited_values=b"")
            for file in table.files
        ]
        self._files = table.files + [file for file in table.absent_files if file.digest in digests]
        self._offsets = compute_file_offsets(self._files)
        self._present_row_count = self._offsets.item(len(table.files))
        stops = self._offsets[1 : 1 + len(table.files)]
        counts = np.array(list(map(previous.count_new_rows, table.files)), np.int64)
        self._new_rows = RowRanges(stops - counts, stops)
        if self._offsets[-1] >> NUMBER_BITS:
            raise DataError(
                f"the index has {self._offsets[-1]} rows with those of its earlier builds, and the "
                f"limit with key_columns is {1 << NUMBER_BITS}"
            )
        # Only what a task reads of a file may enter its name and its message.
        files = [IndexedFile(f.path, f.size, f.row_count, 0, digest=f.digest) for f in self._files]
        self._parts = list(divide_rows(files, _MAX_TASK_ROW_COUNT))

    def plan_partition_tasks(self) -> list[PartitionTask]:
        if len(self._parts) == 1 or not self._new_rows.row_count:
            return []
        return [PartitionTask(p, len(self._parts), self._present_row_count) for p in self._parts]

    def plan_join_tasks(self, partition_tasks: Sequence[PartitionTask]) -> list[JoinTask]:
        if not self._new_rows.row_count:
            return []
        results = list(iterate_task_results(partition_tasks, self._store, list[PartitionedRecords]))
        self._check_duplicates(result.duplicates for result in results)
        inputs = JoinInputs(
            dict(zip((task.name for task in partition_tasks), results, strict=True)),
            None if partition_tasks else self._parts[0],
            self._present_row_count,
            self._new_rows.encode(),
            self._offsets.astype("<i8").tobytes(),
            MAX_MOVED_ROW_COUNT // len(self._parts),
        )
        name = f"{SCAN_DIRECTORY}/{compute_key(inputs)}"
        self._store.write_object(name, encode_object(inputs))
        byte_count, files = sum(r.slot_bytes for r in results), [self._parts[0].spans[0].file]
        return [JoinTask(name, number, byte_count, files) for number in range(len(self._parts))]

    def record_matches(self, tasks: Sequence[JoinTask]) -> list[RowMove]:
        """Add the moved rows to the table, and return this build's moves."""
        results = list(iterate_task_results(tasks, self._store, list[JoinResult]))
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
        values, table = np.empty_like(indices), self._table
        for part in group_indices(files):
            values[part] = compute_row_values(self._files[files[part[0]]], indices[part])
        starts = np.flatnonzero(is_target := files < len(table.files))
        flags = np.array([(file.is_edited, file.may_be_edited) for file in self._files])[files]
        # No subset has delivered the rows of an edited file, so their values do not count.
        is_ignored = is_target | flags[:, 0]
        min_values = np.minimum.reduceat(np.where(is_ignored, 1 << VALUE_BITS, values), starts)
        max_values = np.maximum.reduceat(np.where(is_ignored, -1, values), starts)
        is_doubtful = np.logical_or.reduceat(flags[:, 1] & ~is_ignored, starts)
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
                may_be_edited=file.may_be_edited or bool(is_doubtful[part[~is_known]].any()),
            )

    def _check_duplicates(self, results: Iterable[list[tuple[int, int]]]) -> None:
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
