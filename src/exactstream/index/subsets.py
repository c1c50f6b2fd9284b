"""Selects the rows of `Source(subset=)`. Changing a result here requires a new order version.

A file's rows form *parts*: those of its first build, and those that each later build found
appended. A part is cut into *chunks*, of which only the last is short. The rows of a chunk get
evenly spaced values from 0 to 1, rotated by a hash of the part's key and the chunk. A subset
therefore has its share of each chunk, in one or two ranges. A row that matched an earlier one
when it was first indexed has that row's value instead, as an *inherited value*.
See journal/changing-a-job.md.
"""

from collections.abc import Sequence
from operator import eq
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.index.file_table import IndexedFile, SubsetParts, compute_file_offsets
from exactstream.order.ragged import expand_ranges
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import IntArray, compute_offsets, derive_keys

# Shorter chunks would waste more of the blocks at the ends of each range.
_CHUNK_LENGTH = 131_072
VALUE_BITS = 40


class SubsetChunks(NamedTuple):
    """Chunks in row ID order. Each has at least one row, and a rotation of `VALUE_BITS` bits."""

    first_row_ids: IntArray
    lengths: IntArray
    rotations: IntArray


def get_subset_parts(file: IndexedFile) -> SubsetParts:
    """Return the file's parts. One that inherited none has a single part, keyed by its path."""
    return file.subset_parts or ((xxh3_64_intdigest(file.path.encode()) >> 2, file.row_count),)


def extend_subset_parts(origin: IndexedFile, file: IndexedFile) -> SubsetParts:
    """Return the `subset_parts` with which the first rows of `file` have the values of `origin`."""
    if not 0 < origin.row_count <= file.row_count:
        return ()
    parts = get_subset_parts(origin)
    if appended_row_count := file.row_count - origin.row_count:
        parts += ((xxh3_64_intdigest(b"", parts[-1][0]) >> 2, appended_row_count),)
    return () if parts == get_subset_parts(file) else parts


def compute_subset_chunks(files: Sequence[IndexedFile]) -> SubsetChunks:
    """Return the chunks of all of `files`, whose rows are numbered from 0."""
    parts = [part for file in files for part in get_subset_parts(file)]
    part_keys, row_counts = np.array(parts, np.int64).reshape(-1, 2).T
    part_offsets, chunk_counts = compute_offsets(row_counts), -(-row_counts // _CHUNK_LENGTH)
    chunks = expand_ranges(np.zeros_like(chunk_counts), chunk_counts)
    first_row_ids = part_offsets[:-1].repeat(chunk_counts) + chunks * _CHUNK_LENGTH
    lengths = np.minimum(_CHUNK_LENGTH, part_offsets[1:].repeat(chunk_counts) - first_row_ids)
    keys = derive_keys(0, part_keys.repeat(chunk_counts) + chunks)
    return SubsetChunks(first_row_ids, lengths, (keys >> 64 - VALUE_BITS).view(np.int64))


def encode_inherited_values(row_indices: IntArray, values: IntArray) -> bytes:
    """Return `IndexedFile.inherited_values` for ascending `row_indices`."""
    return np.stack([row_indices, values], axis=1).astype("<i8").tobytes()


def _decode_inherited_values(data: bytes) -> IntArray:
    return np.frombuffer(data, "<i8").reshape(-1, 2).T


def slice_inherited_values(data: bytes, start: int, stop: int) -> bytes:
    """Keep the row indices from `start` up to `stop`."""
    pairs = _decode_inherited_values(data)
    return encode_inherited_values(*pairs[:, (start <= pairs[0]) & (pairs[0] < stop)])


def _collect_inherited_values(files: Sequence[IndexedFile]) -> IntArray:
    """Return the row IDs that have an inherited value, and those values."""
    parts = [
        _decode_inherited_values(file.inherited_values) + np.array([[offset], [0]])
        for file, offset in zip(files, compute_file_offsets(files).tolist(), strict=False)
        if file.inherited_values
    ]
    return np.hstack([np.empty((2, 0), np.int64), *parts])


class SubsetValues:
    """The subset values of the rows of `files`, which are numbered from 0."""

    def __init__(self, files: Sequence[IndexedFile]) -> None:
        self._chunks = compute_subset_chunks(files)
        self._inherited_ids, self._inherited_values = _collect_inherited_values(files)

    def compute_values(self, row_ids: IntArray) -> IntArray:
        """Return integers of `VALUE_BITS` bits."""
        chunk_ids = self._chunks.first_row_ids.searchsorted(row_ids, "right") - 1
        first_row_ids, lengths, rotations = (column[chunk_ids] for column in self._chunks)
        stops = row_ids - first_row_ids + 1 << VALUE_BITS
        values: IntArray = ((stops - 1) // lengths - rotations) % (1 << VALUE_BITS)
        if len(self._inherited_ids):
            indices = self._inherited_ids.searchsorted(row_ids)
            is_inherited = self._inherited_ids.take(indices, mode="clip") == row_ids
            values[is_inherited] = self._inherited_values[indices[is_inherited]]
        return values


def select_subset(files: Sequence[IndexedFile], subset: tuple[float, float]) -> RowRanges:
    """Return the row IDs whose value is at least `subset[0]` and below `subset[1]`."""
    rows = select_chunk_rows(compute_subset_chunks(files), subset)
    row_ids, values = _collect_inherited_values(files)
    if not len(row_ids):
        return rows
    start, stop = (round(bound * 2**VALUE_BITS) for bound in subset)
    added_ids = row_ids[(start <= values) & (values < stop)]
    rows = rows.subtract_rows(RowRanges(row_ids, row_ids + 1))
    return RowRanges.from_union([rows, RowRanges(added_ids, added_ids + 1)])


def select_earlier_rows(files: Sequence[IndexedFile], earlier: Sequence[IndexedFile]) -> RowRanges:
    """Return the row IDs that the build with the files `earlier` has too."""
    row_counts = {file.file_id: file.row_count for file in earlier}
    counts = [min(row_counts.get(file.file_id, 0), file.row_count) for file in files]
    return RowRanges(starts := compute_file_offsets(files)[:-1], starts + counts)


def select_chunk_rows(chunks: SubsetChunks, subset: tuple[float, float]) -> RowRanges:
    """Like `select_subset`, but without inherited values."""
    first_row_ids, lengths, rotations = chunks
    # The second row describes the part of a range that wraps around to the chunk's start.
    rotations = np.stack([rotations, rotations - (1 << VALUE_BITS)])
    starts, stops = (
        ((rotations + round(bound * 2**VALUE_BITS)) * lengths >> VALUE_BITS).clip(0, lengths)
        + first_row_ids
        for bound in subset
    )
    return RowRanges(starts.ravel(), stops.ravel())


def have_equal_subset_values(first: IndexedFile, second: IndexedFile) -> bool:
    """Return whether the rows of the shorter file have the values of the other's first rows."""
    row_count = min(first.row_count, second.row_count)
    inherited = {slice_inherited_values(f.inherited_values, 0, row_count) for f in (first, second)}
    return len(inherited) == 1 and have_equal_subset_parts(first, second)


def have_equal_subset_parts(first: IndexedFile, second: IndexedFile) -> bool:
    return all(map(eq, get_subset_parts(first), get_subset_parts(second)))
