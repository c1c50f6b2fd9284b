"""A loader that costs nothing and balances perfectly. Its losses are the harness's own."""

import os
from concurrent.futures import Future
from types import SimpleNamespace

import numpy as np

from benchmarks.reference_job.job import Job


class NullLoader:
    """Every launch starts at step 0, and every rank gets the same batch at each step."""

    resumed_checkpoint = None

    def __init__(self, job: Job) -> None:
        self._job, self.split_count = job, job.global_batch_size

    def __enter__(self) -> "NullLoader":
        return self

    def __exit__(self, *_) -> None:
        pass

    def __iter__(self) -> "NullLoader":
        self.join_group(world_size=int(os.environ["WORLD_SIZE"]), step=0)
        return self

    def __next__(self) -> SimpleNamespace:
        self._batch.step += 1
        return self._batch

    def announce_departure(self) -> None:
        pass

    def join_group(self, world_size: int, step: int, **_) -> None:
        job = self._job
        row_count = max(1, round(job.global_batch_size / world_size))
        sequence = SimpleNamespace(
            token_ids=np.zeros(job.sequence_length, np.int32),
            document_boundaries=[0, job.sequence_length],
            row_ids=[0],
            token_offsets=[0],
            padding_token_count=0,
        )
        self._batch = SimpleNamespace(
            step=step - 1,
            next_position=None,
            rows=[b"" if job.variant == "rows" else sequence] * row_count,
            row_ids=[0] * row_count,
            source_names=job.source_names[:1] * row_count,
            source_epochs=[0] * row_count,
            epoch=0,
            global_row_count=row_count * world_size,
            is_last_in_epoch=False,
        )

    def save_checkpoint(self, after_batch) -> Future:
        future = Future()
        future.set_result(None)
        return future


def create_loader(job: Job, pool_directory: str, **_) -> NullLoader:
    return NullLoader(job)
