"""The workers of the main job. They use only the loader's core interface."""

import json
import sys
import time
import zlib

from benchmarks.harness.bad_rows import reject_bad_row
from exactstream import Loader


def run_worker(checkpoint_interval: int, **loader_arguments) -> None:
    """Print one line per step, then wait for a line on standard input, which is the barrier."""
    with Loader(transform=reject_bad_row, **loader_arguments) as loader:
        wait_start_time = time.perf_counter()
        batch = None
        for batch in loader:
            wait_seconds = time.perf_counter() - wait_start_time
            rows = [(row["uid"], zlib.crc32(row["text"].encode())) for row in batch.rows]
            print(json.dumps([batch.step, wait_seconds, rows]), flush=True)
            sys.stdin.readline()
            wait_start_time = time.perf_counter()
            if (batch.step + 1) % checkpoint_interval == 0:
                loader.save_checkpoint(after_batch=batch)
        loader.save_checkpoint(after_batch=batch).result()


def read_epoch(**loader_arguments) -> tuple[float, list[list[int]]]:
    """Return the duration of an epoch without a training step, and the rows of each step."""
    start_time = time.perf_counter()
    with Loader(transform=reject_bad_row, rank=0, world_size=1, **loader_arguments) as loader:
        steps = [[row["uid"] for row in batch.rows] for batch in loader]
    return time.perf_counter() - start_time, steps
