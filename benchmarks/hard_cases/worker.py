"""One lock-step worker. It prints a line after each step, and waits for a line before the next."""

import logging
import pickle
import sys
import time
from itertools import islice
from pathlib import Path

import numpy as np

import exactstream
from benchmarks.hard_cases.settings import SEQUENCE_LENGTH, TOKEN_BYTES
from benchmarks.hard_cases.transform import create_transform
from exactstream import Batch, Loader, Source


def _describe_batch(batch: Batch, is_packed: bool) -> np.ndarray:
    """Return each fragment's source, epoch, row ID, token offset, token count and first token."""
    indices = [int(name) if name.isdigit() else 0 for name in batch.source_names]
    entries = zip(indices, batch.source_epochs, batch.row_ids, batch.rows, strict=True)
    if is_packed:
        fragments = [
            (source, epoch, row_id, offset, bounds[i + 1] - bounds[i], row.token_ids[bounds[i]])
            for source, epoch, _, row in entries
            for bounds in [row.document_boundaries]
            for i, (row_id, offset) in enumerate(zip(row.row_ids, row.token_offsets, strict=True))
        ]
    else:
        fragments = [(*entry, 0, len(tokens), tokens[0]) for *entry, tokens in entries]
    return np.array(fragments, np.int32).reshape(-1, 6)


def run_worker(path: str, rank: int) -> None:
    """Read the settings from `path`, and append each step's record to `path` plus the rank."""
    logging.basicConfig(filename=f"{path}-messages")
    job, launch = pickle.loads(Path(path).read_bytes())
    for name, value in launch.rank_overrides.get(rank, {}).items():
        setattr(launch, name, value)
    if launch.round_trip_seconds:
        from benchmarks.hard_cases.latency import add_round_trip

        add_round_trip(launch.round_trip_seconds)
    sources = {
        str(index): Source(corpus.get_index_location(job.version_name), weight, epoch_count=None)
        for index, (corpus, weight) in enumerate(job.sources)
    }
    costs = launch.row_seconds, launch.megabyte_seconds, TOKEN_BYTES
    topology = {"rank": rank, "world_size": launch.world_size}
    arguments = {
        "global_batch_size": job.batch_size,
        "split_count": job.split_count,
        "transform": exactstream.TransformFactory(create_transform, *costs),
        "packing": exactstream.PackingOptions(SEQUENCE_LENGTH, None) if job.is_packed else None,
        "checkpoint_location": job.checkpoint_location,
        "options": exactstream.LoaderOptions(
            transform=exactstream.TransformOptions(**launch.transform_options),
            prefetch=exactstream.PrefetchOptions(**launch.prefetch_options),
        ),
    }
    arguments |= {"elastic": True} if job.is_elastic else topology
    print(flush=True)
    sys.stdin.readline()
    wait_start_time = time.time()
    loader = Loader(sources if len(sources) > 1 else sources["0"], **arguments)
    if job.is_elastic:
        step = loader.resumed_checkpoint.step if loader.resumed_checkpoint else 0
        loader.join_group(group_id=Path(path).name, step=step, **topology)
    else:
        loader.resumed_checkpoint  # noqa: B018 - It waits for the join.
    join_time, futures = time.time(), []
    with Path(f"{path}-{rank}").open("wb", buffering=0) as log:
        for count, batch in enumerate(islice(loader, launch.step_count), 1):
            batch_time, fragments = time.time(), _describe_batch(batch, job.is_packed)
            times = (join_time, batch_time, batch_time - wait_start_time)
            record = (batch.step, len(batch.rows), fragments, times, batch.is_last_in_epoch)
            log.write(pickle.dumps(record))
            time.sleep(max(0, batch_time + launch.step_seconds - time.time()))
            if launch.checkpoint_interval and count % launch.checkpoint_interval == 0:
                futures.append(loader.save_checkpoint(after_batch=batch))
            print(flush=True)
            sys.stdin.readline()
            wait_start_time = time.time()
    for future in futures:
        future.result()
    print(flush=True)
    sys.stdin.readline()
