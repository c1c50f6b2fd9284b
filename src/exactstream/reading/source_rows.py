"""Reads rows by ID, outside the job's order, and keeps copies that a transform cannot modify."""

import pickle
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

import numpy as np

from exactstream.formats.images import pickle_rows
from exactstream.formats.value_encoding import decode_value, encode_value
from exactstream.index import Block, Index

_MAX_CONTENT_BYTES = 64 << 10  # Of the rows in one message. Larger ones are read from the store.


class SourceRow:
    """A decoded row that can be transformed repeatedly, or the error of decoding it."""

    def __init__(
        self, index: Index, row_id: int, epoch: int, row: Any, error: Exception | None = None
    ) -> None:
        self.row_id = row_id
        self.epoch = epoch
        self.decode_error = error
        self._index = index
        self._pickled_row = b""
        with suppress(RecursionError):  # `copy_row` then decodes the row again.
            self._pickled_row = pickle_rows(row)

    @property
    def byte_count(self) -> int:
        return len(self._pickled_row) or _MAX_CONTENT_BYTES

    def copy_row(self) -> Any:
        if self._pickled_row:
            return pickle.loads(self._pickled_row)
        return self._index.read_row(self.row_id)

    def describe_location(self) -> str:
        return describe_row(self._index, self.row_id)


def describe_row(index: Index, row_id: int, block: Block | None = None) -> str:
    """See `Index.locate_row`."""
    path, row_index = index.locate_row(row_id, block)
    return f"row {row_index} of {path!r} (row ID {row_id})"


def read_rows(index: Index, row_ids: Sequence[int], epoch: int) -> Iterator[SourceRow]:
    """Yield the distinct rows `row_ids` on demand. Neighbors in one block share its read.

    Rows that the source excludes, or that are outside its subset, are neither read nor yielded.
    """
    index.load_rows(row_ids)
    row_ids = index.selection.filter_row_ids(row_ids)
    positions = index.row_map.find_stored_positions(np.array(row_ids, np.int64))
    start = 0
    while start < len(row_ids):
        block = index.find_stored_block(positions.item(start))
        indices = positions[start:] - block.stored_position
        count = int(np.append((indices >= 0) & (indices < block.row_count), False).argmin())
        block_rows = index.read_block(block)
        for offset in range(count):
            rows, errors = block_rows.take_rows(indices[offset : offset + 1]).decode_rows()
            yield SourceRow(index, row_ids[start + offset], epoch, rows[0], errors.get(0))
        start += count


def encode_content(rows: Sequence[SourceRow], max_byte_count: int = _MAX_CONTENT_BYTES) -> bytes:
    """Encode rows for another worker. Return b"" if they are too large or would change type."""
    is_small = sum(row.byte_count for row in rows) < max_byte_count
    if not is_small or any(row.decode_error for row in rows):
        return b""
    try:
        return encode_value([row.copy_row() for row in rows])
    except TypeError:
        return b""


def decode_content(
    index: Index, row_ids: Sequence[int], epoch: int, content: bytes
) -> list[SourceRow]:
    values = decode_value(content)
    return [SourceRow(index, i, epoch, row) for i, row in zip(row_ids, values, strict=True)]
