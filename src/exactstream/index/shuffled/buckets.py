"""The order of one group's rows. Changing a result here requires a new index version."""

from collections.abc import Iterator
from functools import cached_property

import numpy as np

from exactstream.index.subsets import VALUE_BITS, SubsetChunks
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import IntArray, compute_offsets, derive_keys, group_indices

_SWAP_ROUND_COUNT = 16
_MAX_MATRIX_SIZE = 1 << 21  # Of the buckets times the chunks that one array operation covers.


def _swap_indices(indices: IntArray, lengths: IntArray, keys: IntArray, rounds: range) -> IntArray:
    """Permute each of `indices` below its length by swap-or-not. Reversed `rounds` invert it."""
    for round_number in rounds:
        round_keys = derive_keys(round_number, keys)
        partners = ((round_keys >> 33).view(np.int64) * lengths >> 31) - indices
        partners += (partners >> 63) & lengths
        pair_keys = derive_keys(0, round_keys.view(np.int64) + np.maximum(indices, partners))
        indices = np.where(pair_keys.view(np.int64) < 0, partners, indices)
    return indices


class GroupBuckets:
    """Maps between the row IDs of a group's `chunks` and *offsets* in the group's stored rows.

    A bucket has one range of each chunk, which may wrap around the chunk's end. The ranges are
    concatenated, and that sequence is permuted.
    """

    def __init__(self, group_key: str, chunks: SubsetChunks, bucket_count: int) -> None:
        self.chunks = chunks
        self._key = int(group_key[:15], 16)
        self._bucket_count = bucket_count

    def compute_bounds(self, buckets: IntArray) -> IntArray:
        """Return the start of each bucket's range (a row) in each chunk (a column).

        A value is a row's index in the chunk, plus the chunk's length once the ranges have wrapped.
        """
        values = self.chunks.rotations + self._compute_min_values(buckets)[:, None]
        bounds: IntArray = values * self.chunks.lengths >> VALUE_BITS
        return bounds

    def compute_bucket_offsets(self, buckets: IntArray) -> IntArray:
        """Return the offset of each bucket's first row. `buckets` ascend, up to the count."""
        sums = [self.compute_bounds(buckets[part]).sum(1) for part in self._divide_buckets(buckets)]
        offsets: IntArray = np.concatenate(sums) - self.compute_bounds(np.zeros(1, np.int64)).sum()
        return offsets

    def find_row_ids(self, offsets: IntArray, buckets: IntArray | None = None) -> IntArray:
        """Return the row at each offset. A caller that knows their `buckets` saves the search."""
        if buckets is None:
            buckets = self._bucket_offsets.searchsorted(offsets, "right") - 1
        row_ids, chunks = np.empty_like(offsets), self.chunks
        for part in self._divide_buckets(buckets):
            ranges = _BucketRanges(self, buckets[part])
            indices = offsets[part] - ranges.bucket_offsets
            rounds, keys = range(_SWAP_ROUND_COUNT), self._key + buckets[part]
            numbers = ranges.first_numbers + _swap_indices(indices, ranges.lengths, keys, rounds)
            range_ids = ranges.range_numbers.searchsorted(numbers, "right") - 1
            indices = ranges.starts[range_ids] + numbers - ranges.range_numbers[range_ids]
            chunk_ids = range_ids % len(chunks.lengths)
            row_ids[part] = chunks.first_row_ids[chunk_ids] + indices % chunks.lengths[chunk_ids]
        return row_ids

    def find_row_buckets(self, row_ids: IntArray) -> IntArray:
        return self._find_buckets(self._describe_rows(row_ids)[2])

    def find_offsets(self, row_ids: IntArray) -> IntArray:
        """Invert `find_row_ids`."""
        chunk_ids, indices, values = self._describe_rows(row_ids)
        buckets, offsets = self._find_buckets(values), np.empty_like(row_ids)
        for part in self._divide_buckets(buckets):
            ranges = _BucketRanges(self, buckets[part])
            range_ids = ranges.first_range_ids + chunk_ids[part]
            numbers = ranges.range_numbers[range_ids] + indices[part] - ranges.starts[range_ids]
            rounds, keys = range(_SWAP_ROUND_COUNT)[::-1], self._key + buckets[part]
            permuted = _swap_indices(numbers - ranges.first_numbers, ranges.lengths, keys, rounds)
            offsets[part] = ranges.bucket_offsets + permuted
        return offsets

    def select_rows(self, buckets: range) -> RowRanges:
        """Return the row IDs in `buckets`."""
        first_row_ids, lengths, _ = self.chunks
        bounds = self.compute_bounds(np.array([buckets.start, buckets.stop]))
        bounds = np.stack([bounds, bounds - lengths], axis=1).clip(0, lengths) + first_row_ids
        return RowRanges(bounds[0].ravel(), bounds[1].ravel())

    def select_subset(self, subset: tuple[float, float]) -> tuple[IntArray, IntArray]:
        """Return the starts and stops of the offset ranges whose rows are in `subset`."""
        bounds = np.array([round(bound * 2**VALUE_BITS) for bound in subset])
        buckets = self._find_buckets(bounds)
        is_divided = self._compute_min_values(buckets) < bounds
        starts = [self.compute_bucket_offsets(buckets[:1] + is_divided[0])]
        stops = [self.compute_bucket_offsets(buckets[1:])]
        for bucket in np.unique(buckets[is_divided]).tolist():
            offsets = np.arange(*self.compute_bucket_offsets(np.array([bucket, bucket + 1])))
            row_ids = self.find_row_ids(offsets, np.full_like(offsets, bucket))
            values = self._describe_rows(row_ids)[2]
            starts.append(offsets[(bounds[0] <= values) & (values < bounds[1])])
            stops.append(starts[-1] + 1)
        return np.concatenate(starts), np.concatenate(stops)

    @cached_property
    def _bucket_offsets(self) -> IntArray:
        return self.compute_bucket_offsets(np.arange(self._bucket_count + 1))

    def _compute_min_values(self, buckets: IntArray) -> IntArray:
        """Round as `select_subset` does, so that a subset such as (0, 0.9) divides no bucket."""
        return (buckets / self._bucket_count * 2.0**VALUE_BITS).round().astype(np.int64)

    def _find_buckets(self, values: IntArray) -> IntArray:
        min_values = self._compute_min_values(np.arange(self._bucket_count + 1))
        return min_values.searchsorted(values, "right") - 1

    def _describe_rows(self, row_ids: IntArray) -> tuple[IntArray, IntArray, IntArray]:
        """Return each row's chunk, its index as in `compute_bounds`, and its subset value."""
        chunk_ids = self.chunks.first_row_ids.searchsorted(row_ids, "right") - 1
        first_row_ids, lengths, rotations = (values[chunk_ids] for values in self.chunks)
        indices = row_ids - first_row_ids
        indices += lengths * (indices < rotations * lengths >> VALUE_BITS)
        return chunk_ids, indices, ((indices + 1 << VALUE_BITS) - 1) // lengths - rotations

    def _divide_buckets(self, buckets: IntArray) -> Iterator[IntArray]:
        return group_indices(buckets * len(self.chunks.lengths) // _MAX_MATRIX_SIZE)


class _BucketRanges:
    """The concatenated ranges of the distinct ones of `buckets`. A *number* is an index into them.

    `starts` and `range_numbers` have an entry per range, the others one per element of `buckets`.
    """

    def __init__(self, group: GroupBuckets, buckets: IntArray) -> None:
        distinct_buckets, inverse = np.unique(buckets, return_inverse=True)
        chunk_count = len(group.chunks.lengths)
        self.starts = group.compute_bounds(distinct_buckets).ravel()
        stops = group.compute_bounds(distinct_buckets + 1).ravel()
        self.range_numbers = compute_offsets(stops - self.starts)
        self.bucket_offsets = group.compute_bucket_offsets(distinct_buckets)[inverse]
        self.first_range_ids = inverse * chunk_count
        self.first_numbers = self.range_numbers[self.first_range_ids]
        self.lengths = self.range_numbers[self.first_range_ids + chunk_count] - self.first_numbers
