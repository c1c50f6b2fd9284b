"""A misbehaving transform never ends an epoch early or makes a good row bad."""

import os
import random
import signal
import sys
import threading
import time
from itertools import islice

import numpy as np
import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    TooManyBadRowsError,
    TransformFactory,
    TransformOptions,
    iterate_bad_rows,
)
from exactstream.errors import TransformError
from tests.support.loader_jobs import create_corpus, list_shuffled_row_ids, run_ranks, start_ranks
from tests.support.progress import save_progress
from tests.support.sequential_model import ModelSource, SequentialModel

GOOD_IDS = [row_id for row_id in range(600) if row_id % 50]
ROW_213 = r"row 13 of 'shard-001.jsonl' \(row ID 213\)"


@pytest.fixture(params=[{}, {"thread_count": 3}, {"process_count": 2}], ids=str)
def pool(request):
    return request.param


def run_epoch(arguments, transform, **options):
    options = LoaderOptions(transform=TransformOptions(**options))
    with Loader(**arguments, transform=transform, options=options) as loader:
        rows = [row for batch in loader for row in batch.rows]
        save_progress(loader)
    bad_rows = iterate_bad_rows(arguments["checkpoint_location"])
    return rows, [row for row in bad_rows if row.stage == "transform"]


def call_at_row_213(function):
    return lambda row: function() if row["id"] == 213 else row["id"]


@pytest.mark.parametrize("batch_size", [None, 7])
def test_pools_and_batches_give_the_same_rows_and_bad_rows(arguments, pool, batch_size):
    def transform_row(row):
        row_id = row.pop("id")  # A retry must not see this change.
        if row_id % 41 == 0:
            raise StopIteration
        if row_id % 43 == 0:
            raise ValueError(threading.Lock(), "\ud800")
        return row_id

    split_lengths = [len(range(split_id, 600, 64)) for split_id in range(64)]
    row_ids = list_shuffled_row_ids(arguments["index_location"], 0, 0, split_lengths)
    lengths = [1 if i % 41 and i % 43 and i % 50 else None for i in row_ids]
    model = SequentialModel({"default": ModelSource(lambda epoch: lengths)}, split_count=64)
    expected = [row_ids[item.tokens[0][0]] for item in iter(model.take_item, None)]
    transform = (lambda rows: [transform_row(row) for row in rows]) if batch_size else transform_row
    arguments["bad_row_errors"] = [StopIteration]
    rows, bad_rows = run_epoch(arguments, transform, batch_size=batch_size, **pool)
    assert rows == expected
    assert {row.row_id: (row.path, row.row_index, row.error_type) for row in bad_rows} == {
        i: (f"shard-00{i // 200}.jsonl", i % 200, "ValueError" if i % 41 else "StopIteration")
        for i in set(GOOD_IDS) - set(expected)
    }
    assert not any("0x" in row.message for row in bad_rows)


def test_a_single_memory_error_is_retried(arguments, pool, tmp_path):
    def transform(row):
        row_id = row.pop("id")
        if row_id == 213 and not (tmp_path / "raised").exists():
            (tmp_path / "raised").touch()
            raise MemoryError
        return row_id

    rows, bad_rows = run_epoch(arguments, transform, **pool)
    assert (sorted(rows), bad_rows) == (GOOD_IDS, [])
    assert (tmp_path / "raised").exists()


def test_a_lasting_environment_error_raises_even_if_wrapped(arguments, pool):
    def load_vocabulary():
        raise RuntimeError("no vocabulary") from FileNotFoundError()

    with pytest.raises(TransformError, match=f"RuntimeError at {ROW_213} on attempt 2"):
        run_epoch(arguments, call_at_row_213(load_vocabulary), retry_count=1, **pool)


def create_error_with_context():
    error = ValueError("no vocabulary")
    error.__context__ = FileNotFoundError()
    return error


@pytest.mark.parametrize(
    "error",
    [
        RuntimeError("DefaultCPUAllocator: can't allocate memory"),
        RuntimeError("can't start new thread"),
        ExceptionGroup("tasks", [ValueError(), ConnectionResetError()]),
        create_error_with_context(),
    ],
)
def test_indirect_environment_errors_do_not_make_a_row_bad(arguments, error):
    context = error.__context__  # Pickling an exception drops it.

    def raise_error():
        error.__context__ = context
        raise error

    with pytest.raises(TransformError, match=ROW_213):
        run_epoch(arguments, call_at_row_213(raise_error), retry_count=0)


def test_packing_copies_an_array_that_the_transform_reuses(arguments):
    token_ids = np.zeros(4, np.int32)
    arguments["packing"] = PackingOptions(4, None)
    sequences, _ = run_epoch(arguments, lambda row: token_ids.fill(row["id"]) or token_ids)
    assert sorted(s.token_ids.tolist() for s in sequences) == [[i] * 4 for i in GOOD_IDS]


def test_system_exit_raises_with_the_row(arguments, pool):
    with pytest.raises(TransformError, match=f"SystemExit at {ROW_213}"):
        run_epoch(arguments, call_at_row_213(sys.exit), **pool)


def test_a_hang_raises_with_the_row(arguments, pool):
    with pytest.raises(TransformError, match=f"timeout_seconds=2, at {ROW_213}"):
        run_epoch(arguments, call_at_row_213(lambda: time.sleep(600)), timeout_seconds=2, **pool)


def test_a_crashed_process_raises_with_the_row(arguments):
    transform = call_at_row_213(lambda: os.kill(os.getpid(), signal.SIGKILL))
    with pytest.raises(TransformError, match=f"signal 9.*at {ROW_213}"):
        run_epoch(arguments, transform, process_count=2)


def test_a_transform_process_outlives_sigterm(arguments):
    transform = call_at_row_213(lambda: os.kill(os.getpid(), signal.SIGTERM) or 213)
    assert sorted(run_epoch(arguments, transform, process_count=1)[0]) == GOOD_IDS


def test_an_unpicklable_result_raises_instead_of_making_the_row_bad(arguments):
    with pytest.raises(TransformError, match=f"pickle.*at {ROW_213}"):
        run_epoch(arguments, call_at_row_213(threading.Lock), process_count=1)


def test_a_batched_transform_must_return_one_result_per_row(arguments):
    with pytest.raises(TransformError, match="each of its 4 rows, got 3 results"):
        run_epoch(arguments, TransformFactory(lambda: lambda rows: rows[1:]), batch_size=4)
    with pytest.raises(TransformError, match=r"its 1 rows, got 0 results, at .*\(row ID \d+\)$"):
        run_epoch(arguments, lambda rows: rows[1:], batch_size=1)


def test_an_error_names_only_the_first_rows_of_a_large_batch(arguments):
    with pytest.raises(TransformError, match=r"\) or one of \d+ more rows of that call$") as error:
        run_epoch(arguments, lambda rows: rows[1:] if len(rows) > 16 else rows, batch_size=32)
    assert str(error.value).count("row ID") == 16


def test_rows_and_results_may_exceed_the_shared_buffer_of_a_process(tmp_path):
    lengths = {3: 9 << 20, 20: 3 << 20}  # The second row fits, but its result does not.
    index_location = create_corpus(
        tmp_path, 40, [4], create_row=lambda i: {"text": chr(65 + i) * lengths.get(i, i)}
    )
    with Loader(
        index_location, global_batch_size=8, transform=lambda row: [row["id"], 3 * row["text"]]
    ) as loader:
        results = sorted(row for batch in loader for row in batch.rows)
    assert results == [[i, chr(65 + i) * 3 * lengths.get(i, i)] for i in range(40) if i != 4]


def test_stop_iteration_in_collate_does_not_end_the_epoch(arguments):
    loader = Loader(**arguments, collate=lambda rows: next(iter(())))
    with loader, pytest.raises(TransformError, match="collate raised StopIteration"):
        list(loader)


def test_row_seeds_depend_on_the_row_and_epoch_but_not_on_the_world_size(arguments):
    def collect_values(world_size):
        rank_batches = run_ranks(
            world_size,
            list,
            **arguments,
            epoch_count=2,
            transform=lambda row, c: ((row["id"], c.epoch), random.Random(c.seed).random()),
            options=LoaderOptions(transform=TransformOptions(with_context=True)),
        )
        return dict(row for batches in rank_batches for batch in batches for row in batch.rows)

    values = collect_values(1)
    assert len(set(values.values())) == 2 * len(GOOD_IDS)
    assert collect_values(3) == values


def test_a_transform_that_always_fails_stops_every_rank_early(arguments, tmp_path):
    arguments["index_location"], calls_path = create_corpus(tmp_path, 300_000), tmp_path / "calls"

    def read_missing_field(row):
        with calls_path.open("a") as file:
            file.write(".")
        time.sleep(0.0001)
        return row["txet"]

    for future in start_ranks(3, list, **arguments, transform=read_missing_field):
        with pytest.raises(TooManyBadRowsError, match=r"(?s)every row.*in read_missing_field"):
            future.result()
    assert 0 < calls_path.stat().st_size < 300_000


def test_bad_rows_count_towards_the_limit_across_resumes(arguments):
    def consume(loader):
        list(islice(loader, 10))
        save_progress(loader)

    arguments.update(
        transform=lambda row: 1 / (row["id"] % 4), split_count=4, max_bad_row_fraction=0.26
    )
    run_ranks(2, consume, **arguments)
    assert len(run_ranks(1, list, **arguments)[0]) == 18
    for future in start_ranks(2, list, **{**arguments, "max_bad_row_fraction": 0.259}):
        with pytest.raises(TooManyBadRowsError, match=r"156 of the 600 rows.*allows 155"):
            future.result()


def test_a_transform_process_ignores_the_working_directory(arguments, tmp_path, monkeypatch):
    (tmp_path / "tokenize.py").write_text("raise SystemExit('the standard library was shadowed')")
    monkeypatch.setattr(sys, "path", list(map(os.path.abspath, sys.path)))
    monkeypatch.chdir(tmp_path)
    assert sorted(run_epoch(arguments, lambda row: row["id"], process_count=1)[0]) == GOOD_IDS
