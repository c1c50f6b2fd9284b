"""A transform that differs between runs, ranks or replicas commits nothing."""

import random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import Loader, LoaderOptions, PackingOptions, Source, TransformOptions, build_index
from exactstream.errors import TransformError
from tests.support.loader_jobs import create_corpus
from tests.support.packages import require_packages
from tests.support.transform_jobs import TransformJob

PACKING = PackingOptions(8, -1)


@pytest.fixture
def job(arguments):
    return TransformJob(arguments)


def tokenize_row(row):
    return [row["id"] * 100 + offset for offset in range(20)]


def tokenize_in_reverse(row):
    return tokenize_row(row)[::-1]


@pytest.mark.parametrize("world_size", [1, 3])
@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda row: row["missing"], "fails with KeyError"),
        (tokenize_in_reverse, "gives other token IDs"),
        (lambda row: tokenize_row(row)[:3], "gives other token IDs"),
        (lambda row: tokenize_row(row) * 2, "gives other token IDs"),
    ],
    ids=["fails", "same_count", "shorter", "longer"],
)
def test_a_token_offset_belongs_to_one_row_and_its_tokens(job, change, message, world_size):
    job.arguments["packing"] = PACKING
    row_id = max(job.run_workers([{"transform": tokenize_row}] * 2, step_count=1))
    job.run_workers([{"transform": tokenize_row}], step_count=1)  # Other splits take this turn.
    worker = {"transform": lambda row: change(row) if row["id"] == row_id else tokenize_row(row)}
    with pytest.raises(TransformError, match=f"tokens of row ID {row_id} .* now {message}"):
        job.run_workers([worker] * world_size)
    assert job.list_failures() == []
    assert row_id in job.run_workers([{"transform": tokenize_row}], step_count=4)


@pytest.mark.parametrize("text_length", [10, 40_000], ids=["sent", "read"])
def test_ranks_with_different_tokenizers_commit_nothing(job, tmp_path, text_length):
    index_location = create_corpus(tmp_path, 70, create_row=lambda _: {"text": "x" * text_length})
    workers = [{"transform": t} for t in (tokenize_row, tokenize_row, tokenize_in_reverse)]
    with pytest.raises(TransformError, match="other token IDs on rank 2 than on rank 0"):
        job.run_workers(workers, index_location=index_location, packing=PACKING)
    assert job.get_committed_step() == 0


def test_a_changed_tokenizer_is_refused_without_a_partly_delivered_row(job):
    job.arguments["packing"] = PackingOptions(20, None)
    job.run_workers([{"transform": tokenize_row}], step_count=2)
    with pytest.raises(TransformError, match="other token IDs on rank 0 than in the run that"):
        job.run_workers([{"transform": tokenize_in_reverse}] * 2)
    assert job.get_committed_step() == 2
    loader = Loader(**job.arguments, transform=tokenize_in_reverse, read_only=True)
    with pytest.raises(TransformError, match="other token IDs"), loader:
        list(loader)


@pytest.mark.parametrize("transform", [None, tokenize_row])
def test_a_resume_that_accepts_formerly_bad_rows_is_refused(job, transform):
    job.run_workers([{"transform": lambda row: 1 / (row["id"] % 7)}], step_count=2)
    with pytest.raises(TransformError, match="is good on rank 0, but fails with ZeroDivisionError"):
        job.run_workers([{"transform": transform}])
    assert job.get_committed_step() == 2


def test_the_sample_of_a_paused_source_is_kept(job, tmp_path):
    web = {"web": Source(job.arguments["index_location"])}
    both = web | {"code": Source(create_corpus(tmp_path, 900, create_row=lambda _: {"code": 1}))}
    changed = {"transform": lambda row: "code" in row and 1 / (row["id"] % 9)}
    job.run_workers([{"transform": tokenize_row}], step_count=2, index_location=both)
    job.run_workers([changed], step_count=2, index_location=web)
    with pytest.raises(TransformError, match="ZeroDivisionError"):
        job.run_workers([changed], index_location=both)
    assert job.get_committed_step() == 4


def test_lists_as_numpy_may_differ_only_if_the_tokens_do_not(job, tmp_path):
    (tmp_path / "data").mkdir()
    table = pa.table({"tokens": [[i, i + 1, i + 2] for i in range(900)]})
    pq.write_table(table, tmp_path / "data/tokens.parquet")
    build_index(tmp_path / "data", tmp_path / "index")
    job.arguments.update(index_location=tmp_path / "index", packing=PackingOptions(4, None))
    with_arrays = {"options": LoaderOptions(lists_as_numpy=True)}

    def append_token(row):
        return row["tokens"] + [7]  # An array adds 7 to each token instead.

    with pytest.raises(TransformError, match=r"other token IDs on rank 1.*lists_as_numpy"):
        job.run_workers([{}, with_arrays], transform=append_token)
    job.run_workers([{}, {}], step_count=1, transform=append_token)
    with pytest.raises(TransformError, match=r"other token IDs on rank 0.*lists_as_numpy"):
        job.run_workers([with_arrays], transform=append_token)
    workers = [with_arrays, with_arrays, {}]
    job.run_workers(workers, step_count=1, transform=lambda row: np.append(row["tokens"], 7))
    assert job.get_committed_step() == 2


def test_random_augmentation_works_across_ranks_and_resumes(job):
    worker = {"transform": lambda row: (row["id"], random.random())}
    row_ids = job.run_workers([worker] * 3, step_count=9) + job.run_workers([worker] * 2)
    assert sorted(row_ids) == [row_id for row_id in range(600) if row_id % 50]


class Example:
    def __init__(self, value):
        self.value = value


def create_tensor(value):
    import torch

    return torch.tensor([value], dtype=torch.bfloat16)


@pytest.mark.parametrize(
    "wrap_value",
    [
        str,
        lambda v: {"pixels": np.full(2000, v)},
        Example,
        pytest.param(create_tensor, marks=require_packages("torch")),
    ],
)
def test_replicas_need_seeded_random_numbers(job, wrap_value):
    wrap_value(0.0)  # A fork would inherit the lock of an import in another rank's thread.
    unseeded = {"transform": lambda _: wrap_value(random.random())}
    with pytest.raises(TransformError, match=r"other results on rank . \(replica .\).*RowContext"):
        job.run_workers([unseeded] * 4, replica_count=2)
    assert job.get_committed_step() == 0
    seeded = {
        "transform": lambda _, context: wrap_value(random.Random(context.seed).random()),
        "options": LoaderOptions(transform=TransformOptions(with_context=True)),
    }
    job.run_workers([seeded] * 4, step_count=2, replica_count=2)
    assert job.get_committed_step() == 2
