"""The mapping of positions to rows that all order versions share."""

from collections.abc import Callable, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from exactstream.order.shuffle import IntArray, compute_offsets


class RowLocations(NamedTuple):
    """The result of `Layout.locate_rows`. Each array has one entry per position."""

    block_indices: IntArray  # In the segment.
    block_offsets: IntArray  # Before `permute_rows`. A lane visits consecutive ones.
    row_indices: IntArray  # In the block.
    stored_positions: IntArray


class Layout:
    """Maps the positions of one epoch of a source to its rows. All methods are pure.

    This class follows the stored positions, which are the row IDs unless the index has a shuffled
    copy. Its subclasses give other orders.
    """

    lane_count = 1  # How many blocks consecutive positions alternate among.
    permutes_blocks = False  # Whether `get_block_order` differs from the identity.

    def __init__(self, segment_row_counts: IntArray, segment_order: IntArray | None = None) -> None:
        if segment_order is None:
            segment_order = np.arange(len(segment_row_counts))
        self._segment_order = segment_order.astype(np.int32)
        self._segment_positions = compute_offsets(segment_row_counts[segment_order])

    @property
    def byte_count(self) -> int:
        """The memory of the arrays, with those of an inner layout."""
        return sum(
            value.byte_count if isinstance(value, Layout) else getattr(value, "nbytes", 0)
            for value in vars(self).values()
        )

    @cached_property
    def _segment_starts(self) -> IntArray:
        return compute_offsets(np.diff(self._segment_positions)[self._segment_order.argsort()])

    def locate_positions(self, positions: IntArray) -> tuple[IntArray, IntArray]:
        """Return each position's segment ID, and its offset in that segment's ordered blocks."""
        indices = self._segment_positions.searchsorted(positions, "right") - 1
        segment_ids = self._segment_order[indices].astype(np.int64)
        return segment_ids, positions - self._segment_positions[indices]

    def discard_other_positions(self, starts: IntArray, stops: IntArray) -> None:
        """Free memory. `locate_rows` is then invalid, and so are positions outside these ranges."""

    def get_directions(self, positions: IntArray) -> IntArray | int:
        """Return 1 where a lane runs forward through its segment, -1 for backward, or else 0."""
        return 0 if self.permutes_blocks else 1

    def get_block_order(self, segment_id: int, block_count: int) -> IntArray:
        """Return a segment's block indices in the order that its offsets run through them."""
        return np.arange(block_count)

    def permute_rows(
        self,
        segment_ids: IntArray,
        block_indices: IntArray,
        block_row_counts: IntArray,
        block_offsets: IntArray,
        block_positions: IntArray,
    ) -> IntArray:
        """Return the row index in its block for each offset. All arrays have the same length."""
        return block_offsets

    def locate_rows(
        self,
        segment_ids: IntArray,
        offsets: IntArray,
        get_block_row_counts: Callable[[int], Sequence[int] | IntArray],
    ) -> RowLocations:
        """Complete a non-empty result of `locate_positions`.

        `get_block_row_counts` is called once with each distinct segment ID.
        """
        distinct_ids, segment_indices = np.unique(segment_ids, return_inverse=True)
        tables = {i: get_block_row_counts(i) for i in distinct_ids.tolist()}
        block_counts = np.array([len(table) for table in tables.values()])
        first_blocks = compute_offsets(block_counts)[:-1]
        # The blocks of all these segments form one table, so that one search finds them.
        row_counts = np.concatenate(list(tables.values()), dtype=np.int64)
        order = np.concatenate([self.get_block_order(i, len(t)) for i, t in tables.items()])
        order += first_blocks.repeat(block_counts)
        ordered_starts, starts = compute_offsets(row_counts[order]), compute_offsets(row_counts)
        first_blocks = first_blocks[segment_indices]
        offsets = offsets + ordered_starts[first_blocks]
        order_indices = ordered_starts.searchsorted(offsets, "right") - 1
        blocks = order[order_indices]
        block_indices = blocks - first_blocks
        offsets -= ordered_starts[order_indices]
        block_positions = self._segment_starts[segment_ids] + starts[blocks] - starts[first_blocks]
        row_indices = self.permute_rows(
            segment_ids, block_indices, row_counts[blocks], offsets, block_positions
        )
        return RowLocations(block_indices, offsets, row_indices, block_positions + row_indices)
