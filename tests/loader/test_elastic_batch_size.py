"""`ElasticBatchSize` as an argument of `Loader`."""

from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import numpy as np
import pytest

from exactstream import (
    ElasticBatchSize,
    Loader,
    Source,
    fork_checkpoint,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.errors import ConfigurationError
from tests.support.loader_jobs import create_corpus, run_ranks, start_ranks

ROW_COUNT = 600


@pytest.fixture
def arguments(tmp_path):
    return {
        "index_location": create_corpus(tmp_path / "web", ROW_COUNT, bad_ids={5, 77}),
        "global_batch_size": ElasticBatchSize(16),
        "checkpoint_location": tmp_path / "run",
    }


def run_steps(arguments, world_size, step_count=None, **changes):
    """Return each step's sorted sources and row IDs, and save a checkpoint after the last."""

    def consume(loader):
        batches = list(islice(loader, step_count))
        loader.save_checkpoint(after_batch=batches[-1]).result()
        return batches

    ranks = run_ranks(world_size, consume, **arguments | changes)
    return {
        batches[0].step: sorted(
            row for b in batches for row in zip(b.source_names, b.row_ids, strict=True)
        )
        for batches in zip(*ranks, strict=True)
    }


def list_rows(steps):
    return sorted(row for rows in steps.values() for row in rows)


def get_latest(arguments):
    return list_checkpoints(arguments["checkpoint_location"])[-1]


def create_mixture(arguments, tmp_path, weight, web_weight=1):
    code_index = tmp_path / "code" / "index"
    code_index = code_index if code_index.exists() else create_corpus(tmp_path / "code", ROW_COUNT)
    web = Source(tmp_path / "web" / "index", web_weight)
    arguments["index_location"] = {"web": web, "code": Source(code_index, weight)}


@pytest.mark.parametrize("value", [0, -1, 2.0, "8", True, None, 2**20 + 1])
@pytest.mark.parametrize("name", ["target", "multiple_of"])
def test_invalid_argument_is_refused(name, value):
    with pytest.raises(ConfigurationError, match=rf"ElasticBatchSize\.{name} must be"):
        ElasticBatchSize(**{"target": 8, name: value})


def test_numpy_integers_are_accepted(arguments):
    size = ElasticBatchSize(np.int64(10), np.int32(4))
    assert len(run_steps(arguments, 1, 1, global_batch_size=size)[0]) == 12


def test_size_above_the_limit_is_refused(arguments):
    arguments["global_batch_size"] = ElasticBatchSize(2**20, multiple_of=2**19 + 1)
    with pytest.raises(ConfigurationError, match="gives global_batch_size=1048578 at world_size=1"):
        Loader(**arguments)


def test_ranks_with_other_arguments_are_refused_although_their_sizes_are_equal(arguments):
    def run_rank(rank):
        size = ElasticBatchSize(16, multiple_of=1 + rank)
        with Loader(**arguments | {"global_batch_size": size}, rank=rank, world_size=2):
            pass

    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(run_rank, rank) for rank in range(2)]
    assert isinstance(error := futures[1].exception(), ConfigurationError)
    assert "batch_size_targets" in str(error)


def test_split_count_follows_the_target(arguments):
    def describe(loader):
        return loader.global_batch_size, loader.split_count

    arguments["global_batch_size"] = ElasticBatchSize(100)
    assert run_ranks(7, describe, **arguments) == [(98, 100)] * 7


def test_replicas_do_not_count_as_workers(arguments):
    def run_worker(worker):
        position = {"rank": worker % 3, "world_size": 3, "replica_index": worker // 3}
        with Loader(**arguments, **position, replica_count=2) as loader:
            batch = next(loader)
            return batch.global_row_count, batch.row_ids

    with ThreadPoolExecutor(6) as executor:
        results = list(executor.map(run_worker, range(6)))
    assert results[:3] == results[3:]
    assert {row_count for row_count, _ in results} == {15}


def test_more_workers_than_the_target_and_the_splits(arguments):
    arguments |= {"global_batch_size": ElasticBatchSize(2), "split_count": 4}
    steps = run_steps(arguments, 1, 3) | run_steps(arguments, 7)
    assert [len(rows) for rows in steps.values()][:5] == [2, 2, 2, 7, 7]
    assert list_rows(steps) == [("default", i) for i in range(ROW_COUNT) if i not in (5, 77)]


def test_ramp_up_follows_the_step_numbers(arguments):
    arguments["global_batch_size"] = {0: 4, 2: ElasticBatchSize(8), 5: ElasticBatchSize(32, 2)}
    steps = run_steps(arguments, 3, 4) | run_steps(arguments, 5, 3)
    assert [len(rows) for rows in steps.values()] == [4, 4, 9, 9, 10, 30, 30]
    sizes = {0: 4, 2: ElasticBatchSize(12), 5: ElasticBatchSize(32)}
    (future,) = start_ranks(1, next, **arguments | {"global_batch_size": sizes})
    assert "has 12 at step 4, which ran with 8" in str(future.exception())


def test_weights_change_after_target_rows_per_step(arguments, tmp_path):
    create_mixture(arguments, tmp_path, {0: 0, 5: 1}, {0: 1, 5: 0})
    arguments["global_batch_size"] = ElasticBatchSize(16, multiple_of=4)
    steps = run_steps(arguments, 3, 3) | run_steps(arguments, 5, 4)
    code_counts = [sum(name == "code" for name, _ in rows) for rows in steps.values()]
    assert code_counts == [0, 0, 0, 0, 0, 3 * 12 + 3 * 20 - 5 * 16, 20]


def test_new_weight_entry_is_checked_against_the_schedule_steps(arguments, tmp_path):
    create_mixture(arguments, tmp_path, 1)
    run_steps(arguments, 7, 10)  # 140 rows are 8.75 steps of 16.
    assert (get_latest(arguments).step, get_latest(arguments).schedule_step) == (10, 9)
    create_mixture(arguments, tmp_path, {0: 1, 8: 0})
    with pytest.raises(ConfigurationError, match=r"before step 9, .* counts target rows"):
        run_steps(arguments, 1, 1)
    create_mixture(arguments, tmp_path, {0: 1, 9: 0})
    steps = run_steps(arguments, 1, 2)
    code_counts = [sum(name == "code" for name, _ in rows) for rows in steps.values()]
    assert code_counts[0] <= 4 and code_counts[1] == 0


def test_schedule_steps_continue_with_another_target_and_a_fixed_size(arguments):
    run_steps(arguments, 1, 3, global_batch_size=8)
    assert get_latest(arguments).schedule_step is None
    run_steps(arguments, 6, 8)  # 144 rows are 9 steps of 16.
    run_steps(arguments, 4, 4, global_batch_size=ElasticBatchSize(6))  # 32 rows: 5 steps and 2.
    assert (get_latest(arguments).step, get_latest(arguments).schedule_step) == (15, 18)
    run_steps(arguments, 1, 5, global_batch_size=20)
    assert (get_latest(arguments).step, get_latest(arguments).schedule_step) == (20, 23)


def test_order_after_a_skip_is_equal_at_every_world_size(arguments, tmp_path):
    create_mixture(arguments, tmp_path, {0: 1, 9: 3})
    first_steps, checkpoint = run_steps(arguments, 3, 2), get_latest(arguments)
    original = run_steps(arguments, 3, 3) | run_steps(arguments, 7)
    location, checkpoint_id = arguments["checkpoint_location"], checkpoint.checkpoint_id
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=range(4, 7))
    expected = list_rows({step: rows for step, rows in original.items() if step not in range(4, 7)})
    prefixes = []
    for world_size, step_count in [(3, 14), (7, 15)]:  # Both have 210 rows.
        fork_checkpoint(location, checkpoint_id, fork := tmp_path / f"fork-{world_size}")
        steps = run_steps(arguments, world_size, step_count, checkpoint_location=fork)
        prefixes.append(list_rows(steps))
        steps |= run_steps(arguments, 2, checkpoint_location=fork)
        assert list_rows(steps) == expected
        assert steps.keys().isdisjoint({*first_steps, *range(4, 7)})
    assert prefixes[0] == prefixes[1]


def test_drop_last_uses_the_size_of_the_current_run(arguments):
    steps = run_steps(arguments, 1, 10, drop_last=True) | run_steps(arguments, 7, drop_last=True)
    assert [len(rows) for rows in steps.values()] == [16] * 10 + [14] * ((598 - 160) // 14)
