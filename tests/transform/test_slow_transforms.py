"""A transform that cannot keep up gets more processes, and expensive rows shorten the sample."""

import os
import threading
import time
from collections import Counter

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    Source,
    TransformFactory,
    TransformOptions,
)
from exactstream.transform import pool_growth
from exactstream.transform.pool_growth import GrowthTrigger
from tests.support.loader_jobs import create_corpus, run_ranks

GOOD_IDS = [row_id for row_id in range(600) if row_id % 50 and row_id % 37]


def create_slow_transform(lock_path=None):
    if lock_path:
        lock_path.touch(exist_ok=False)  # As with a port or a device that one process can use.

    def transform_row(row):
        time.sleep(0.005)
        if row["id"] % 37 == 0:
            raise ValueError("a bad row")
        return row["id"], os.getpid()

    return transform_row


def read_epochs(arguments, transform, is_done):
    """Return the IDs of the processes that have transformed each epoch."""
    epochs = []
    with Loader(**arguments, transform=transform, epoch_count=None) as loader:
        rows = []
        for batch in loader:
            rows += batch.rows
            if batch.is_last_in_epoch:
                assert sorted(row_id for row_id, _ in rows) == GOOD_IDS
                epochs.append({process_id for _, process_id in rows})
                if rows.clear() or is_done(epochs):
                    return epochs
                assert len(epochs) < 40


@pytest.fixture
def _needs_cores(monkeypatch):
    monkeypatch.delenv("LOCAL_WORLD_SIZE", raising=False)
    if pool_growth.choose_max_size() < 2:
        pytest.skip("needs three cores")


@pytest.mark.usefixtures("_needs_cores")
def test_pool_grows_without_changing_the_rows(arguments):
    factory = TransformFactory(create_slow_transform)
    read_epochs(arguments, factory, lambda epochs: len(epochs) > 1 and len(epochs[-1]) >= 2)


@pytest.mark.usefixtures("_needs_cores")
def test_factory_that_fails_in_a_further_process_ends_only_the_growth(arguments, tmp_path, caplog):
    factory = TransformFactory(create_slow_transform, tmp_path / "lock")
    epochs = read_epochs(arguments, factory, lambda _: "Cannot add a process" in caplog.text)
    assert len(set.union(*epochs)) == 1


@pytest.mark.parametrize("limit", ["process_count", "cores"])
def test_pool_stays_within_its_limit(arguments, monkeypatch, limit):
    if limit == "cores":
        monkeypatch.setenv("LOCAL_WORLD_SIZE", str(-(-len(os.sched_getaffinity(0)) // 2)))
    else:
        arguments["options"] = LoaderOptions(transform=TransformOptions(process_count=1))
    epochs = read_epochs(arguments, TransformFactory(create_slow_transform), lambda e: e[1:])
    assert len(set.union(*epochs)) == 1


@pytest.mark.parametrize(
    ("busy_share", "lead_counts", "expected_seconds"),
    [
        (1.0, [0] * 4, [1, 2, 3]),
        (1.0, range(100, 89, -1), [5, 10]),
        (1.0, range(1, 12), []),  # It catches up.
        (0.5, [0] * 11, []),  # It waits for the store.
    ],
)
def test_trigger_fires_if_a_busy_pool_falls_behind(busy_share, lead_counts, expected_seconds):
    trigger = GrowthTrigger()
    states = ((now, count, 2 * busy_share * now, 2) for now, count in enumerate(lead_counts))
    assert [state[0] for state in states if trigger.record_state(*state)] == expected_seconds


@pytest.mark.parametrize(
    ("files", "tasks", "expected_size"),
    [
        ({"cpu.max": "max 100000", "memory.max": "max"}, "", 8),
        ({"cpu.max": "400000 100000"}, "", 3),
        ({}, "8(x2),4", 3),
        ({"memory.max": "9000", "memory.stat": "anon 3000\nfile 5000\nshmem 2000"}, "", 2),
    ],
)
def test_size_follows_the_workers_share(tmp_path, monkeypatch, files, tasks, expected_size):
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(pool_growth, "_CGROUP_DIRECTORY", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))
    monkeypatch.setenv("SLURM_STEP_TASKS_PER_NODE", tasks)
    assert pool_growth.choose_max_size(1000) == expected_size


def count_calls(directory, row_seconds, **arguments):
    """Take a step and commit it, which waits for the samples. Return the calls by row length."""
    lengths = Counter()

    def transform_row(row):
        lengths[len(row["text"])] += 1
        time.sleep(row_seconds)
        return [1] * 8

    options = LoaderOptions(transform=TransformOptions(process_count=0))
    arguments |= {"checkpoint_location": directory / "checkpoints", "prefetch_rows": 0}
    arguments |= {"transform": transform_row, "global_batch_size": 2, "options": options}
    run_ranks(
        2, lambda loader: loader.save_checkpoint(after_batch=next(loader)).result(), **arguments
    )
    return lengths


def test_sample_has_no_long_rows(tmp_path):
    sources = {
        name: Source(create_corpus(tmp_path / name, 30, create_row=lambda _: row), weight)  # noqa: B023
        for name, weight, row in [("web", 1, {"text": "x"}), ("books", 1e-4, {"text": "x" * 2**20})]
    }
    for _ in range(2):  # The second run resumes.
        lengths = count_calls(tmp_path, 0, index_location=sources, packing=PackingOptions(8, None))
        assert lengths.keys() == {1}
        assert lengths[1] >= 2 * 8


def test_expensive_transform_gets_a_sample_of_two_rows(tmp_path):
    index_location = create_corpus(tmp_path, 300, create_row=lambda _: {"text": "x"})
    cheap, expensive = (
        count_calls(tmp_path / str(seconds), seconds, index_location=index_location, split_count=2)[
            1
        ]
        for seconds in (0, 0.1)
    )
    assert cheap > 2 * 16
    assert expensive <= 2 * (2 + 4)  # Each rank also builds up to four steps of one row.


def test_small_step_does_not_wait_for_the_rest_of_an_expensive_round(tmp_path):
    index_location, row_ids, is_released = create_corpus(tmp_path, 5000), [], threading.Event()

    def transform_row(row):
        if len(row_ids) >= 2:
            assert is_released.wait(120)
        time.sleep(0.02)  # A round of 64 rows then takes more than a second.
        row_ids.append(row["id"])
        return row["id"]

    with Loader(index_location, global_batch_size=2) as loader:
        expected = [next(loader).row_ids for _ in range(2)]
    options = LoaderOptions(transform=TransformOptions(process_count=0))
    arguments = {"checkpoint_location": tmp_path / "checkpoints", "options": options}
    for expected_ids in expected:  # The second run resumes inside the round.
        row_ids.clear()
        is_released.clear()
        with Loader(
            index_location, global_batch_size=2, transform=transform_row, **arguments
        ) as loader:
            batch = next(loader)
            assert batch.rows == row_ids == expected_ids
            is_released.set()
            loader.save_checkpoint(after_batch=batch).result()
