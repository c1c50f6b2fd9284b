"""The layout of order version 2. See journal/shuffle-lanes.md for the alternatives.

The segments are permuted and concatenated. A *stripe* is the part of that sequence that one split
holds at the start of an epoch. It is cut into `lane_count` contiguous *lanes*, and each run of
`lane_count` positions takes the next row of every lane, in a new pseudo-random order.
"""

from functools import cache
from itertools import count, islice

import numpy as np

from exactstream.order.layout_base import Layout
from exactstream.order.ragged import expand_ranges
from exactstream.order.shuffle import IntArray, create_permutation, derive_key, derive_keys

_LANE_ORDER_BITS = 10
_MULTIPLIER_BITS = 6
_SWAP_MULTIPLIERS = (0xD1342543DE82EF95, 0xAF251AF3B0F025B5)
# Shorter lanes are mirrored. Longer ones read at most 1/64 more without it, and mirroring would
# start each pair of them in the same segment.
_MIN_UNMIRRORED_LANE_BLOCKS = 64


@cache
def _create_lane_orders(lane_count: int) -> IntArray:
    """Return `2 ** _LANE_ORDER_BITS` permutations of the lanes, concatenated."""
    keys = derive_keys(lane_count, np.arange(lane_count << _LANE_ORDER_BITS))
    return keys.reshape(-1, lane_count).argsort(axis=1).ravel()


@cache
def list_multipliers() -> IntArray:
    """Return the first primes above 2 ** 31. They are coprime to every block's row count."""
    primes = (number for number in count(2**31 + 1, 2) if pow(2, number - 1, number) == 1)
    return np.array(list(islice(primes, 1 << _MULTIPLIER_BITS)))


class LayoutV2(Layout):
    """Interleaves lanes. A lane reads a segment's blocks in sequence, and permutes their rows."""

    def __init__(
        self,
        segment_row_counts: IntArray,
        block_count: int,
        key: int,
        stripe_offsets: IntArray,
        lane_count: int,
    ) -> None:
        """`stripe_offsets` has the first position of each stripe, then the end of the last."""
        super().__init__(segment_row_counts, create_permutation(len(segment_row_counts), key))
        self._lane_key, self._row_key = derive_key(key, 1), derive_key(key, 2)
        self._stripe_offsets = stripe_offsets
        self.lane_count = lane_count
        self._lane_lengths, self._long_lane_counts = np.divmod(np.diff(stripe_offsets), lane_count)
        total_lane_count = lane_count * (len(stripe_offsets) - 1)
        self._is_mirrored = block_count < _MIN_UNMIRRORED_LANE_BLOCKS * total_lane_count

    def locate_positions(self, positions: IntArray) -> tuple[IntArray, IntArray]:
        if self.lane_count > 1:
            positions = self._follow_lanes(positions)[0]
        return super().locate_positions(positions)

    def discard_other_positions(self, starts: IntArray, stops: IntArray) -> None:
        if self.lane_count > 1:
            starts = self._stripe_offsets[self._stripe_offsets.searchsorted(starts, "right") - 1]
            stops = self._stripe_offsets[self._stripe_offsets.searchsorted(stops)]
        positions, is_kept = self._segment_positions[:-1], np.zeros(len(self._segment_order), bool)
        firsts = positions.searchsorted(starts, "right") - 1
        is_kept[expand_ranges(firsts, positions.searchsorted(stops) - firsts)] = True
        self._segment_order, self._segment_positions = (
            self._segment_order[is_kept],
            positions[is_kept],
        )

    def get_directions(self, positions: IntArray) -> IntArray | int:
        if self.lane_count > 1 and self._is_mirrored:
            return 1 - 2 * (self._follow_lanes(positions)[1] & 1)
        return 1

    def _follow_lanes(self, positions: IntArray) -> tuple[IntArray, IntArray]:
        """Return each position's offset in the permuted segments, and its lane."""
        stripes = self._stripe_offsets.searchsorted(positions, "right") - 1
        stripe_starts = self._stripe_offsets[stripes]
        lengths, long_counts = self._lane_lengths[stripes], self._long_lane_counts[stripes]
        runs = (positions - stripe_starts) // self.lane_count
        run_starts = stripe_starts + runs * self.lane_count
        run_offsets = positions - run_starts
        orders = (derive_keys(self._lane_key, run_starts) >> 64 - _LANE_ORDER_BITS).view(np.int64)
        lanes = _create_lane_orders(self.lane_count)[orders * self.lane_count + run_offsets]
        lanes = np.where(runs < lengths, lanes, run_offsets)  # The last run can be incomplete.
        if self._is_mirrored:
            # Odd lanes run backward. Two neighbors then need the block on their boundary at the
            # same time, so it is read once.
            runs = np.where(lanes & 1, lengths - (lanes >= long_counts) - runs, runs)
        lane_starts = stripe_starts + lanes * lengths + np.minimum(lanes, long_counts)
        return lane_starts + runs, lanes

    def permute_rows(
        self,
        segment_ids: IntArray,
        block_indices: IntArray,
        block_row_counts: IntArray,
        block_offsets: IntArray,
        first_row_ids: IntArray,
    ) -> IntArray:
        """Apply two swap-or-not rounds and an affine map, which need no table per block."""
        keys = derive_keys(self._row_key, (segment_ids << 32) + block_indices)
        indices = block_offsets
        for multiplier in _SWAP_MULTIPLIERS:
            swap_keys = keys * np.uint64(multiplier)
            partners = ((swap_keys >> 33).view(np.int64) * block_row_counts >> 31) - indices
            partners += (partners >> 63) & block_row_counts
            pair_ids = np.maximum(indices, partners) + 1
            swap_masks = (pair_ids * pair_ids * (swap_keys << 31).view(np.int64)) >> 63
            indices = indices + ((partners - indices) & swap_masks)
        multipliers = list_multipliers()[keys.view(np.int64) & (1 << _MULTIPLIER_BITS) - 1]
        rows: IntArray = (indices * multipliers + (keys >> 8).view(np.int64)) % block_row_counts
        return rows
