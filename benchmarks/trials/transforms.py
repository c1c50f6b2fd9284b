"""Runs a CPU-bound transform over an epoch."""

import tempfile
import time
import zlib
from array import array
from functools import partial

from benchmarks.harness.transforms import hash_words, tokenize_row
from exactstream import Loader, LoaderOptions, TransformOptions, iterate_bad_rows


def transform_epoch(index_location: str, tokenizer_path: str | None, pool: dict) -> dict:
    """Return rows/s after the first batch, a hash of each step, and the bad rows."""
    checkpoint_location, step_hashes, row_count = tempfile.mkdtemp(), [], 0
    with Loader(
        index_location,
        global_batch_size=64,
        transform=partial(tokenize_row, tokenizer_path) if tokenizer_path else hash_words,
        checkpoint_location=checkpoint_location,
        options=LoaderOptions(transform=TransformOptions(**pool)),
    ) as loader:
        for batch in loader:
            checksums = (zlib.crc32(array("i", row)) for row in batch.rows)
            step_hashes.append(hash((*batch.row_ids, *checksums)))
            row_count += len(batch.rows)
            if batch.step == 0:
                # Rows that were transformed before the timer started do not count.
                row_count = -loader.get_metrics().prefetched_row_count
                start_time = time.perf_counter()
        rate = row_count / (time.perf_counter() - start_time)
        loader.save_checkpoint(after_batch=batch).result()
    bad_rows = sorted((row.row_id, row.message) for row in iterate_bad_rows(checkpoint_location))
    return {"rate": rate, "step_hashes": step_hashes, "bad_rows": bad_rows}
