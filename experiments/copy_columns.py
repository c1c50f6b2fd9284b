"""Compares the row-major copy of Parquet files with columnar blocks, through the real loader.

Usage: python -m experiments.copy_columns POOL_DIRECTORY CORPUS

The columnar copy is imitated by shuffled Parquet files with zstd row groups of about 256 KiB, which
are read in place. Each row gets an `html` column of twice its text's size, which the job omits.
"""

import sys
import tempfile
import time
import zlib
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.reference_job.corpus import DocumentPool
from exactstream import Loader, build_index
from experiments.copy_encodings import create_rows

BLOCK_BYTES = 256 << 10
COLUMNS = ["uid", "text"]
DESIGNS = {
    "columnar": {"prefer_in_place": True},
    "row-major, all columns": {"always_copy": True},
    "row-major, selected columns": {"columns": COLUMNS},
}


def compute_checksum(rows):
    return sum(zlib.crc32(row["text"].encode(), row["uid"]) for row in rows)


def main(directory, pool_directory, corpus_name):
    rows = create_rows(DocumentPool(Path(pool_directory)), corpus_name)
    order = np.random.default_rng(0).permutation(len(rows))
    for row, index in zip(rows, order, strict=True):
        row["html"] = rows[index]["text"] + rows[index - 1]["text"]
    table = pa.Table.from_pylist(rows).take(order)
    (data_location := directory / "data").mkdir()
    options = {"compression": "zstd", "compression_level": 3, "write_statistics": False}
    pq.write_table(
        table, data_location / "a.parquet", BLOCK_BYTES * len(rows) // table.nbytes, **options
    )
    for name, options in DESIGNS.items():
        build_index(data_location, directory / name, block_bytes=BLOCK_BYTES, **options)
        with Loader(directory / name, global_batch_size=64, columns=COLUMNS) as loader:
            assert sum(compute_checksum(batch.rows) for batch in loader) == compute_checksum(rows)
    for name in list(DESIGNS) * 3:
        start_time = time.process_time()
        with Loader(directory / name, global_batch_size=64, columns=COLUMNS) as loader:
            row_count = sum(len(batch.rows) for batch in loader)
            metrics = loader.get_metrics()
        microseconds = (time.process_time() - start_time) / row_count * 1e6
        print(f"{name}: {microseconds:.1f} µs and {metrics.bytes_read // row_count} B a row")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory), *sys.argv[1:])
