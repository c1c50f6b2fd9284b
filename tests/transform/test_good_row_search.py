"""Neither the search for a known-good row nor the rate test stops a source within its limit."""

from itertools import islice

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    Source,
    TooManyBadRowsError,
    TransformFactory,
    TransformOptions,
)
from exactstream.transform import failure_rate
from tests.support.loader_jobs import create_corpus
from tests.support.transform_jobs import TransformJob


@pytest.fixture(scope="module")
def equal_shards(tmp_path_factory):
    """32 shards of 2,048 rows."""
    return create_corpus(tmp_path_factory.mktemp("equal"), 32 * 2048, file_count=32)


def reject_rows(is_bad):
    return TransformFactory(lambda: lambda row: row["id"] // (not is_bad(row["id"])))


@pytest.mark.parametrize(("shuffle", "world_size"), [(True, 1), (False, 3)])
def test_every_shard_may_start_with_bad_rows(arguments, equal_shards, shuffle, world_size):
    job = TransformJob(arguments | {"index_location": equal_shards, "shuffle": shuffle})
    workers = [{"transform": reject_rows(lambda row_id: row_id % 2048 < 70)}] * world_size
    job.run_workers(workers, step_count=2, global_batch_size=4096)
    job.run_workers(workers[:1] * 2, global_batch_size=4096)
    assert sorted(job.list_committed_row_ids()) == [i for i in range(65_536) if i % 2048 >= 70]
    assert len(job.list_failures()) == 32 * 70


@pytest.mark.parametrize("stage", ["decode", "transform"])
def test_thousands_of_bad_rows_may_precede_the_only_good_one(arguments, tmp_path, stage):
    bad_ids = {row_id for row_id in range(32_768) if row_id % 1024 < 192}
    source = Source(
        create_corpus(tmp_path, 32_768, bad_ids if stage == "decode" else ()),
        filter=TransformFactory(lambda: lambda r: r["id"] in bad_ids or r["id"] in (300, 32_700)),
        transform=reject_rows(lambda row_id: row_id != 32_700),
    )
    job = TransformJob(arguments | {"index_location": source, "shuffle": False, "split_count": 1})
    assert job.run_workers([{}]) == [32_700]


def test_a_failing_transform_behind_a_filter_raises_before_the_end(equal_shards, tmp_path):
    def record_call(row):
        with (tmp_path / "calls").open("a") as file:
            file.write(".")
        return row["missing"]

    source = Source(equal_shards, filter=lambda row: row["id"] % 3, transform=record_call)
    with pytest.raises(TooManyBadRowsError), Loader(source, global_batch_size=8) as loader:
        next(loader)
    assert (tmp_path / "calls").stat().st_size < 20_000


@pytest.mark.parametrize("cluster_length", [80, 10_000])
def test_ranges_of_a_large_source_within_its_limit_pass(cluster_length):
    """60,000 shards of 40,000 rows each start with a cluster: 0.2% of the rows, or the limit."""
    for seed in range(50):
        test = failure_rate.RangeTest(2_400_000_000, 600_000_000, str(seed))
        for start in islice(test.iterate_starts(), 500):
            test.bad_row_count += min(64, max(0, cluster_length - start % 40_000))
        assert not test.is_limit_exceeded


def test_the_ranges_cover_each_row_once():
    starts = failure_rate.RangeTest(10_001, 0, "seed").iterate_starts()
    assert sorted(starts) == list(range(0, 10_001, 64))


@pytest.mark.parametrize(
    "exclusion",
    [
        {"excluded_paths": [f"shard-00{index}.jsonl" for index in range(1, 5)]},
        {"excluded_row_ids": range(2000, 10_000)},
    ],
    ids=["paths", "row_ids"],
)
def test_excluded_rows_count_in_the_rate_test(arguments, tmp_path, exclusion):
    source = Source(create_corpus(tmp_path, 10_000, file_count=5), **exclusion)
    workers = [{"transform": reject_rows(lambda row_id: row_id % 10)}] * 2
    job = TransformJob(arguments | {"index_location": source})
    assert sorted(job.run_workers(workers)) == list(range(0, 2000, 10))


def test_a_known_good_row_is_retried_in_the_epoch_that_accepted_it(arguments, equal_shards):
    def transform_row(row, context):
        return 1 / (row["id"] != 60_000 and (row["id"], context.epoch) != (500, 0))

    options = LoaderOptions(transform=TransformOptions(with_context=True))
    workers = [{"transform": TransformFactory(lambda: transform_row), "options": options}]
    arguments |= {"global_batch_size": 32_767, "shuffle": False, "split_count": 1}
    job = TransformJob(arguments)
    job.run_workers(workers, step_count=2, index_location=Source(equal_shards, epoch_count=2))
    source = Source(equal_shards, epoch_count=2, filter=lambda row: row["id"] in (500, 60_000))
    assert job.run_workers(workers, index_location=source) == [500]
