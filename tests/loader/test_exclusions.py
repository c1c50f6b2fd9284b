"""`excluded_paths` and `excluded_row_ids`, through the real loader."""

import re
import shutil
import time
from collections import Counter

import numpy as np
import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    Source,
    TransformOptions,
    build_index,
    compile_excluded_row_ids,
    fork_checkpoint,
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.errors import ConfigurationError, DataError, TooManyBadRowsError
from tests.loader.test_changes import create_documents, run_steps, tokenize_row
from tests.support.loader_jobs import create_corpus, run_ranks

IN_PROCESS = LoaderOptions(transform=TransformOptions(process_count=0))


def list_row_ids(steps):
    return sorted(row_id for batches in steps for batch in batches for row_id in batch.row_ids)


def count_tokens(steps):
    sequences = (sequence for batches in steps for batch in batches for sequence in batch.rows)
    return Counter(t for s in sequences for t in s.token_ids[: s.document_boundaries[-1]].tolist())


def reject_every_tenth_row(row):
    return 1 // (row["id"] % 10)


@pytest.fixture
def job(tmp_path):
    return {"global_batch_size": 16, "checkpoint_location": tmp_path / "checkpoints"}


@pytest.mark.parametrize("order_version", [1, 2])
def test_a_deleted_file_is_never_opened_again(tmp_path, job, monkeypatch, order_version):
    """The first file holds the transform's sample rows and its known-good rows."""
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    index_location = create_corpus(tmp_path, 900)
    job["transform"] = reject_every_tenth_row
    earlier = list_row_ids(run_steps(index_location, 2, 5, **job))
    (tmp_path / "data/shard-000.jsonl").unlink()
    source = Source(index_location, excluded_paths=["shard-000.jsonl"])
    later = list_row_ids(run_steps(source, 3, 4, **job) + run_steps(source, 1, **job))
    assert later == sorted({i for i in range(300, 900) if i % 10} - set(earlier))
    bad_ids = [row.row_id for row in iterate_bad_rows(job["checkpoint_location"])]
    assert sorted(i for i in bad_ids if i >= 300) == list(range(300, 900, 10))


def test_the_bad_row_limit_is_tested_on_the_remaining_rows_of_a_subset(tmp_path):
    index_location = create_corpus(tmp_path, 9000, bad_ids=set(range(0, 9000, 3)))
    (tmp_path / "data/shard-000.jsonl").unlink()
    source = Source(index_location, subset=(0, 0.8), excluded_paths=["shard-000.jsonl"])
    with (
        pytest.raises(TooManyBadRowsError, match="drawn at random"),
        Loader(source, global_batch_size=8, max_bad_row_fraction=0.15) as loader,
    ):
        list(loader)


def test_a_path_is_resolved_in_the_checkpoints_index_after_a_rebuild(tmp_path, job):
    index_location = create_corpus(tmp_path, 300)
    earlier = list_row_ids(run_steps(index_location, 1, 3, **job))
    (path := tmp_path / "data/shard-001.jsonl").unlink()
    build_index(tmp_path / "data", index_location)
    later = list_row_ids(run_steps(Source(index_location, excluded_paths=[path]), 2, **job))
    assert later == sorted({*range(100), *range(200, 300)} - set(earlier))


def test_exclusions_outlast_arguments_rollbacks_retention_and_forks(tmp_path, job):
    index_location, location = create_corpus(tmp_path, 600), job["checkpoint_location"]
    job["options"] = LoaderOptions(retained_checkpoint_count=2)
    earlier = run_steps(index_location, 1, 1, **job) + run_steps(index_location, 1, 1, **job)
    checkpoint_id = list_checkpoints(location)[-1].checkpoint_id
    run_steps(Source(index_location, excluded_row_ids=range(0, 600, 7)), 1, 1, **job)
    compile_excluded_row_ids(index_location, range(0, 600, 5), tmp_path / "list")
    source = Source(
        index_location, excluded_paths=["shard-002.jsonl"], excluded_row_ids=tmp_path / "list"
    )
    with Loader(source, **job):
        pass  # It saves no checkpoint.
    compile_excluded_row_ids(index_location, [1], tmp_path / "list")
    roll_back_to_checkpoint(location, checkpoint_id)
    fork_checkpoint(location, checkpoint_id, tmp_path / "fork")
    expected = sorted({i for i in range(400) if i % 7 and i % 5} - set(list_row_ids(earlier)))
    steps = run_steps(index_location, 2, **job)
    assert list_row_ids(steps) == expected
    shutil.rmtree(location)
    forked = run_steps(index_location, 3, **job | {"checkpoint_location": tmp_path / "fork"})
    assert [list_row_ids([step]) for step in forked] == [list_row_ids([step]) for step in steps]


@pytest.mark.parametrize("order_version", [1, 2])
def test_the_rest_of_a_partly_delivered_row_is_excluded(tmp_path, job, monkeypatch, order_version):
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    index_location = create_documents(tmp_path, [50] * 200)
    job |= {"transform": tokenize_row, "packing": PackingOptions(16, None), "options": IN_PROCESS}
    earlier = count_tokens(run_steps(index_location, 2, 5, **job))
    source = Source(index_location, excluded_row_ids=np.arange(0, 200, 2))
    later = count_tokens(run_steps(source, 3, 1, **job) + run_steps(source, 1, **job))
    expected = {row_id * 1000 + offset for row_id in range(1, 200, 2) for offset in range(50)}
    assert later == Counter(expected - earlier.keys())
    assert list(iterate_bad_rows(job["checkpoint_location"])) == []


def test_a_compiled_list_gives_the_steps_of_its_row_ids(tmp_path, monkeypatch):
    monkeypatch.setattr("exactstream.index.deletion.row_id_lists._MIN_PAGE_ID_COUNT", 16)
    monkeypatch.setattr("exactstream.index.deletion.row_id_lists._MAX_CACHED_BYTES", 100)
    monkeypatch.setattr("exactstream.index.deletion.row_id_lists._MAX_BITMAP_COUNT", 20)
    monkeypatch.setattr("exactstream.index.deletion.row_id_lists._BITMAP_ROW_COUNT", 64)
    index_location = create_corpus(tmp_path, 3000)
    row_ids = [2999, *range(500, 1400), *np.random.default_rng(0).integers(2000, size=900)]
    assert compile_excluded_row_ids(index_location, row_ids, tmp_path / "list") == len(set(row_ids))
    results = []
    for excluded in (iter(row_ids), tmp_path / "list"):
        source = Source(index_location, excluded_row_ids=excluded)
        with Loader(source, global_batch_size=32) as loader:
            results.append([batch.row_ids for batch in loader])
    assert results[0] == results[1]
    assert sorted(np.concatenate(results[0])) == sorted(set(range(3000)) - set(row_ids))


def test_a_damaged_list_raises_and_a_moved_one_is_found(tmp_path, job):
    index_location = create_corpus(tmp_path, 300)
    compile_excluded_row_ids(index_location, range(100), tmp_path / "list")
    earlier = run_steps(Source(index_location, excluded_row_ids=tmp_path / "list"), 1, 2, **job)
    shutil.copytree(tmp_path / "list", tmp_path / "moved")
    (pages,) = (tmp_path / "list").glob("*-pages")
    pages.write_bytes(pages.read_bytes()[::-1])
    with pytest.raises(DataError, match=r"compiled list .* fails its checksum"):
        run_steps(index_location, **job)
    later = run_steps(Source(index_location, excluded_row_ids=tmp_path / "moved"), **job)
    assert list_row_ids(earlier + later) == list(range(100, 300))


def test_all_lists_of_a_moved_location_are_found(tmp_path, job):
    index_location, steps = create_corpus(tmp_path, 300), []
    for row_ids in (range(50), range(50, 100)):
        compile_excluded_row_ids(index_location, row_ids, tmp_path / "list")
        steps += run_steps(Source(index_location, excluded_row_ids=tmp_path / "list"), 1, 2, **job)
    (tmp_path / "list").rename(tmp_path / "moved")
    later = run_steps(Source(index_location, excluded_row_ids=tmp_path / "moved"), **job)
    assert list_row_ids(later) == sorted(set(range(100, 300)).difference(list_row_ids(steps)))


@pytest.mark.parametrize("has_location", [False, True])
@pytest.mark.parametrize(
    ("source_arguments", "message"),
    [
        ({"excluded_paths": ["data/shard-001.jsonl"]}, "such as 'shard-001.jsonl'"),
        ({"excluded_paths": "shard-001.jsonl"}, "excluded_paths must be a list"),
        ({"excluded_row_ids": [3, 600]}, "excluded_row_ids has 600"),
        ({"excluded_row_ids": [-1, 3]}, "excluded_row_ids has -1"),
        ({"excluded_row_ids": [1.5]}, "excluded_row_ids must be a flat sequence"),
        ({"excluded_row_ids": np.ones(600, bool)}, "dtype bool"),
        ({"excluded_row_ids": 7}, "excluded_row_ids must be a flat sequence"),
        ({"excluded_row_ids": np.arange(0, 3_000_000, 2)}, "compile_excluded_row_ids"),
        ({"excluded_row_ids": "absent"}, "no compiled list"),
        ({"excluded_row_ids": range(600)}, "leave no row"),
    ],
)
def test_invalid_exclusions_are_refused_before_the_run_starts(
    index_location, tmp_path, source_arguments, message, has_location
):
    location = tmp_path if has_location else None
    with (
        pytest.raises(ConfigurationError, match=re.escape(message)),
        Loader(
            Source(index_location, **source_arguments),
            global_batch_size=4,
            checkpoint_location=location,
        ),
    ):
        pass
    assert not list(tmp_path.glob("log/*"))


def test_a_list_of_another_index_is_refused(index_location, tmp_path):
    with pytest.raises(ConfigurationError, match="has 600, but"):
        compile_excluded_row_ids(index_location, [600], tmp_path / "list")
    compile_excluded_row_ids(create_corpus(tmp_path, 700), [5], tmp_path / "list")
    with pytest.raises(ConfigurationError, match="was compiled for the index with fingerprint"):
        Loader(Source(index_location, excluded_row_ids=tmp_path / "list"), global_batch_size=4)


def test_ranks_without_checkpoints_rebalance_around_excluded_rows(tmp_path):
    """Rank 1 has no excluded row of its own, and must not run ahead of the rebalance."""

    def consume(loader):
        time.sleep(0 if loader.rank else 1.5)
        return list(loader)

    source = Source(create_corpus(tmp_path, 4000), excluded_row_ids=range(10, 2000))
    job = {"global_batch_size": 2, "split_count": 2, "shuffle": False, "prefetch_rows": 0}
    options = LoaderOptions(rendezvous_location=tmp_path / "rendezvous")
    steps = list(zip(*run_ranks(2, consume, source, options=options, **job), strict=True))
    assert list_row_ids(steps) == [*range(10), *range(2000, 4000)]
