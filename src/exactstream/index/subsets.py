"""Selects the rows of `Source(subset=)`. Changing a result here requires a new order version.

A file's rows are cut into *chunks*, of which only the last is short. The rows of a chunk get evenly
spaced values from 0 to 1, rotated by a hash of the path and the chunk. A subset therefore has its
share of each chunk, in one or two ranges. See journal/changing-a-job.md.
"""

from collections.abc import Sequence

import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.index.file_table import IndexedFile
from exactstream.order.ragged import expand_ranges
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import compute_offsets, derive_keys

# Shorter chunks would waste more of the blocks at the ends of each range.
_CHUNK_LENGTH = 131_072
_VALUE_BITS = 40


def select_subset(files: Sequence[IndexedFile], subset: tuple[float, float]) -> RowRanges:
    """Return the row IDs whose value is at least `subset[0]` and below `subset[1]`."""
    row_counts = np.array([file.row_count for file in files], np.int64)
    path_keys = np.array([xxh3_64_intdigest(file.path.encode()) >> 2 for file in files], np.int64)
    file_offsets, chunk_counts = compute_offsets(row_counts), -(-row_counts // _CHUNK_LENGTH)
    chunks = expand_ranges(np.zeros_like(chunk_counts), chunk_counts)
    first_row_ids = file_offsets[:-1].repeat(chunk_counts) + chunks * _CHUNK_LENGTH
    lengths = np.minimum(_CHUNK_LENGTH, file_offsets[1:].repeat(chunk_counts) - first_row_ids)
    keys = derive_keys(0, path_keys.repeat(chunk_counts) + chunks)
    rotations = (keys >> 64 - _VALUE_BITS).view(np.int64)
    # The second row describes the part of a range that wraps around to the chunk's start.
    rotations = np.stack([rotations, rotations - (1 << _VALUE_BITS)])
    starts, stops = (
        ((rotations + round(bound * 2**_VALUE_BITS)) * lengths >> _VALUE_BITS).clip(0, lengths)
        + first_row_ids
        for bound in subset
    )
    return RowRanges(starts.ravel(), stops.ravel())
