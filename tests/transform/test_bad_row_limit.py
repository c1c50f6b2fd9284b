"""`max_bad_row_fraction` stops a failing job early, and tolerates clusters of bad rows."""

import random
import threading
from unittest.mock import patch

import pytest

from exactstream import Loader, PackingOptions, Source, TooManyBadRowsError
from exactstream.index import Index, open_index
from exactstream.order.events import ProbeRequest
from exactstream.transform.probes import load_probe_rows
from tests.support.loader_jobs import create_corpus, start_ranks
from tests.support.transform_jobs import TransformJob

ROW_COUNT = 30_000


@pytest.fixture(scope="module")
def large_index_location(tmp_path_factory):
    directory = tmp_path_factory.mktemp("large")
    return create_corpus(directory, ROW_COUNT, file_count=30, create_row=lambda _: {"large": 1})


@pytest.fixture
def job(arguments, large_index_location):
    return TransformJob(
        arguments | {"index_location": large_index_location, "global_batch_size": 64}
    )


def create_worker(is_bad):
    return {"transform": lambda row: [1 // (not ("large" in row and is_bad(row["id"])))]}


def create_failing_worker(fraction):
    """The sample rows, which are among the first, stay good."""
    return create_worker(lambda i: i >= 256 and random.Random(i).random() < fraction)


@pytest.mark.parametrize("packing", [None, PackingOptions(2, None)], ids=["rows", "packed"])
@pytest.mark.parametrize("world_size", [1, 4])
@pytest.mark.parametrize("fraction", [0.5, 0.9])
def test_no_checkpoint_passes_the_rows_of_a_failing_resume(job, fraction, world_size, packing):
    job.run_workers([create_failing_worker(0)], step_count=3, packing=packing)
    with pytest.raises(TooManyBadRowsError, match=r"(?s)fraction=0\.25.*ZeroDivisionError"):
        job.run_workers([create_failing_worker(fraction)] * world_size, packing=packing)
    assert (job.get_committed_step(), job.list_failures()) == (3, [])


def test_the_limit_applies_to_each_source_of_a_mixture(job, index_location, large_index_location):
    sources = {
        "rare": Source(large_index_location, 1),
        "web": Source(index_location, 7, epoch_count=None),
    }
    with pytest.raises(TooManyBadRowsError, match="source 'rare'"):
        job.run_workers([create_failing_worker(0.6)] * 2, step_count=9, index_location=sources)
    assert job.list_failures() == []


def test_undecodable_rows_stop_every_rank_of_a_job_that_saves_nothing(arguments, tmp_path):
    arguments["index_location"] = create_corpus(tmp_path, ROW_COUNT, range(0, ROW_COUNT, 2))
    for future in start_ranks(3, list, **arguments):
        with pytest.raises(TooManyBadRowsError, match="drawn at random"):
            future.result()


def test_a_limit_of_zero_skips_no_row(job):
    with Loader(**job.arguments, read_only=True) as loader:
        row_id = [next(loader) for _ in range(5)][-1].row_ids[0]
    with pytest.raises(TooManyBadRowsError, match=r"1 of the 30000 rows.*allows 0"):
        job.run_workers([create_worker(row_id.__eq__)] * 2, step_count=5, max_bad_row_fraction=0)
    assert job.list_failures() == []


@pytest.mark.parametrize(("split_count", "world_size"), [(1, 1), (5, 5), (64, 3)])
def test_a_fifth_of_the_rows_may_fail_before_any_succeeds(job, split_count, world_size):
    """With 5 splits, one is wholly bad. Otherwise every split starts inside a cluster."""
    job.arguments["split_count"] = split_count
    with Loader(**job.arguments, read_only=True) as loader:
        pairs = [pair for b in loader for pair in zip(b.row_ids, b.split_ids, strict=True)]
    ordered_ids = [row_id for row_id, split_id in pairs if split_count != 5 or split_id == 2]
    bad_ids = set(ordered_ids[: ROW_COUNT // 5])
    workers = [create_worker(bad_ids.__contains__)] * world_size
    row_ids = job.run_workers(workers, global_batch_size=3200)
    assert sorted(row_ids) == sorted(set(range(ROW_COUNT)) - bad_ids)
    assert [row_id for row_id, _ in job.list_failures()] == sorted(bad_ids)


@pytest.mark.parametrize("bad_shards", [(0, 1), (4, 9)])
@pytest.mark.parametrize("stage", ["decode", "transform"])
def test_two_of_ten_shards_may_be_wholly_bad(job, tmp_path, bad_shards, stage):
    bad_ids = {row_id for row_id in range(10_000) if row_id // 1000 in bad_shards}
    job.arguments["index_location"] = create_corpus(
        tmp_path,
        10_000,
        bad_ids if stage == "decode" else (),
        file_count=10,
        create_row=lambda _: {"large": 1},
    )
    row_ids = job.run_workers([create_worker(bad_ids.__contains__)] * 4, global_batch_size=256)
    assert sorted(row_ids) == sorted(set(range(10_000)) - bad_ids)


def test_rate_test_reads_its_rows_concurrently_from_an_object_store(large_index_location):
    def read_block(index, block):
        if threading.get_ident() not in thread_ids:
            thread_ids.add(threading.get_ident())
            barrier.wait()
        return original(index, block)

    thread_ids, barrier, original = set(), threading.Barrier(16, timeout=30), Index.read_block
    request = ProbeRequest("default", 0, list(range(0, ROW_COUNT, 900)), has_row_numbers=True)
    with (
        open_index(large_index_location) as index,
        patch.object(Index, "has_high_latency", True),
        patch.object(Index, "read_block", read_block),
    ):
        rows = load_probe_rows(request, index, lists_as_numpy=False)
    assert [row.copy_row()["id"] for row in rows] == request.row_ids
