"""An open block as arrays, so that one call decodes rows of many blocks."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, Protocol, TypeAlias

from exactstream.formats.base import Block, IntArray, Payload

_LONG_ROW_BYTES = 2000

DecodedRows: TypeAlias = tuple[list[Any], dict[int, Exception]]
"""Rows, and the errors of the bad ones by list index. A bad row is None."""


class RowCodec(Protocol):
    """Decodes the rows of all blocks whose `RowTable` names this object."""

    def decode_rows(self, contents: Sequence[Any], records: IntArray) -> DecodedRows:
        """Create a row from each record and its block's content. `MemoryError` propagates."""


class RowTable(NamedTuple):
    """Open blocks that share a codec. Each list has an item per block."""

    codec: RowCodec
    keys: Sequence[int]
    contents: Sequence[Any]
    row_counts: Sequence[int]
    byte_counts: Sequence[int]  # The memory of each content.
    records: IntArray  # A matrix with a row per row of each block. The codec defines its columns.


FetchedBlocks: TypeAlias = Iterable[tuple[int, Block, Payload]]
"""Blocks with their payloads, each after a key that the caller chooses."""

StoreBuffer: TypeAlias = Callable[[int, Any], tuple[Any, int]]
"""Takes a block's key and bytes to keep. See `Arena.store_buffer`."""

OpenTables: TypeAlias = Callable[[FetchedBlocks, StoreBuffer], list[RowTable]]
"""The optional method `open_tables` of a `BlockDecoder`. It takes at least one block."""


def _keep_buffer(_key: int, data: Any) -> tuple[Any, int]:
    return data, 0


def select_store(block: Block, store_buffer: StoreBuffer) -> StoreBuffer:
    """Return `store_buffer`, unless the block's rows are too long for its copy to save time."""
    has_long_rows = block.decoded_byte_count >= _LONG_ROW_BYTES * block.row_count
    return _keep_buffer if has_long_rows else store_buffer


def open_table_rows(
    open_tables: OpenTables, block: Block, payload: Payload, row_order: IntArray
) -> "TableRows":
    """Implement `BlockDecoder.open_block` for a decoder that has `open_tables`."""
    (table,) = open_tables([(0, block, payload)], _keep_buffer)
    return TableRows(table, row_order)


class TableRows(NamedTuple):
    """Implements `BlockRows` for a `RowTable` of one block."""

    table: RowTable
    row_order: IntArray

    def decode_rows(self, start: int, stop: int) -> DecodedRows:
        records = self.table.records.take(self.row_order[start:stop], axis=0)
        return self.table.codec.decode_rows([self.table.contents[0]] * len(records), records)
