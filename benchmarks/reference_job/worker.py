"""One worker of the job: the loop of the examples, with a sleep and a barrier as its step."""

import json
import os
import signal
import sys
import time
import zlib
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.reference_job.job import (
    CHECKPOINT_INTERVAL,
    MAIN_SOURCE_NAME,
    SEPARATOR_TOKEN_ID,
    SEQUENCE_LENGTH,
    SOURCES,
    Job,
)
from exactstream import Loader, LoaderOptions, PackingOptions, PrefetchOptions, Source

try:
    from exactstream.testing.barrier import Barrier
    from exactstream.testing.digests import compute_token_digest
except ModuleNotFoundError:  # Release 0.1 is being measured.
    from exactstream.cli.barrier import Barrier
    from exactstream.verification.digests import compute_token_digest

# A log is a float64 matrix. Each row has a kind, a step, and these further values.
LOG_COLUMN_COUNT = 8
FRAGMENT_RECORD = 0  # Source index, source epoch, row ID, digest, token offset, token count.
STEP_RECORD = 1  # Arrival time, seconds in `next`, item count, global item count, is last.
SAVE_RECORD = 2  # Seconds in `save_checkpoint`.
COMMIT_RECORD = 3  # Seconds from that call to the commit.
START_RECORD = 4  # The times after the imports, the loader's constructor and the run's start.


def create_loader(job: Job, tokenizer_path: str, has_row_cache: bool) -> Loader:
    common = {
        "global_batch_size": job.global_batch_size,
        "checkpoint_location": job.checkpoint_location,
    }
    if not has_row_cache:
        common["options"] = LoaderOptions(prefetch=PrefetchOptions(row_cache=False))
    if job.variant == "rows":
        index_location = job.get_index_location(MAIN_SOURCE_NAME)
        return Loader(index_location, transform=lambda row: row["text"].encode(), **common)
    from tokenizers import Tokenizer

    tokenizer = Tokenizer.from_file(tokenizer_path)
    sources = {
        name: Source(
            job.get_index_location(name),
            weight=shape.weight,
            epoch_count=1 if name == MAIN_SOURCE_NAME else None,
            ends_job=name == MAIN_SOURCE_NAME,
        )
        for name, shape in SOURCES.items()
    }
    return Loader(
        sources,
        transform=lambda row: tokenizer.encode(row["text"]).ids,
        transform_version="gpt2",
        packing=PackingOptions(SEQUENCE_LENGTH, SEPARATOR_TOKEN_ID),
        **common,
    )


def list_fragments(batch, variant: str) -> list[tuple]:
    if variant == "rows":
        pairs = zip(batch.row_ids, batch.rows, strict=True)
        return [(0, 0, row_id, zlib.crc32(row), 0, 1) for row_id, row in pairs]
    fragments, source_indices = [], map(list(SOURCES).index, batch.source_names)
    for source, epoch, row in zip(source_indices, batch.source_epochs, batch.rows, strict=True):
        bounds = pairwise(row.document_boundaries)
        # In release 0.1, only a sequence's first row can start at an offset.
        offsets = [row.first_token_offset] + [0] * (len(row.row_ids) - 1)
        offsets = getattr(row, "token_offsets", offsets)
        for row_id, offset, (start, stop) in zip(row.row_ids, offsets, bounds, strict=True):
            digest = compute_token_digest(row.token_ids[start:stop], offset)
            fragments.append((source, epoch, row_id, digest, offset, stop - start))
    return fragments


def run_worker(
    job: list,
    tokenizer_path: str,
    log_path: str,
    barrier_address: list,
    step_count: int,
    step_seconds: float,
    has_row_cache: bool,
    is_killed_after_commit: bool,
) -> None:
    """Train until the job ends, or get SIGKILL during the step after `step_count` steps."""
    job, start_times = Job(*job), [time.time()]
    log_file = Path(log_path).open("ab", buffering=0)  # noqa: SIM115

    def write_records(kind: int, step: int, *records: tuple) -> None:
        matrix = np.zeros((len(records), LOG_COLUMN_COUNT))
        for row, values in zip(matrix, records, strict=True):
            row[: 2 + len(values)] = (kind, step, *values)
        log_file.write(matrix.tobytes())

    def save_checkpoint(step: int) -> None:
        start_time = time.perf_counter()
        future = loader.save_checkpoint()
        write_records(SAVE_RECORD, step, (time.perf_counter() - start_time,))

        def record_commit(future) -> None:
            if not future.exception():
                write_records(COMMIT_RECORD, step, (time.perf_counter() - start_time,))
                if is_killed_after_commit and step >= first_step + step_count:
                    os.kill(os.getpid(), signal.SIGKILL)

        future.add_done_callback(record_commit)

    loader = create_loader(job, tokenizer_path, has_row_cache)
    start_times.append(time.time())
    with loader, Barrier(tuple(barrier_address), loader.rank, loader.world_size, 120) as barrier:
        write_records(START_RECORD, 0, (*start_times, time.time()))
        first_step = loader.resumed_checkpoint.step if loader.resumed_checkpoint else 0
        start_time = time.perf_counter()
        for step_index, batch in enumerate(loader):
            wait_seconds, arrival_time = time.perf_counter() - start_time, time.time()
            time.sleep(step_seconds / 2)  # The logging must not delay another worker's `next`.
            write_records(FRAGMENT_RECORD, batch.step, *list_fragments(batch, job.variant))
            counts = (len(batch.rows), batch.global_row_count, batch.is_last_in_epoch)
            write_records(STEP_RECORD, batch.step, (arrival_time, wait_seconds, *counts))
            if step_index == step_count and not is_killed_after_commit:
                os.kill(os.getpid(), signal.SIGKILL)
            time.sleep(max(0, arrival_time + step_seconds - time.time()))
            barrier.wait()
            if batch.is_last_in_epoch or (batch.step + 1) % CHECKPOINT_INTERVAL == 0:
                save_checkpoint(batch.step + 1)
            start_time = time.perf_counter()


if __name__ == "__main__":
    run_worker(**json.loads(sys.argv[1]))
