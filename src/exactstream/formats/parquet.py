"""Parquet files. docs/stored-formats.md describes how they are cut into blocks."""

from collections.abc import Iterator

from exactstream.formats.base import BlockRecord, FileScan
from exactstream.formats.columnar.decoder import ColumnarDecoder
from exactstream.formats.columnar.partition_columns import scan_with_partition_columns

create_decoder = ColumnarDecoder


def scan_file(scan: FileScan) -> Iterator[BlockRecord]:
    # Scanning needs pyarrow, which most workers never import.
    from exactstream.formats.columnar.parquet_scan import scan_parquet

    return scan_with_partition_columns(scan, scan_parquet)
