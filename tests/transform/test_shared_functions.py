"""A training and a validation loader may have one function that reuses a buffer."""

import threading
import time

import pytest

from exactstream import Loader
from tests.support.loader_jobs import create_corpus


class IdCopier:
    def __init__(self):
        self.buffer = []

    def collate(self, rows):
        self.buffer[:] = [row["id"] for row in rows]
        time.sleep(0.002)  # Releases the GIL, as NumPy does.
        return self.buffer.copy()

    def transform(self, row):
        return self.collate([row])[0]


@pytest.fixture
def arguments(tmp_path):
    return {
        "index_location": create_corpus(tmp_path, 400),
        "global_batch_size": 2,
    }


@pytest.mark.parametrize("stage", ["collate", "transform"])
def test_calls_of_two_loaders_do_not_overlap(arguments, stage):
    copier = IdCopier()
    with (
        Loader(**arguments, **{stage: getattr(copier, stage)}) as loader,
        Loader(**arguments, **{stage: getattr(copier, stage)}, seed=1) as other_loader,
    ):
        for batches in zip(loader, other_loader, strict=True):
            assert all((batch.collated or batch.rows) == batch.row_ids for batch in batches)


def test_validation_loader_of_one_worker_waits_for_any_rank(arguments, tmp_path):
    copier, job = IdCopier(), arguments | {"world_size": 2, "checkpoint_location": tmp_path / "job"}
    first_rank = Loader(**job, rank=0, transform=IdCopier().transform)
    second_rank = Loader(**job, rank=1, transform=copier.transform)
    with (
        first_rank,
        second_rank,
        Loader(**arguments, transform=copier.transform) as validation_loader,
    ):
        for batches in zip(first_rank, second_rank, validation_loader, strict=False):
            assert all(batch.rows == batch.row_ids for batch in batches)


def test_two_loaders_may_share_a_buffer_through_different_functions(arguments):
    copier, lock = IdCopier(), threading.Lock()  # A lock cannot be pickled.
    with (
        Loader(**arguments, transform=lambda row: lock and copier.transform(row)) as loader,
        Loader(**arguments, transform=lambda row: lock and copier.transform(row), seed=1) as other,
    ):
        for batches in zip(loader, other, strict=True):
            assert all(batch.rows == batch.row_ids for batch in batches)
