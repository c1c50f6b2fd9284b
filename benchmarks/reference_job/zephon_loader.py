"""Zephon behind the worker's interface, on the shards of `zephon_corpus`.

A step has as many lanes as sequences. With `is_elastic`, each rank takes equally many sequences
instead of one from each of its lanes, so that the steps depend on the worker counts. The job ends
with the first lane that has no more sequences.
"""

import os
import pickle
from concurrent.futures import Future
from functools import cache, partial
from itertools import count, islice
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import zstandard
from obstore.store import S3Store
from zephon import Pipeline
from zephon.io import Dataset
from zephon.work import StaticMixtureWorkSource

from benchmarks.reference_job.job import BUCKET_NAME, SEPARATOR_TOKEN_ID, SOURCES, Job, get_url
from benchmarks.reference_job.transforms import TOKENIZER_FACTORIES
from benchmarks.reference_job.zephon_layout import (
    SHARD_ROW_COUNT,
    decode_row_key,
    get_cache_directory,
    get_shard_prefix,
)

_OFFSET_BITS = 20
_OPTIONS = {
    "mtp_mode": True,  # A child process, as exactstream has.
    "mtp_auto_checkpoint": False,
    "auto_validation": "off",
    "flush_every_k_chunks": 1,  # A resume replays each lane from its last flush.
    "max_workers": 4,
    "prefetch_batches": 8,
    "mtp_buffer": 32,
    "mtp_prefetch": 16,
    "op_queue_capacity": 2,
    "default_stage_prefetch": 2,
}


@cache
def _create_tokenizer(name: str, pool_directory: str):
    return TOKENIZER_FACTORIES[name](pool_directory)


def tokenize_row(tokenizer_name: str, pool_directory: str, row: dict) -> dict:
    """`origins` has each token's row key and offset, for the verifier."""
    token_ids = _create_tokenizer(tokenizer_name, pool_directory)(row)
    token_ids = np.append(np.asarray(token_ids, np.int32), np.int32(SEPARATOR_TOKEN_ID))
    start = row["key"] << _OFFSET_BITS
    return {"tokens": token_ids, "origins": np.arange(start, start + len(token_ids))}


def _split_record(record) -> list[SimpleNamespace]:
    """Return each fragment as a sequence, since Zephon mixes sources within one."""
    token_ids, origins = record.payload["tokens"], record.payload["origins"]
    length = len(token_ids) - (record.meta.padding_length or 0)
    starts = np.flatnonzero(record.payload["positions"][:length] == 0).tolist()
    fragments = []
    for start, stop in zip(starts, [*starts[1:], length], strict=True):
        key, offset = divmod(int(origins[start]), 1 << _OFFSET_BITS)
        source_index, epoch, row_id = decode_row_key(key)
        padding_count = len(token_ids) - length if stop == length else 0
        fragment = SimpleNamespace(
            source_name=list(SOURCES)[source_index],
            epoch=epoch,
            token_ids=token_ids[start : stop + padding_count],
            document_boundaries=[0, stop - start],
            row_ids=[row_id],
            token_offsets=[offset],
            padding_token_count=padding_count,
        )
        fragments.append(fragment)
    return fragments


class ZephonLoader:
    """The launcher downloads the state, as a trainer would load it with its model."""

    def __init__(self, job: Job, pool_directory: str) -> None:
        self._job, self.split_count = job, job.global_batch_size
        self._rank, world_size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
        lane_count, remainder = divmod(job.global_batch_size, world_size)
        self._batch_size = lane_count + (self._rank < remainder)
        if job.setup.is_elastic:
            self._batch_size = round(job.global_batch_size / world_size)
        directory = get_cache_directory(Path(pool_directory))
        os.environ["ZEPHON_CATALOG_DIR"] = str(directory / "catalog")
        os.environ["S3_ENDPOINT_URL"] = os.environ["AWS_ENDPOINT_URL"]
        dataset = Dataset.from_path("all", get_url(get_shard_prefix(job)), fmt="jsonl")
        source = StaticMixtureWorkSource(
            [dataset], {"all": 1.0}, SHARD_ROW_COUNT, shuffle_shards=False
        )
        self._pipeline = Pipeline(source).fetch(parallelism=2, max_batch=8)
        transform = partial(tokenize_row, job.tokenizer_name, pool_directory)
        self._pipeline.map_transform(transform, parallelism=1)
        self._pipeline.pack_flat(
            job.sequence_length,
            algorithm="wrap",
            max_sequences_per_bin=job.sequence_length,  # Without it, a flush drops tokens.
            tokens_field="tokens",
            pad_token_id=0,
        )
        self._pipeline.batch(1).options(
            world_size=world_size,
            global_rank=self._rank,
            canonical_replicas=job.global_batch_size,
            aggregate_dir=get_url(f"{job.prefix}/rounds/{os.environ['LAUNCH_NUMBER']}"),
            io_options={"cache": {"enabled": True, "root": str(directory / "shards")}},
            **_OPTIONS,
        )
        self.resumed_checkpoint = None
        if (state_path := directory / "state").exists():
            step, state = pickle.loads(zstandard.decompress(state_path.read_bytes()))
            self._pipeline.restore(state)
            self.resumed_checkpoint = SimpleNamespace(step=step)

    def __enter__(self) -> "ZephonLoader":
        return self

    def __exit__(self, error_type, *_) -> None:
        if error_type is None:
            os._exit(0)  # The other ranks' pipelines are still running.

    def __iter__(self):
        records = (record for batch in self._pipeline for record in batch.records)
        for step in count(self.resumed_checkpoint.step if self.resumed_checkpoint else 0):
            if len(sequences := list(islice(records, self._batch_size))) < self._batch_size:
                return
            rows = [fragment for record in sequences for fragment in _split_record(record)]
            yield SimpleNamespace(
                step=step,
                rows=rows,
                source_names=[row.source_name for row in rows],
                source_epochs=[row.epoch for row in rows],
                global_row_count=0,
                is_last_in_epoch=False,
            )

    def save_checkpoint(self, after_batch) -> Future:
        state, future = self._pipeline.checkpoint(), Future()
        if self._rank == 0:
            store = S3Store(BUCKET_NAME, client_options={"allow_http": True})
            data = zstandard.compress(pickle.dumps((after_batch.step + 1, state)), 1)
            store.put(f"{self._job.checkpoint_prefix}/state", data)
        future.set_result(None)
        return future


def create_loader(job: Job, pool_directory: str) -> ZephonLoader:
    return ZephonLoader(job, pool_directory)
