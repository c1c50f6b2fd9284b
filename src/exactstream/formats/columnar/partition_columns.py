"""Adds the columns that a table's manifest holds instead of its Parquet files."""

from collections.abc import Callable, Iterator

import msgspec

from exactstream.formats.base import BlockRecord, FileScan
from exactstream.formats.columnar.layout import (
    ColumnKind,
    ColumnSchema,
    ConstantColumn,
    ShardSchema,
)

_decode_raw_list = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode


def scan_with_partition_columns(
    scan: FileScan, scan_blocks: Callable[[FileScan], Iterator[BlockRecord]]
) -> Iterator[BlockRecord]:
    """Yield the blocks of `scan_blocks`, each with the partition values that the file lacks."""
    values = dict(scan.table_entry.partition_values)
    constants = None
    for record in scan_blocks(scan):
        if constants is None:
            schema = msgspec.msgpack.decode(scan.file_context, type=ShardSchema)
            names = [name for name in values if name not in (c.name for c in schema.columns)]
            if constants := [ConstantColumn(0, values[name]) for name in names]:
                schema.columns.extend(ColumnSchema(name, ColumnKind.OTHER) for name in names)
                scan.file_context = msgspec.msgpack.encode(schema)
        if constants:
            record.context = msgspec.msgpack.encode(_decode_raw_list(record.context) + constants)
        yield record
