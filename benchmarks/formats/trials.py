"""The measured code. Each function runs in a new process."""

import time
from dataclasses import asdict
from itertools import islice
from pathlib import Path

import numpy as np

from benchmarks.harness.checks import check_answer
from exactstream import Loader

WORKER_SPLIT_COUNT = 8  # One of 384 workers has this many of 3,072 splits.


def index_corpus(data_location: str, index_location: str) -> dict:
    """Index with the block sizes that are the default for a large corpus."""
    from unittest.mock import patch

    from exactstream import build_index

    with patch("exactstream.index.building.scan_options._TARGET_BLOCK_COUNT", 1):
        return asdict(build_index(data_location, index_location, process_count=1))


def _iterate_checked_batches(loader: Loader, row_count: int, distinct_row_count: int):
    delivery_counts = np.zeros(row_count, np.uint8)
    for batch in loader:
        uids = [row_id % distinct_row_count for row_id in batch.row_ids]
        check_answer([row["uid"] for row in batch.rows] == uids, "each row to match its ID")
        np.add.at(delivery_counts, batch.row_ids, 1)
        yield batch
    check_answer((delivery_counts == 1).all(), "every row exactly once")


def count_epoch_reads(index_location: str, row_count: int, split_count: int) -> dict:
    with Loader(index_location, global_batch_size=256, split_count=split_count) as loader:
        for _ in _iterate_checked_batches(loader, row_count, row_count):
            pass
        return asdict(loader.get_metrics())


def _create_worker(index_location: str, **arguments) -> Loader:
    count = WORKER_SPLIT_COUNT
    return Loader(index_location, global_batch_size=count, split_count=count, **arguments)


def advance_checkpoint(index_location: str, checkpoint_location: str, step: int) -> list[int]:
    """Save a checkpoint before `step`, and return that step's row IDs."""
    with _create_worker(index_location, checkpoint_location=checkpoint_location) as loader:
        while (batch := next(loader)).step + 1 < step:
            pass
        loader.save_checkpoint(after_batch=batch).result()
        return next(loader).row_ids


def resume_worker(index_location: str, checkpoint_location: str) -> dict:
    """The minimal prefetch keeps reads for later steps out of the byte count."""
    start_time = time.perf_counter()
    options = {"checkpoint_location": checkpoint_location, "read_only": True, "prefetch_rows": 1}
    with _create_worker(index_location, **options) as loader:
        uids = [row["uid"] for row in next(loader).rows]
        seconds = time.perf_counter() - start_time
        return {"uids": uids, "seconds": seconds, "bytes": loader.get_metrics().bytes_read}


def read_peak_memory() -> int:
    status = Path("/proc/self/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


def trace_memory(index_location: str, row_count: int, distinct_row_count: int) -> dict:
    """Return the peak RSS after each tenth of an epoch. Prefetch may fill before each sample."""
    step_count = row_count // WORKER_SPLIT_COUNT
    peaks, prefetched_row_counts = [], []
    with _create_worker(index_location) as loader:
        for batch in _iterate_checked_batches(loader, row_count, distinct_row_count):
            if (batch.step + 1) % (step_count // 10) == 0:
                prefetched_row_counts.append(_wait_for_prefetch(loader))
                peaks.append(read_peak_memory())
    return {"peaks": peaks, "prefetched_row_count": max(prefetched_row_counts)}


def _wait_for_prefetch(loader: Loader) -> int:
    previous_count = -1
    while (row_count := loader.get_metrics().prefetched_row_count) != previous_count:
        previous_count = row_count
        time.sleep(0.5)
    return row_count


def list_step_rows(index_location: str, batch_size: int, step_count: int, seed: int) -> dict:
    with Loader(index_location, global_batch_size=batch_size, seed=seed, columns=["uid"]) as loader:
        row_ids = [batch.row_ids for batch in islice(loader, step_count)]
        return {"row_ids": row_ids, "split_count": loader.split_count}
