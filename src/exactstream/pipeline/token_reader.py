"""Locates the rows of token files in their open blocks, for packing without a transform."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from exactstream.formats.token_blocks import TOKEN_COLUMN, load_token_block
from exactstream.index import Index
from exactstream.order.ragged import EMPTY_INTEGERS, extend_array
from exactstream.order.shuffle import IntArray, compute_offsets
from exactstream.pipeline.scheduler import RowTask
from exactstream.reading.block_cache import OPEN, BlockCache
from exactstream.reading.row_batch import TokenRows, create_object_array

_HAS_BAD_ROWS = -1


class LocatedTokens(NamedTuple):
    """The rows at `offsets` of a task, as ranges of their blocks."""

    offsets: IntArray
    rows: TokenRows

    def merge_rows(self, values: Any) -> TokenRows:
        """Return all rows of the task. `values` holds the tokens of those at other offsets."""
        if len(self.offsets) == len(values):
            return self.rows
        other_offsets = np.delete(np.arange(len(values)), self.offsets)
        rows = self.rows.concatenate_rows([TokenRows.from_list(values[other_offsets].tolist())])
        return rows.take_rows(np.concatenate([self.offsets, other_offsets]).argsort())


class TokenReader:
    """Keeps the row boundaries of open blocks in one array, so that a row needs no Python object.

    A row that ends with `separator_token_id` loses that token here, and packing appends it again.
    Only the prefetch thread calls this class.
    """

    def __init__(
        self, cache: BlockCache, indexes: Mapping[int, Index], separator_token_id: int | None
    ) -> None:
        """The keys of `indexes` are source indices."""
        self._cache = cache
        self._separator_token_id = separator_token_id
        self._is_token_source = np.zeros(max(indexes) + 1, bool)
        self._is_token_source[list(indexes)] = [index.has_token_rows for index in indexes.values()]
        self._has_token_blocks = self._is_token_source.copy()
        self._has_token_blocks[[i for i, index in indexes.items() if index.copy_reader]] = False
        # By entry ID. A row count is 0 until the block is loaded, or `_HAS_BAD_ROWS`.
        self._row_counts = self._first_rows = EMPTY_INTEGERS
        self._buffers: Any = np.empty(0, object)
        self._ranges: IntArray = np.empty((0, 2), np.int64)  # Each row's start and length.
        self._range_count = 0

    def locate_rows(
        self, task: RowTask, offsets: IntArray, row_sources: IntArray
    ) -> tuple[LocatedTokens, IntArray]:
        """Locate the rows at `offsets`. Call this for every task, after opening its blocks.

        Also returns the offsets that must be decoded instead: those of other formats, of shuffled
        copies, of divided rows, and of blocks that are closed or have bad rows.
        """
        self._forget_blocks(task.unopened_ids)
        entry_ids = task.entry_ids[offsets]
        is_located = self._cache.states[entry_ids] == OPEN
        is_located &= self._has_token_blocks[row_sources[offsets]]
        if len(task.divided_offsets):
            is_located &= ~np.isin(offsets, task.divided_offsets)
        if len(new_ids := entry_ids[is_located & (self._row_counts[entry_ids] == 0)]):
            self._load_blocks(np.unique(new_ids))
        is_located &= self._row_counts[entry_ids] > 0
        entry_ids, located_offsets = entry_ids[is_located], offsets[is_located]
        indices = self._first_rows[entry_ids] + task.row_indices[located_offsets]
        starts, lengths = self._ranges.take(indices, axis=0).T
        rows = TokenRows(self._buffers.take(entry_ids), starts, lengths)
        return LocatedTokens(located_offsets, rows), offsets[~is_located]

    def convert_rows(self, values: Any, offsets: IntArray, row_sources: IntArray) -> None:
        """Replace the decoded or transformed token rows at `offsets` with the tokens to pack."""
        for offset in offsets[self._is_token_source[row_sources[offsets]]].tolist():
            if isinstance(tokens := values[offset], dict):
                tokens = tokens[TOKEN_COLUMN]
            token_ids = tokens[TOKEN_COLUMN] if tokens.dtype.names else tokens
            has_separator = len(tokens) and token_ids.item(-1) == self._separator_token_id
            values[offset] = tokens[:-1] if has_separator else tokens

    def _forget_blocks(self, opened_ids: IntArray) -> None:
        """Release the blocks that were closed. The entries `opened_ids` hold new blocks."""
        states = self._cache.states
        if added_count := len(states) - len(self._buffers):
            self._row_counts = extend_array(self._row_counts, len(states))
            self._first_rows = extend_array(self._first_rows, len(states))
            self._buffers = np.concatenate([self._buffers, np.empty(added_count, object)])
        entry_ids = np.append(((states != OPEN) & (self._row_counts != 0)).nonzero(), opened_ids)
        self._row_counts[entry_ids], self._buffers[entry_ids] = 0, None

    def _load_blocks(self, entry_ids: IntArray) -> None:
        blocks, payloads = self._cache.blocks[entry_ids], self._cache.contents[entry_ids]
        buffers, block_ends, has_bad_rows = zip(
            *map(load_token_block, blocks, payloads), strict=True
        )
        row_counts = np.fromiter(map(len, block_ends), np.int64, len(block_ends))
        first_rows, stops = compute_offsets(row_counts)[:-1], np.concatenate(block_ends) + 1
        starts = np.append(0, stops[:-1])
        starts[first_rows] = 0
        lengths = stops - starts
        if self._separator_token_id is not None:
            pairs = zip(buffers, block_ends, strict=True)
            last_tokens = [tokens[ends] if len(tokens) else ends for tokens, ends in pairs]
            lengths -= (np.concatenate(last_tokens) == self._separator_token_id) & (lengths > 0)
        if self._range_count + len(stops) > len(self._ranges):
            self._compact_ranges(len(stops))
        ranges = self._ranges[self._range_count : self._range_count + len(stops)]
        ranges[:, 0], ranges[:, 1] = starts, lengths
        self._first_rows[entry_ids] = self._range_count + first_rows
        self._row_counts[entry_ids] = np.where(has_bad_rows, _HAS_BAD_ROWS, row_counts)
        self._buffers[entry_ids] = create_object_array(buffers)
        self._range_count += len(stops)

    def _compact_ranges(self, added_count: int) -> None:
        """Drop the ranges of released blocks, and make room for at least `added_count` more."""
        entry_ids = (self._row_counts > 0).nonzero()[0]
        offsets = compute_offsets(row_counts := self._row_counts[entry_ids])
        count = self._range_count = offsets.item(-1)
        indices = np.arange(count) + (self._first_rows[entry_ids] - offsets[:-1]).repeat(row_counts)
        ranges = np.empty((3 * (count + added_count) // 2, 2), np.int64)
        ranges[:count] = self._ranges.take(indices, axis=0)
        self._ranges, self._first_rows[entry_ids] = ranges, offsets[:-1]
