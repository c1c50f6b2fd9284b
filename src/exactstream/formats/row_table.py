"""An open block as arrays, so that one call decodes rows of many blocks."""

from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol, TypeAlias

from exactstream.formats.base import IntArray

DecodedRows: TypeAlias = tuple[list[Any], dict[int, Exception]]
"""Rows, and the errors of the bad ones by list index. A bad row is None."""


class RowCodec(Protocol):
    """Decodes the rows of all blocks whose `RowTable` names this object."""

    def decode_rows(self, contents: Sequence[Any], records: IntArray) -> DecodedRows:
        """Create a row from each record and its block's content. `MemoryError` propagates."""


class RowTable(NamedTuple):
    """What the optional method `open_table(block, payload)` of a `BlockDecoder` returns."""

    codec: RowCodec
    content: Any
    records: IntArray  # A matrix with a row per row of the block. Its width depends on the codec.
    byte_count: int  # The memory that `content` keeps alive.


class TableRows(NamedTuple):
    """Implements `BlockRows` for a `RowTable`."""

    table: RowTable
    row_order: IntArray

    def decode_rows(self, start: int, stop: int) -> DecodedRows:
        records = self.table.records.take(self.row_order[start:stop], axis=0)
        return self.table.codec.decode_rows([self.table.content] * len(records), records)
