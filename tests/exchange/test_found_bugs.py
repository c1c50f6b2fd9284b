"""Cases that an independent check of the exchange has found."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import numpy as np
import pytest

from exactstream import BalanceOptions, Loader, LoaderOptions, Source, TimeoutOptions
from exactstream.errors import CoordinationError
from tests.support.balanced_jobs import check_steps, read_reference_steps
from tests.support.consume_job import ConsumeJob
from tests.support.loader_jobs import create_corpus, run_ranks

ENTRY_FIELDS = ("row_ids", "split_ids", "slots", "digests")
SHORT_TIMEOUT = LoaderOptions(timeouts=TimeoutOptions(peer_seconds=5))


@pytest.fixture
def arguments(arguments):
    """Rank 0 owns the only split, so rows move in every step without `balance`."""
    return arguments | {"split_count": 1}


@pytest.fixture
def uneven_arguments(tmp_path):
    """At 3 workers, step 3 is the first whose rows move."""
    return {
        "index_location": create_corpus(tmp_path, 6000),
        "global_batch_size": 20,
        "split_count": 64,
        "checkpoint_location": tmp_path / "checkpoints",
        "options": SHORT_TIMEOUT,
    }


def test_moved_row_keeps_an_array_that_two_fields_share(arguments):
    def transform_row(row):
        token_ids = np.arange(4) + row["id"]
        return {"input_ids": token_ids, "labels": token_ids}

    def mask_prompts(loader):
        for row in (batch := next(loader)).rows:
            row["labels"][:2] = -100
        return [batch]

    arguments["transform"] = transform_row
    with Loader(**arguments | {"checkpoint_location": None}) as loader:
        reference_steps = mask_prompts(loader)
    check_steps(run_ranks(2, mask_prompts, **arguments), reference_steps)


def test_moved_tensor_keeps_its_attributes(arguments):
    torch = pytest.importorskip("torch")

    def transform_row(row):
        tensor = torch.zeros(4)
        tensor.sample_rate = 16_000
        return tensor

    for batch in run_ranks(2, next, transform=transform_row, **arguments):
        assert [vars(row) for row in batch.rows] == [{"sample_rate": 16_000}] * 8


def test_bfloat16_tensor_with_one_element_moves(arguments):
    torch = pytest.importorskip("torch")

    def transform_row(row):
        """The column counts as contiguous, although its stride is not 1."""
        return {"scores": torch.tensor([[row["id"], 0, 0, 8, 8]], dtype=torch.bfloat16)[:, 0]}

    arguments |= {"transform": transform_row, "options": SHORT_TIMEOUT}
    batches = run_ranks(2, lambda loader: [next(loader)], **arguments)
    check_steps(batches, read_reference_steps(arguments)[:1])


def test_row_cost_may_be_the_sum_of_a_tensor(arguments):
    torch = pytest.importorskip("torch")
    arguments["transform"] = lambda row: {"attention_mask": torch.ones(row["length"], dtype=int)}
    arguments["balance"] = BalanceOptions(row_cost=lambda row: row["attention_mask"].sum())
    batches = run_ranks(2, lambda loader: [next(loader)], **arguments)
    check_steps(batches, read_reference_steps(arguments)[:1])


@pytest.mark.parametrize("change", [{"prefetch_rows": 1000}, {}, {"transform": dict}])
def test_rank_can_be_ahead_of_the_others_by_its_prefetch(uneven_arguments, change):
    """Release 0.2 runs this program, in which one rank inspects 30 batches before training."""
    barrier = threading.Barrier(3)

    def read_batches(loader):
        try:
            batches = list(islice(loader, 30 * (loader.rank == 1)))
        finally:
            barrier.wait()
        return batches + list(islice(loader, 30 - len(batches)))

    batches = run_ranks(3, read_batches, **change, **uneven_arguments)
    check_steps(batches, read_reference_steps(uneven_arguments)[:30])


@pytest.mark.xfail(strict=True, raises=CoordinationError, reason="prefetch_rows limits the owners")
def test_rank_can_be_ahead_of_the_others_by_more_than_prefetch_rows(uneven_arguments):
    test_rank_can_be_ahead_of_the_others_by_its_prefetch(uneven_arguments, {"prefetch_rows": 0})


def test_replica_that_does_not_iterate_delays_no_other(uneven_arguments):
    """Release 0.2 runs this program, in which a pipeline stage needs no data."""
    barrier = threading.Barrier(6)

    def read_batches(index):
        rank, replica_index = divmod(index, 2)
        position = {"rank": rank, "world_size": 3, "replica_index": replica_index}
        with Loader(**uneven_arguments, **position, replica_count=2) as loader:
            try:
                return list(islice(loader, 0 if replica_index else 30))
            finally:
                barrier.wait()

    with ThreadPoolExecutor(6) as pool:
        batches = list(pool.map(read_batches, range(6)))[::2]
    check_steps(batches, read_reference_steps(uneven_arguments)[:30])


def test_step_keeps_its_rows_and_their_slot_distances_when_a_later_weight_is_scheduled(
    arguments, index_location
):
    def create_loader(weight):
        sources = {"a": Source(index_location, subset=(0, 0.5))}
        sources["b"] = Source(index_location, weight, subset=(0.5, 1))
        return Loader(**arguments | {"index_location": sources, "split_count": 64})

    with create_loader({0: 1}) as loader:
        loader.save_checkpoint(after_batch=next(loader)).result()
        expected = next(loader)
    with create_loader({0: 1, 8: 3}) as loader:
        batch = next(loader)
    assert batch.row_ids == expected.row_ids
    assert np.diff(batch.slots).tolist() == np.diff(expected.slots).tolist()


def reverse_batch(first_events, second_events):
    batch = next(event for event in first_events if event["type"] == "batch")
    for name in ENTRY_FIELDS:
        batch[name].reverse()


def give_other_batch_in_partial_step(first_events, second_events):
    """Rank 0 logs the last batch of rank 1, which is killed before that step."""
    first_index, second_index = (
        max(index for index, event in enumerate(events) if event["type"] == "batch")
        for events in (first_events, second_events)
    )
    first_events[first_index] |= {name: second_events[second_index][name] for name in ENTRY_FIELDS}
    del first_events[first_index + 1 :], second_events[second_index:]


@pytest.mark.parametrize("alter_logs", [reverse_batch, give_other_batch_in_partial_step])
def test_verify_finds_a_wrong_batch_in_an_even_step(tmp_path, alter_logs):
    """Release 0.2 reports both."""
    job, reference = ConsumeJob(tmp_path), ConsumeJob(tmp_path / "reference")
    job.generate_source()
    reference.generate_source().run_threads(1)
    job.run_threads(2, "--stop-step 8 --no-final-checkpoint")
    logs = sorted(job.read_logs().items(), key=lambda log: find_rank(log[1]))
    alter_logs(*(events for _, events in logs))
    for path, events in logs:
        path.write_text("".join(f"{json.dumps(event)}\n" for event in events))
    job.run_threads(1)
    assert job.verify_logs(reference_directory=reference.log_directory).violations


def find_rank(events):
    return next(event["rank"] for event in events if "rank" in event)
