"""The layout of a source with a `subset`, whose positions cover only the subset's rows."""

from collections.abc import Callable

import numpy as np

from exactstream.order.layout_base import Layout
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import IntArray


class SubsetLayout(Layout):
    """Applies another layout to segments that are shortened to the stored positions `subset`."""

    def __init__(
        self,
        segment_row_counts: IntArray,
        subset: RowRanges,
        create_inner_layout: Callable[[IntArray], Layout],
        first_position: int = 0,
    ) -> None:
        """A `first_position` above 0 needs an inner layout with one lane."""
        super().__init__(segment_row_counts)
        first_numbers = subset.count_rows_before(self._segment_starts)
        self._used_segment_ids = np.diff(first_numbers).nonzero()[0]
        self._first_numbers = first_numbers[self._used_segment_ids]
        self._inner = create_inner_layout(np.diff(first_numbers)[self._used_segment_ids])
        self._subset, self._first_position = subset, first_position
        self.lane_count = self._inner.lane_count

    def locate_positions(self, positions: IntArray) -> tuple[IntArray, IntArray]:
        indices, offsets = self._inner.locate_positions(positions - self._first_position)
        stored_positions = self._subset.find_row_ids(self._first_numbers[indices] + offsets)
        segment_ids = self._used_segment_ids[indices]
        return segment_ids, stored_positions - self._segment_starts[segment_ids]

    def get_directions(self, positions: IntArray) -> IntArray | int:
        return self._inner.get_directions(positions)

    def permute_rows(
        self,
        segment_ids: IntArray,
        block_indices: IntArray,
        block_row_counts: IntArray,
        block_offsets: IntArray,
        block_positions: IntArray,
    ) -> IntArray:
        """Permute only the rows that each block has in the subset."""
        subset = self._subset
        first_numbers = subset.count_rows_before(block_positions)
        row_counts = subset.count_rows_before(block_positions + block_row_counts) - first_numbers
        offsets = subset.count_rows_before(block_positions + block_offsets) - first_numbers
        offsets = self._inner.permute_rows(
            segment_ids, block_indices, row_counts, offsets, first_numbers
        )
        return subset.find_row_ids(first_numbers + offsets) - block_positions
