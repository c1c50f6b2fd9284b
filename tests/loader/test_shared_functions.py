"""A training and a validation loader may have one function that reuses a buffer."""

import threading
import time

import pytest

from exactstream import Loader, LoaderOptions, TransformOptions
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
        "options": LoaderOptions(transform=TransformOptions(process_count=0)),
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


def test_hung_call_delays_another_loader_only_once(arguments, monkeypatch, caplog):
    monkeypatch.setattr("exactstream.pipeline.launcher._LOCK_TIMEOUT_SECONDS", 0.1)
    is_hung, is_released = threading.Event(), threading.Event()

    def hang_once(row):
        if not is_hung.is_set():
            is_hung.set()
            is_released.wait()
        return row

    try:
        with Loader(**arguments, transform=hang_once):
            assert is_hung.wait(60)
        with Loader(**arguments, transform=hang_once) as loader:
            assert sum(len(batch.rows) for batch in loader) == 400
    finally:
        is_released.set()
    assert caplog.text.count("Their calls now overlap") == 1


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
