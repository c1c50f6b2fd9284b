"""One worker of the job: the loop of the examples, with a sleep and a barrier as its step."""

import json
import operator
import struct
import sys
import time
import zlib
from itertools import pairwise
from pathlib import Path

import exactstream
from benchmarks.reference_job.job import (
    CHECKPOINT_INTERVAL,
    MAIN_SOURCE_NAME,
    SEPARATOR_TOKEN_ID,
    SEQUENCE_LENGTH,
    SOURCES,
    STEP_SECONDS,
    Job,
)
from exactstream import Loader, PackingOptions, Source
from exactstream.testing.barrier import Barrier
from exactstream.testing.digests import compute_token_digest

# A log is a float64 matrix. Each row has a kind, a step, and these further values.
LOG_COLUMN_COUNT = 8
START_RECORD = 0  # The times after the imports and after joining the run; the split count.
CALL_RECORD = 1  # The time at which the previous step ended, before `save_checkpoint` and `next`.
ARRIVAL_RECORD = 2  # The time at which `next` returned; the seconds in both calls.
FRAGMENT_RECORD = 3  # Source index, source epoch, row ID, token offset, token count, digest.
BATCH_RECORD = 4  # Item count, global item count, is last in epoch, phase. It follows fragments.
COMMIT_RECORD = 5  # The seconds from `save_checkpoint` to its outcome; whether that is a commit.
_RECORD = struct.Struct(f"{LOG_COLUMN_COUNT}d")
_BARRIER_TIMEOUT_SECONDS = 600

# Commit 503a2e6 has no factories: its examples create the transform in the trainer.
TransformFactory = getattr(exactstream, "TransformFactory", operator.call)


def create_row_encoder(newline_count: int):
    return lambda row: row["text"].encode() + b"\n" * newline_count


def create_tokenizer(tokenizer_path: str):
    from tokenizers import Tokenizer

    tokenizer = Tokenizer.from_file(tokenizer_path).compile()
    return lambda row: tokenizer.encode(row["text"]).ids


def create_loader(job: Job, tokenizer_path: str) -> Loader:
    arguments = {
        "global_batch_size": job.global_batch_size,
        "checkpoint_location": job.checkpoint_location,
        "transform_version": str(job.transform_number),
        "accepted_transform_versions": list(map(str, range(job.transform_number))),
    }
    main_location = job.get_index_location(MAIN_SOURCE_NAME)
    exclusions = {"excluded_paths": job.excluded_paths}
    if job.has_exclusion_list:
        exclusions["excluded_row_ids"] = job.exclusion_list_location
    if job.variant == "rows":
        transform = TransformFactory(create_row_encoder, job.transform_number)
        source = Source(main_location, epoch_count=job.epoch_count, **exclusions)
        return Loader(source, transform=transform, **arguments)
    sources = {
        name: Source(job.get_index_location(name), shape.weight, epoch_count=None)
        for name, shape in SOURCES.items()
    }
    sources[MAIN_SOURCE_NAME] = Source(
        main_location,
        SOURCES[MAIN_SOURCE_NAME].weight,
        epoch_count=job.epoch_count,
        ends_job=job.epoch_count is not None,
        **exclusions,
    )
    if job.format_name != "bin":
        arguments["transform"] = TransformFactory(create_tokenizer, tokenizer_path)
    return Loader(sources, packing=PackingOptions(SEQUENCE_LENGTH, SEPARATOR_TOKEN_ID), **arguments)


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
    return batch._boundary.phase_index or 0


def encode_record(*values: float) -> bytes:
    return _RECORD.pack(*values, *[0] * (LOG_COLUMN_COUNT - len(values)))


def run_worker(job_fields: list, tokenizer_path: str, log_path: str, barrier_address: list) -> None:
    """Train until the job ends or the launcher kills this process."""
    job, import_time = Job(*job_fields), time.time()
    log_file = Path(log_path).open("ab", buffering=0)  # noqa: SIM115

    def save_checkpoint(step: int) -> None:
        def record_outcome(future) -> None:
            seconds = time.perf_counter() - save_time
            log_file.write(encode_record(COMMIT_RECORD, step, seconds, not future.exception()))

        save_time = time.perf_counter()
        loader.save_checkpoint().add_done_callback(record_outcome)

    with (
        create_loader(job, tokenizer_path) as loader,
        Barrier(
            tuple(barrier_address), loader.rank, loader.world_size, _BARRIER_TIMEOUT_SECONDS
        ) as barrier,
    ):
        first_step = loader.resumed_checkpoint.step if loader.resumed_checkpoint else 0
        start_values = (import_time, time.time(), loader.split_count)
        log_file.write(encode_record(START_RECORD, first_step, *start_values))
        call_time = time.perf_counter()
        for batch in loader:
            wait_seconds, arrival_time = time.perf_counter() - call_time, time.time()
            log_file.write(encode_record(ARRIVAL_RECORD, batch.step, arrival_time, wait_seconds))
            time.sleep(STEP_SECONDS / 2)  # The digests must not delay another worker's `next`.
            fragments = list_fragments(batch, job.variant)
            records = [encode_record(FRAGMENT_RECORD, batch.step, *entry) for entry in fragments]
            counts = (len(batch.rows), batch.global_row_count, batch.is_last_in_epoch)
            records.append(encode_record(BATCH_RECORD, batch.step, *counts, get_phase_index(batch)))
            log_file.write(b"".join(records))
            time.sleep(max(0, arrival_time + STEP_SECONDS - time.time()))
            barrier.wait()
            log_file.write(encode_record(CALL_RECORD, batch.step + 1, time.time()))
            call_time = time.perf_counter()
            if batch.is_last_in_epoch or (batch.step + 1) % CHECKPOINT_INTERVAL == 0:
                save_checkpoint(batch.step + 1)


if __name__ == "__main__":
    run_worker(**json.loads(sys.argv[1]))
