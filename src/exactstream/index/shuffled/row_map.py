"""The bijection between a copy's stored positions and the row IDs. It does no I/O."""

from functools import cached_property

import numpy as np

from exactstream.index.layout import CopyLayout, unpack_integers
from exactstream.index.reading.row_selection import RowMap
from exactstream.index.shuffled.buckets import GroupBuckets
from exactstream.index.subsets import SubsetChunks, select_chunk_rows
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import IntArray, compute_offsets, group_indices


class ShuffledRowMap(RowMap):
    """The `RowMap` of a shuffled copy. Every method is thread-safe.

    Blocks name their own rows, so a job's ordinary reads need only the attributes.

    Attributes:
        file_row_offsets: The first row ID of each file, followed by the row count.
        file_groups: The index of each file's group.
        group_positions: The first stored position of each group, followed by the row count.
    """

    is_shuffled = True

    def __init__(self, layout: CopyLayout) -> None:
        row_counts = unpack_integers(layout.file_row_counts)
        self.file_row_offsets = compute_offsets(row_counts)
        self.file_groups = unpack_integers(layout.file_groups)
        group_row_counts = np.bincount(self.file_groups, row_counts).astype(np.int64)
        self.group_positions = compute_offsets(group_row_counts)
        self._layout = layout
        self._groups: dict[int, GroupBuckets] = {}

    def find_row_ids(self, stored_positions: IntArray) -> IntArray:
        row_ids = np.empty_like(stored_positions)
        groups = self.group_positions.searchsorted(stored_positions, "right") - 1
        offsets = stored_positions - self.group_positions[groups]
        for part in group_indices(groups):
            row_ids[part] = self._get_buckets(groups.item(part[0])).find_row_ids(offsets[part])
        return row_ids

    def find_stored_positions(self, row_ids: IntArray) -> IntArray:
        groups = self._find_groups(row_ids)
        positions: IntArray = self.group_positions[groups]
        for part in group_indices(groups):
            positions[part] += self._get_buckets(groups.item(part[0])).find_offsets(row_ids[part])
        return positions

    def locate_subset(self, subset: tuple[float, float], rows: RowRanges) -> RowRanges:
        # A row's bucket depends neither on an inherited value, nor on the build that added it.
        bucket_rows, offsets = (
            select_chunk_rows(self._chunks_and_groups[0], subset),
            self.file_row_offsets,
        )
        counts, bucket_counts = (
            np.bincount(self.file_groups, np.diff(part.count_rows_before(offsets)))
            for part in (rows, bucket_rows)
        )
        # In the other groups, locating each of `rows` is less work than removing the rest.
        is_filled = 2 * counts > bucket_counts
        is_omitted = ~is_filled[self.file_groups]
        bucket_rows = bucket_rows.subtract_rows(
            RowRanges(offsets[:-1][is_omitted], offsets[1:][is_omitted])
        )
        parts = [np.empty((2, 0), np.int64)] + [
            np.stack(self._get_buckets(group).select_subset(subset)) + self.group_positions[group]
            for group in np.flatnonzero(is_filled).tolist()
        ]
        removed = self._locate_rows(bucket_rows.subtract_rows(rows))
        positions = RowRanges(*np.concatenate(parts, axis=1)).subtract_rows(removed)
        return RowRanges.from_union([positions, self._locate_rows(rows.subtract_rows(bucket_rows))])

    def _locate_rows(self, rows: RowRanges) -> RowRanges:
        positions = self.find_stored_positions(rows.find_row_ids(np.arange(rows.row_count)))
        return RowRanges(positions, positions + 1)

    def _find_groups(self, row_ids: IntArray) -> IntArray:
        return self.file_groups[self.file_row_offsets.searchsorted(row_ids, "right") - 1]

    @cached_property
    def _chunks_and_groups(self) -> tuple[SubsetChunks, IntArray]:
        lengths = unpack_integers(self._layout.chunk_lengths)
        rotations = unpack_integers(self._layout.chunk_rotations)
        chunks = SubsetChunks(compute_offsets(lengths)[:-1], lengths, rotations)
        return chunks, self._find_groups(chunks.first_row_ids)

    def _get_buckets(self, group_index: int) -> GroupBuckets:
        if (buckets := self._groups.get(group_index)) is None:
            group, (chunks, groups) = self._layout.groups[group_index], self._chunks_and_groups
            chunk_ids = np.flatnonzero(groups == group_index)
            chunks = SubsetChunks(*(values[chunk_ids] for values in chunks))
            buckets = GroupBuckets(group.key, chunks, group.bucket_count)
            self._groups[group_index] = buckets
        return buckets
