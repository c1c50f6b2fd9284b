"""A rank's queues. A *queue* is the sequence of positions that one source has in one split."""

from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from exactstream.order.ragged import EMPTY_INTEGERS, expand_ranges, extend_array
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.order.splits import Ranges
from exactstream.order.state import SourceCursors

# The columns of a cursor matrix. The last counts the bad rows passed in this run and pass.
CURSOR, TOKEN_OFFSET, TOKEN_CHECKSUM, DELIVERED_MASK, BAD_ROW_COUNT = range(5)
CURSOR_RECORD = f"V{8 * (BAD_ROW_COUNT + 1)}"  # The dtype of a whole row of that matrix.


def restart_cursors(cursors: IntArray) -> None:
    """Move rows of a cursor matrix to the first position that a `Tail` has given their queues."""
    masks = cursors[:, DELIVERED_MASK].tolist()
    cursors[:, CURSOR] += np.fromiter(map(int.bit_count, masks), np.int64)
    cursors[:, TOKEN_OFFSET:BAD_ROW_COUNT] = 0


class CursorSnapshot(NamedTuple):
    """The cursors of a rank's queues between two steps. Its arrays never change."""

    shape: tuple[int, int]  # The numbers of sources and of owned splits.
    cells: IntArray  # Each queue's flat index in a matrix of that shape.
    values: IntArray  # A cursor matrix, with a row per queue.

    def list_cursors(self) -> list[SourceCursors]:
        """Return each source's cursors for all owned splits, as a checkpoint stores them."""
        dense = np.zeros((BAD_ROW_COUNT, self.shape[0] * self.shape[1]), np.int64)
        dense[:, self.cells] = self.values[:, :BAD_ROW_COUNT].T
        columns = dense.reshape(BAD_ROW_COUNT, *self.shape).swapaxes(0, 1).tolist()
        return list(map(SourceCursors.from_columns, columns))

    def advance_cursors(self, queue_ids: IntArray, values: IntArray) -> "CursorSnapshot":
        """Return a snapshot in which each of `queue_ids` has its last row of `values`."""
        advanced = self.values.copy()
        advanced.view(CURSOR_RECORD).put(queue_ids, values.view(CURSOR_RECORD))
        return CursorSnapshot(self.shape, self.cells, advanced)


class QueueTable:
    """Numbers the queues that have had positions or slots. Each array has an entry per queue ID.

    An *index* counts a queue's positions from the start of its source's pass.

    Attributes:
        source_indices: The source of each queue.
        lengths: The number of positions, consumed or not.
        cursors: The cursor matrix after the last assembled round.
    """

    def __init__(self, source_count: int, column_count: int) -> None:
        """A *column* is an index into the rank's split IDs."""
        self.source_indices = self.lengths = self._cells = EMPTY_INTEGERS
        self.cursors: IntArray = np.zeros((0, BAD_ROW_COUNT + 1), np.int64)
        self._shape = (source_count, column_count)
        self._queue_ids = np.full(self._shape, -1, np.int32)
        self._ranges: list[Ranges] = []
        # All ranges are laid end to end. Replaced ones remain until `_max_range_count` is reached.
        self._range_offsets: IntArray = np.zeros(1, np.int64)
        self._range_shifts = self._queue_offsets = EMPTY_INTEGERS
        self._max_range_count = 0

    def __len__(self) -> int:
        return len(self._ranges)

    def add_queues(self, source_index: int, columns: IntArray) -> None:
        """Create the missing queues of a source in the distinct `columns`, without positions."""
        columns = columns[self._queue_ids[source_index, columns] < 0]
        if len(columns):
            queue_count = len(self) + len(columns)
            self._queue_ids[source_index, columns] = np.arange(len(self), queue_count)
            self._ranges += [()] * len(columns)
            self._cells = np.concatenate([self._cells, source_index * self._shape[1] + columns])
            self.source_indices = self._cells // self._shape[1]
            self.lengths = extend_array(self.lengths, queue_count)
            self.cursors = extend_array(self.cursors, queue_count)
            self._queue_offsets = extend_array(self._queue_offsets, queue_count)

    def find_queue_ids(self, source_indices: IntArray | int, columns: IntArray) -> IntArray:
        queue_ids: IntArray = self._queue_ids[source_indices, columns].astype(np.int64)
        return queue_ids

    def list_queues(self, source_index: int) -> tuple[IntArray, IntArray]:
        """Return the IDs and the columns of a source's queues, by ascending column."""
        columns = (self._queue_ids[source_index] >= 0).nonzero()[0]
        return self.find_queue_ids(source_index, columns), columns

    def set_ranges(self, queue_ids: IntArray, tables: Sequence[Ranges]) -> None:
        for queue_id, ranges in zip(queue_ids.tolist(), tables, strict=True):
            self._ranges[queue_id] = ranges
        if len(self._range_shifts) <= self._max_range_count:
            self._append_ranges(queue_ids, tables)
        else:
            self._range_offsets, self._range_shifts = self._range_offsets[:1], EMPTY_INTEGERS
            self._append_ranges(np.arange(len(self)), self._ranges)
            self._max_range_count = 2 * len(self._range_shifts) + len(self)

    def list_positions(self, queue_ids: IntArray, indices: IntArray, counts: IntArray) -> IntArray:
        """Concatenate `counts[i]` positions of each queue, from `indices[i]` on."""
        offsets = expand_ranges(self._queue_offsets[queue_ids] + indices, counts)
        offsets += self._range_shifts[self._range_offsets[1:].searchsorted(offsets, "right")]
        return offsets

    def find_delivered_rows(
        self, queue_ids: IntArray, indices: IntArray, counts: IntArray
    ) -> IntArray:
        """Return the offsets in `list_positions` of the rows delivered ahead of the cursors."""
        if not (masks := self.cursors[queue_ids, DELIVERED_MASK]).any():
            return EMPTY_INTEGERS
        bits = expand_ranges(indices - self.cursors[queue_ids, CURSOR], counts)
        return np.flatnonzero(masks.repeat(counts) >> np.minimum(bits, 63) & 1)

    def list_ranges(self, source_index: int) -> IntArray:
        """Return the starts and the stops of the positions that a source's queues have."""
        tables = map(self._ranges.__getitem__, self.list_queues(source_index)[0].tolist())
        return np.array(list(chain.from_iterable(tables)), np.int64).reshape(-1, 2).T

    def create_snapshot(self) -> CursorSnapshot:
        return CursorSnapshot(self._shape, self._cells, self.cursors.copy())

    def _append_ranges(self, queue_ids: IntArray, tables: Sequence[Ranges]) -> None:
        bounds = np.fromiter(chain.from_iterable(chain.from_iterable(tables)), np.int64)
        offsets = self._range_offsets[-1] + compute_offsets(bounds[1::2] - bounds[::2])
        queue_offsets = offsets[compute_offsets(np.fromiter(map(len, tables), np.int64))]
        self._queue_offsets[queue_ids] = queue_offsets[:-1]
        self.lengths[queue_ids] = np.diff(queue_offsets)
        self._range_offsets = np.concatenate([self._range_offsets, offsets[1:]])
        self._range_shifts = np.concatenate([self._range_shifts, bounds[::2] - offsets[:-1]])
