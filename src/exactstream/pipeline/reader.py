"""Performs the scheduler's reads, opens its blocks and decodes their rows."""

import pickle
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np

from exactstream.index import Block, Index
from exactstream.order.shuffle import IntArray, group_indices
from exactstream.pipeline.block_cache import ABSENT, EXTRACTED, OPEN, BlockCache
from exactstream.pipeline.read_queue import ReadRequest

DecodedRows = tuple[list[Any], dict[int, Exception]]  # A row with an error is None.


def _fetch_blocks(index: Index, blocks: list[Block]) -> list[Any]:
    """Return each block's payload, or the error to raise when a task needs the block."""
    try:
        return [index.fetch_block(block) for block in blocks]
    except Exception as error:
        return [error] * len(blocks)


class BlockReader:
    """Owns the contents of a `BlockCache`. Only the prefetch thread calls it."""

    def __init__(self, indexes: Mapping[int, Index], cache: BlockCache) -> None:
        """The keys of `indexes` are source indices."""
        self._indexes = indexes
        self._cache = cache

    def prepare_read(self, request: ReadRequest) -> Callable[[], Any]:
        """Return a function that any thread may call for the result of `request`."""
        index = self._indexes[request.source_index]
        if request.page_id is not None:
            return partial(index.read_page, request.page_id)
        return partial(_fetch_blocks, index, self._cache.blocks[request.entry_ids].tolist())

    def get_block(self, entry_id: int) -> Block:
        block: Block = self._cache.blocks[entry_id]
        return block

    def open_blocks(self, entry_ids: IntArray) -> None:
        """Open stored blocks, and read and open absent ones. Raises the error of a failed read."""
        cache = self._cache
        for entry_id in entry_ids.tolist():
            if cache.states[entry_id] == ABSENT:
                index = self._indexes[cache.get_source_index(entry_id)]
                cache.contents[entry_id] = index.fetch_block(cache.blocks[entry_id])
            elif isinstance(error := cache.contents[entry_id], Exception):
                raise error
        cache.set_state(entry_ids, OPEN, cache.decoded_sizes[entry_ids])

    def decode_rows(self, entry_ids: IntArray, row_indices: IntArray) -> DecodedRows:
        """Return new objects for rows of open blocks, and for planned rows of extracted ones."""
        cache, errors = self._cache, {}
        rows: list[Any] = [None] * len(entry_ids)
        for offsets in group_indices(entry_ids):
            entry_id = entry_ids.item(offsets[0])
            content, indices = cache.contents[entry_id], row_indices[offsets]
            if cache.states[entry_id] == EXTRACTED:
                values = [content[row_index] for row_index in indices.tolist()]
                failed = {
                    i: value for i, value in enumerate(values) if isinstance(value, Exception)
                }
                values = [None if i in failed else value() for i, value in enumerate(values)]
            else:
                index = self._indexes[cache.get_source_index(entry_id)]
                block_rows = index.open_block(cache.blocks[entry_id], content, indices)
                values, failed = block_rows.decode_rows(0, len(indices))
            for offset, row in zip(offsets.tolist(), values, strict=True):
                rows[offset] = row
            errors.update({offsets.item(i): error for i, error in failed.items()})
        return rows, errors

    def extract_block(self, entry_id: int, row_indices: IntArray) -> None:
        """Close a block, and keep the rows at `row_indices` in pickled form."""
        row_indices, block = np.unique(row_indices), self.get_block(entry_id)
        index = self._indexes[self._cache.get_source_index(entry_id)]
        rows, errors = self.decode_rows(np.full(len(row_indices), entry_id), row_indices)
        loaders: dict[int, Callable[[], Any] | Exception] = {}
        byte_count = 0
        for offset, (row_index, row) in enumerate(zip(row_indices.tolist(), rows, strict=True)):
            load_row = partial(index.read_row, block.first_row_id + row_index)
            with suppress(RecursionError):
                load_row = partial(pickle.loads, data := pickle.dumps(row, protocol=5))
                byte_count += len(data)
            loaders[row_index] = errors.get(offset) or load_row
        self._cache.extract_block(entry_id, loaders, byte_count)
