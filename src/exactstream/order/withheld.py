"""Applies `JobState.withheld_rows` to one rank's rows.

A row of which only some tokens are withheld counts as a shorter row. Token offsets in cursors and
tails then count only its remaining tokens, and `expand_fragments` converts them to offsets in the
whole row. A row's tokens are delivered in order, so the offsets that a checkpoint stored earlier
precede all withheld tokens and stay valid.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from exactstream.order.packing.sequences import Fragments
from exactstream.order.row_ranges import RowRanges, decode_ascending
from exactstream.order.shuffle import IntArray
from exactstream.order.state import JobState

_ALL_TOKENS = RowRanges(np.array([0]), np.array([1 << 62]))


class WithheldRowTable:
    """Finds the withheld rows of each source's current epoch. It is false if there are none.

    Its methods take the source index and the row ID of each of some rows.
    """

    def __init__(self, state: JobState, source_epochs: IntArray) -> None:
        """The caller updates `source_epochs` in place."""
        indices = {source.settings.name: i for i, source in enumerate(state.phase.sources)}
        entries = {
            (indices[rows.source], rows.epoch): rows
            for rows in state.withheld_rows
            if rows.source in indices
        }
        self._source_epochs = source_epochs
        self._row_ids = {key: decode_ascending(rows.row_ids) for key, rows in entries.items()}
        self._token_ranges = {
            key: np.array(rows.token_ranges, np.int64).reshape(-1, 5)
            for key, rows in entries.items()
        }

    def __bool__(self) -> bool:
        return bool(self._row_ids)

    def contains_rows(self, sources: IntArray, row_ids: IntArray) -> NDArray[np.bool_]:
        """Return whether each row is withheld completely."""
        is_withheld = np.zeros(len(row_ids), bool)
        for key, offsets in self._group_rows(sources):
            is_withheld[offsets] = _count_occurrences(self._row_ids[key], row_ids[offsets]) > 0
        return is_withheld

    def iterate_ranges(
        self, sources: IntArray, row_ids: IntArray
    ) -> Iterator[tuple[int, IntArray]]:
        """Yield the offset of each partly withheld row, with a column for each of its ranges.

        A column has the start and the stop, and the checksum and length that the row had then.
        """
        for key, offsets in self._group_rows(sources):
            table = self._token_ranges[key]
            for offset in offsets[_count_occurrences(table[:, 0], row_ids[offsets]) > 0].tolist():
                yield offset, table[table[:, 0] == row_ids[offset], 1:].T

    def expand_fragments(self, sources: IntArray, fragments: Fragments) -> Fragments:
        """Return `fragments` with offsets in whole rows, divided wherever tokens are withheld."""
        bounds, counts = {}, np.ones_like(sources)
        for index, ranges in self.iterate_ranges(sources, fragments.row_ids):
            numbers = fragments.token_offsets[index] + np.arange(fragments.lengths[index])
            offsets = _ALL_TOKENS.subtract_rows(RowRanges(*ranges[:2])).find_row_ids(numbers)
            bounds[index] = RowRanges(offsets, offsets + 1).bounds
            counts[index] = len(bounds[index]) // 2
        expanded = Fragments(*(values.repeat(counts, axis=0) for values in fragments))
        for index, parts in bounds.items():
            selection = counts[:index].sum() + np.arange(counts[index])
            expanded.token_offsets[selection] = parts[::2]
            expanded.lengths[selection] = lengths = parts[1::2] - parts[::2]
            expanded.sequence_offsets[selection] += lengths.cumsum() - lengths
        return expanded

    def _group_rows(self, sources: IntArray) -> Iterator[tuple[tuple[int, int], IntArray]]:
        """Yield each source and epoch that has withheld rows, with the offsets of its rows."""
        for source in np.unique(sources).tolist():
            if (key := (source, self._source_epochs.item(source))) in self._row_ids:
                yield key, (sources == source).nonzero()[0]


def _count_occurrences(sorted_ids: IntArray, row_ids: IntArray) -> IntArray:
    return sorted_ids.searchsorted(row_ids, "right") - sorted_ids.searchsorted(row_ids)
