"""One worker of the job: the loop of the examples, with a sleep and a barrier as its step."""

import importlib
import json
import os
import sys
import time
import zlib
from itertools import chain, pairwise
from pathlib import Path

import numpy as np

from benchmarks.reference_job import records
from benchmarks.reference_job.job import SOURCES, STEP_SECONDS, Job
from benchmarks.reference_job.records import encode_record
from benchmarks.reference_job.step_barrier import StepBarrier
from benchmarks.reference_job.step_model import compute_item_seconds

_METRICS_INTERVAL = 10


def compute_token_digest(token_ids: np.ndarray, token_offset: int) -> int:
    """Return a position-weighted sum of the tokens that start at `token_offset` in their row."""
    weights = np.arange(2 * token_offset + 1, 2 * (token_offset + len(token_ids)), 2)
    return int((token_ids.astype(np.int64) + 1) @ weights) & 0xFFFFFFFF


def list_fragments(batch, variant: str) -> list[tuple]:
    if variant == "rows":
        pairs = zip(batch.row_ids, batch.rows, strict=True)
        return [(0, batch.epoch, row_id, 0, 1, zlib.crc32(row)) for row_id, row in pairs]
    fragments, source_indices = [], map(list(SOURCES).index, batch.source_names)
    for source, epoch, row in zip(source_indices, batch.source_epochs, batch.rows, strict=True):
        bounds = pairwise(row.document_boundaries)
        for row_id, offset, (start, stop) in zip(
            row.row_ids, row.token_offsets, bounds, strict=True
        ):
            digest = compute_token_digest(row.token_ids[start:stop], offset)
            fragments.append((source, epoch, row_id, offset, stop - start, digest))
    return fragments


def get_phase_index(batch) -> int:
    """Return the run's rebalances and epochs so far at the end of an epoch, and otherwise 0."""
    return (batch.is_last_in_epoch and batch._boundary.phase_index) or 0


def list_microbatches(batch, job: Job) -> list[list]:
    if job.max_microbatch_tokens is None:
        return [batch.rows]
    return [microbatch.rows for microbatch in batch.iterate_microbatches()]


def encode_batch(batch, job: Job, microbatches: list[list], durations: list[float]) -> bytes:
    """The last record is the `BATCH_RECORD`, which marks the others as complete."""
    if sorted(map(id, chain(*microbatches))) != sorted(map(id, batch.rows)):
        raise ValueError(f"the microbatches of step {batch.step} differ from batch.rows")
    is_packed = job.variant == "packed"
    entries = [(records.FRAGMENT_RECORD, *entry) for entry in list_fragments(batch, job.variant)]
    for rows, seconds in zip(microbatches, durations, strict=True):
        token_count = sum(len(row.token_ids) for row in rows if is_packed)
        entries.append((records.MICROBATCH_RECORD, seconds, token_count))
    counts = (len(batch.rows), batch.global_row_count, batch.is_last_in_epoch)
    padding_count = sum(row.padding_token_count for row in batch.rows if is_packed)
    entries.append((records.BATCH_RECORD, *counts, get_phase_index(batch), padding_count))
    return b"".join(encode_record(kind, batch.step, *values) for kind, *values in entries)


def run_worker(job_fields: list, pool_directory: str, log_path: str, barrier_address: list) -> None:
    """Train until the job ends or the launcher kills this process."""
    job = Job(*job_fields)
    module = importlib.import_module(f"benchmarks.reference_job.{job.setup.loader_name}_loader")
    import_time = time.time()
    log_file = Path(log_path).open("ab", buffering=0)  # noqa: SIM115
    barrier = StepBarrier(tuple(barrier_address))

    def save_checkpoint(batch) -> None:
        def record_outcome(future) -> None:
            values = (time.perf_counter() - save_time, not future.exception())
            log_file.write(encode_record(records.COMMIT_RECORD, step, *values))

        step, save_time = batch.step + 1, time.perf_counter()
        loader.save_checkpoint(after_batch=batch).add_done_callback(record_outcome)

    def run_step(batch, call_time: float, start_time: float) -> float:
        """Return the step's release time. Its compute starts at `start_time` at the earliest."""
        microbatches = list_microbatches(batch, job)
        arrival_time = time.time()
        values = (arrival_time, arrival_time - call_time)
        log_file.write(encode_record(records.ARRIVAL_RECORD, batch.step, *values))
        costs = [[compute_item_seconds(row, job.variant) for row in rows] for rows in microbatches]
        durations = list(map(sum, costs)) if job.step_model == "batch" else [STEP_SECONDS]
        try:
            release_time = barrier.get_release_time(max(start_time, arrival_time), durations)
        except ConnectionError:
            os._exit(0)  # Another rank was killed or has failed, which its own exit code shows.
        # All ranks have their batches by now, so that the digests delay no call of `next`.
        extremes = (min(chain(*costs), default=np.inf), max(chain(*costs), default=0))
        log_file.write(
            encode_record(records.RELEASE_RECORD, batch.step, release_time, *extremes)
            + encode_batch(batch, job, microbatches, durations)
        )
        if batch.step % _METRICS_INTERVAL == 0 and job.setup.loader_name == "exactstream":
            metrics = loader.get_metrics()  # Release 0.2 has no exchange.
            counts = [getattr(metrics, f"{name}_byte_count", 0) for name in ("received", "relayed")]
            log_file.write(encode_record(records.EXCHANGE_RECORD, batch.step, *counts))
        time.sleep(max(0, release_time - job.overlap_seconds - time.time()))
        return release_time

    with module.create_loader(job, pool_directory) as loader:
        first_step = loader.resumed_checkpoint.step if loader.resumed_checkpoint else 0
        start_values = (import_time, time.time(), loader.split_count)
        log_file.write(encode_record(records.START_RECORD, first_step, *start_values))
        call_time = release_time = time.time()
        for batch in loader:
            release_time = run_step(batch, call_time, release_time)
            log_file.write(encode_record(records.CALL_RECORD, batch.step + 1, time.time()))
            call_time = time.time()
            if batch.is_last_in_epoch or (batch.step + 1) % job.checkpoint_interval == 0:
                save_checkpoint(batch)


if __name__ == "__main__":
    run_worker(**json.loads(sys.argv[1]))
