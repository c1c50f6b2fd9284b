"""The layout of order version 1, which jobs keep if their first checkpoint has it."""

import numpy as np

from exactstream.order.layout_base import Layout
from exactstream.order.shuffle import IntArray, create_permutation, derive_key, group_indices


class LayoutV1(Layout):
    """Permutes the segments, the blocks in each segment and the rows in each block."""

    permutes_blocks = True

    def __init__(self, segment_row_counts: IntArray, seed: int, epoch: int) -> None:
        self._key = derive_key(0, seed, epoch)
        super().__init__(segment_row_counts, create_permutation(len(segment_row_counts), self._key))

    def get_block_order(self, segment_id: int, block_count: int) -> IntArray:
        return create_permutation(block_count, derive_key(self._key, segment_id << 32))

    def permute_rows(
        self,
        segment_ids: IntArray,
        block_indices: IntArray,
        block_row_counts: IntArray,
        block_offsets: IntArray,
        first_row_ids: IntArray,
    ) -> IntArray:
        block_ids = (segment_ids << 32) + block_indices + 1
        row_indices = np.empty_like(block_offsets)
        for indices in group_indices(block_ids):
            key = derive_key(self._key, block_ids.item(indices[0]))
            row_order = create_permutation(block_row_counts.item(indices[0]), key)
            row_indices[indices] = row_order[block_offsets[indices]]
        return row_indices
