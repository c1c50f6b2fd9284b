"""One replica's epoch."""

import time
import zlib
from array import array

import psutil

from benchmarks.harness.transforms import create_transform
from benchmarks.readers.common import SEQUENCES_PER_BATCH
from benchmarks.reference_job.job import SEPARATOR_TOKEN_ID, SEQUENCE_LENGTH
from exactstream import Loader, PackingOptions


def read_epoch(transform_name: str | None, tokenizer_path: str, **arguments) -> dict:
    """The checksum covers all row IDs, and the content of each batch's first row."""
    if transform_name:
        arguments["transform"] = create_transform(transform_name, tokenizer_path)
        arguments["packing"] = PackingOptions(SEQUENCE_LENGTH, SEPARATOR_TOKEN_ID)
    checksum, start_seconds, start_byte_count = 0, _measure_cpu_seconds(), _count_bytes_read()
    with Loader(global_batch_size=SEQUENCES_PER_BATCH, rank=0, world_size=1, **arguments) as loader:
        for batch in loader:
            row = batch.rows[0]
            content = row.token_ids if transform_name else row["text"].encode()
            checksum = zlib.crc32(content, zlib.crc32(array("q", batch.row_ids), checksum))
        loader.save_checkpoint(after_batch=batch).result()
    while psutil.Process().children():  # A child's counters are added once it has been reaped.
        time.sleep(0.1)
    return {
        "checksum": checksum,
        "bytes_read": _count_bytes_read() - start_byte_count,
        "cpu_seconds": _measure_cpu_seconds() - start_seconds,
    }


def _measure_cpu_seconds() -> float:
    return sum(psutil.Process().cpu_times()[:4])


def _count_bytes_read() -> int:
    """Count what the kernel has returned from all read calls, including those for imports."""
    return psutil.Process().io_counters().read_chars
