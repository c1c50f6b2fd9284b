"""This loader."""

from collections.abc import Iterator

# These imports are otherwise lazy. No loader's imports are timed.
import isal.isal_zlib  # noqa: F401
import pyarrow.compute
import pyarrow.parquet
import zstandard  # noqa: F401

import exactstream
from benchmarks.harness.bad_rows import create_row_filter, create_table_filter, reject_bad_row
from benchmarks.readers.common import BATCH_SIZE, SEED, split_columns
from exactstream import Loader, TransformFactory

pyarrow.array([])  # It imports pandas, if that is installed.
_SCHEMA = pyarrow.schema({"uid": pyarrow.int64(), "text": pyarrow.string()})


def open_batches(location: str, has_filter: bool, setting: str = "", **options) -> Iterator:
    """Unlike those of the peers, this constructor is timed, because it starts the prefetch."""
    transform = reject_bad_row if has_filter else None
    if setting == "factory":
        transform = TransformFactory(create_row_filter)
    if uses_tables := setting == "tables":
        function = TransformFactory(create_table_filter) if has_filter else None
        transform = exactstream.TableTransform(_SCHEMA, function)
    with Loader(
        location, global_batch_size=BATCH_SIZE, seed=SEED, transform=transform, **options
    ) as loader:
        for batch in loader:
            if uses_tables:
                yield batch.table["uid"].to_pylist(), batch.table["text"].to_pylist()
            else:
                yield split_columns(batch.rows)
