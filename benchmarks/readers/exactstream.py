"""This loader."""

from collections.abc import Iterator

# These imports are otherwise lazy. No loader's imports are timed.
import isal.isal_zlib  # noqa: F401
import pyarrow.compute
import pyarrow.parquet
import zstandard  # noqa: F401

import exactstream
from benchmarks.harness.bad_rows import create_row_filter, create_table_filter
from benchmarks.readers.common import BATCH_SIZE, SEED, split_columns
from exactstream import Loader, TransformFactory

_SCHEMA = pyarrow.schema({"uid": pyarrow.int64(), "text": pyarrow.string()})


def open_batches(location: str, has_filter: bool, uses_tables: bool = False, **options) -> Iterator:
    """Unlike those of the peers, this constructor is timed, because it starts the prefetch."""
    create_filter = create_table_filter if uses_tables else create_row_filter
    transform = TransformFactory(create_filter) if has_filter else None
    if uses_tables:
        transform = exactstream.TableTransform(_SCHEMA, transform)
    with Loader(
        location, global_batch_size=BATCH_SIZE, seed=SEED, transform=transform, **options
    ) as loader:
        for batch in loader:
            if uses_tables:
                yield batch.table["uid"].to_pylist(), batch.table["text"].to_pylist()
            else:
                yield split_columns(batch.rows)
