"""Reads the first rows of a Parquet or Arrow file without indexing it."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any

import pyarrow as pa

from exactstream.formats.columnar import arrays
from exactstream.formats.columnar.arrow_scan import open_batches
from exactstream.formats.columnar.parquet_chunks import open_parquet_file
from exactstream.formats.columnar.source import SourceFile


def read_first_rows(
    format_name: str, size: int, read_range: Callable[[int, int], bytes], row_count: int
) -> list[dict[str, Any]]:
    """Return the good rows among the first `row_count`. Raises `DataError` for a damaged file."""
    source, rows = SourceFile(size, read_range), []
    with source.report_damage(format_name):
        if format_name == "parquet":
            file = open_parquet_file(source, buffer_size=1 << 20)
            batches = file.iter_batches(row_count, use_threads=False)
        else:
            _, batches = open_batches(source)
        while row_count > 0 and (batch := next(batches, None)) is not None:
            for array in batch.columns:
                arrays.validate_structure(array)
            schema = arrays.normalize_schema(batch.schema)
            columns = list(map(arrays.cast_array, batch.columns, schema.types))
            batch = pa.record_batch(columns, schema=schema)
            for index in range(min(row_count, len(batch))):
                with suppress(ValueError, ArithmeticError):
                    rows += batch.slice(index, 1).to_pylist()
            row_count -= len(batch)
    return rows
