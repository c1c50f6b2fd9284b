"""The checks of a transform neither stop a valid job nor lapse when few rows reach it."""

import numpy as np
import pytest

from exactstream import PackingOptions, Source, TokenFileOptions, TooManyBadRowsError, build_index
from exactstream.errors import TransformError
from tests.support.loader_jobs import create_corpus
from tests.support.transform_jobs import TransformJob


@pytest.fixture
def job(arguments):
    return TransformJob(arguments)


def create_worker(offset):
    return {"transform": lambda row: [row["id"] + offset]}


def test_tokenizers_are_compared_if_the_filter_rejects_the_sample(job, tmp_path):
    source = Source(create_corpus(tmp_path, 30_000), filter=lambda row: row["id"] % 300 == 299)
    job.arguments.update(
        index_location=source, packing=PackingOptions(1, None), global_batch_size=3, split_count=3
    )
    with pytest.raises(TransformError, match="other token IDs on rank 2 than on rank 0"):
        job.run_workers(list(map(create_worker, [0, 0, 1])), step_count=1)
    assert job.get_committed_step() == 0
    job.run_workers([create_worker(0)] * 2, step_count=1)
    with pytest.raises(TransformError, match="other token IDs on rank 0 than in the run that"):
        job.run_workers([create_worker(1)], step_count=1)
    assert job.get_committed_step() == 1


@pytest.mark.parametrize("filter_indices", [(0, 1), (1, 0)], ids=["added", "removed"])
def test_tokenizers_are_compared_across_a_change_of_the_filter(job, filter_indices):
    filters = [None, lambda row: row["id"] % 3 / (row["id"] % 5)]  # It also makes rows bad.
    first, second = (
        Source(job.arguments["index_location"], filter=filters[i]) for i in filter_indices
    )
    job.arguments.update(
        index_location=first, packing=PackingOptions(1, None), max_bad_row_fraction=1
    )
    job.run_workers([create_worker(0)], step_count=1)
    job.arguments.update(index_location=second)
    with pytest.raises(TransformError, match="other token IDs on rank 0 than in the run that"):
        job.run_workers([create_worker(1)], step_count=1)
    assert job.get_committed_step() == 1
    job.run_workers([create_worker(0)], step_count=1)
    assert job.get_committed_step() == 2


@pytest.mark.parametrize("stage", ["filter", "transform", "both"])
def test_a_selective_filter_with_scattered_bad_rows_delivers_its_rows(job, tmp_path, stage):
    kept_ids, undecodable_ids = range(21_020, 21_060), range(5, 30_000, 30)
    filter_failures = range(7, 30_000, 60) if stage != "transform" else range(0)
    transform_failures = kept_ids[:-3] if stage != "filter" else range(0)
    source = Source(
        create_corpus(tmp_path, 30_000, undecodable_ids, file_count=100),
        filter=lambda row: 1 / (row["id"] not in filter_failures) and row["id"] in kept_ids,
        transform=lambda row: 1 / (row["id"] not in transform_failures),
    )
    failed_ids = {*filter_failures, *transform_failures}.difference(undecodable_ids)
    row_ids = job.run_workers([{}] * 2, index_location=source)
    assert sorted(row_ids) == sorted(set(kept_ids).difference(failed_ids, undecodable_ids))
    assert [row_id for row_id, _ in job.list_failures()] == sorted(failed_ids)


def test_a_transform_that_fails_on_every_kept_row_raises(job, index_location):
    source = Source(index_location, filter=lambda r: r["id"] % 9 == 0, transform=lambda r: r["x"])
    with pytest.raises(TooManyBadRowsError, match=r"(?s)every row.*KeyError: 'x'"):
        job.run_workers([{}], index_location=source)


def test_the_only_source_with_a_transform_can_be_paused(job, index_location, tmp_path):
    (tmp_path / "tokens").mkdir()
    np.tile(np.array([7, 8, 9, 0], np.uint16), 900).tofile(tmp_path / "tokens/train.bin")
    token_files = TokenFileOptions(dtype="uint16", eos_token_id=0)
    build_index(tmp_path / "tokens", tmp_path / "index", token_files=token_files)
    tokens = {"tokens": Source(tmp_path / "index")}
    both = tokens | {"text": Source(index_location, transform=lambda row: [row["id"]] * 3)}
    job.arguments["packing"] = PackingOptions(4, 0)
    for sources in (both, tokens, tokens, both):
        job.run_workers([{}] * 2, step_count=1, index_location=sources)
    assert job.get_committed_step() == 4
