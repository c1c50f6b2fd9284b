"""This loader."""

from collections.abc import Iterator

# These imports are otherwise lazy. No loader's imports are timed.
import isal.isal_zlib  # noqa: F401
import pyarrow.parquet  # noqa: F401
import zstandard  # noqa: F401

from benchmarks.harness.bad_rows import create_row_filter, reject_bad_row
from benchmarks.readers.common import BATCH_SIZE, SEED, split_columns
from exactstream import Loader, TransformFactory


def open_batches(location: str, has_filter: bool, is_factory=False, **options) -> Iterator:
    """Unlike those of the peers, this constructor is timed, because it starts the prefetch."""
    transform = reject_bad_row if has_filter else None
    if is_factory:
        transform = TransformFactory(create_row_filter)
    with Loader(
        location, global_batch_size=BATCH_SIZE, seed=SEED, transform=transform, **options
    ) as loader:
        for batch in loader:
            yield split_columns(batch.rows)
