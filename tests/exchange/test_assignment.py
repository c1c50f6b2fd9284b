"""Which rank gets which item, on running loaders."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import islice

import numpy as np
import pytest

from exactstream import (
    BalanceOptions,
    Loader,
    MicrobatchCollator,
    PackedCollator,
    Source,
    TransformFactory,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.errors import ConfigurationError, CoordinationError, TransformError
from tests.support.balanced_jobs import (
    IN_TRAINER,
    PACKING,
    check_steps,
    get_row_length,
    list_items,
    list_targets,
    read_reference_steps,
    tokenize_row,
    tokenize_row_with_mask,
)
from tests.support.loader_jobs import run_ranks, start_ranks

FRAGMENTS = BalanceOptions(unit="fragment", attention_cost=0.01)


def read_with_metrics(loader):
    return list(loader), loader.get_metrics()


def run_job(world_size, arguments):
    batches, metrics = zip(*run_ranks(world_size, read_with_metrics, **arguments), strict=True)
    return batches, metrics


@pytest.mark.parametrize(
    ("world_size", "batch_size", "split_count"),
    [(3, 10, 7), (5, 16, 2), (4, 7, 9), (7, 24, 16), (6, 4, 3)],
)
def test_counts_differ_by_at_most_one(arguments, world_size, batch_size, split_count):
    arguments |= {"global_batch_size": batch_size, "split_count": split_count}
    batches, metrics = run_job(world_size, arguments)
    for step_batches in check_steps(batches, read_reference_steps(arguments)):
        counts = [len(batch.rows) for batch in step_batches]
        assert max(counts) - min(counts) <= 1
    assert sum(m.received_byte_count for m in metrics) > 0
    assert sum(m.relayed_byte_count for m in metrics) == 0


def test_even_steps_stay_with_their_owners(arguments):
    arguments |= {"split_count": 16, "drop_last": True}
    batches, metrics = run_job(3, arguments)
    for rank, rank_batches in enumerate(batches):
        assert {split_id % 3 for batch in rank_batches for split_id in batch.split_ids} == {rank}
    assert [m.received_byte_count for m in metrics] == [0, 0, 0]
    assert [m.idle_fraction for m in metrics] == pytest.approx([1 - 16 / 3 / 6] * 3)


@pytest.mark.parametrize("unit", [None, "row"])
def test_rows_are_balanced_by_cost(arguments, unit):
    arguments["global_batch_size"] = 64

    def measure_idle_fraction(steps):
        costs = np.array([[sum(map(get_row_length, b.rows)) for b in step] for step in steps])
        return 1 - costs.mean(axis=1).sum() / costs.max(axis=1).sum()

    reference = read_reference_steps(arguments)
    default_steps = check_steps(run_job(3, arguments)[0], reference)
    batches, metrics = run_job(
        3, arguments | {"balance": BalanceOptions(unit=unit, row_cost=get_row_length)}
    )
    steps = check_steps(batches, reference)
    assert measure_idle_fraction(steps) < measure_idle_fraction(default_steps) / 3
    assert metrics[1].idle_fraction == pytest.approx(measure_idle_fraction(steps))
    spreads = [np.ptp([len(batch.rows) for batch in step]) for step in steps]
    assert (max(spreads) <= 1) == (unit is None)


@pytest.mark.parametrize("shift_labels", [True, False])
@pytest.mark.parametrize("transform", [tokenize_row, tokenize_row_with_mask])
@pytest.mark.parametrize(
    "balance",
    [
        BalanceOptions(attention_cost=0.01),
        BalanceOptions(unit="row", max_microbatch_tokens=64),
        FRAGMENTS,
        replace(FRAGMENTS, max_microbatch_tokens=40),
    ],
    ids=["sequences", "sequence microbatches", "fragments", "fragment microbatches"],
)
def test_packed_step_keeps_its_targets(arguments, balance, transform, shift_labels):
    collate = PackedCollator(shift_labels=shift_labels, return_tensors="np")
    arguments |= {"packing": PACKING, "transform": transform, "collate": collate}
    arguments |= {"options": IN_TRAINER, "balance": balance}
    steps = list(zip(*run_job(5, arguments)[0], strict=True))
    for batches, reference in zip(steps, read_reference_steps(arguments), strict=True):
        microbatches = [list(batch.iterate_microbatches()) for batch in batches]
        assert len(set(map(len, microbatches))) == 1
        collated = [microbatch.collated for rank in microbatches for microbatch in rank]
        assert list_targets(collated) == list_targets([reference.collated])
        target_count = np.count_nonzero(reference.collated["labels"] != -100)
        assert {batch.global_target_count for batch in batches} == {target_count}
        assert max(c["input_ids"].size for c in collated) <= (balance.max_microbatch_tokens or 512)
        for batch, rank in zip(batches, microbatches, strict=True):
            assert [row for microbatch in rank for row in microbatch.rows] == batch.rows
            assert [microbatch.is_last for microbatch in rank] == [False] * (len(rank) - 1) + [True]
            assert batch.row_ids == [row.row_ids[0] for row in batch.rows]
        if balance.unit == "fragment":
            assert {c["input_ids"].shape[0] for c in collated} == {1}
            assert {len(row.row_ids) for batch in batches for row in batch.rows} == {1}


def test_fragments_keep_ranks_busy_that_whole_sequences_leave_idle(arguments):
    arguments |= {"packing": PACKING, "transform": tokenize_row}
    _, default_metrics = run_job(7, arguments | {"options": IN_TRAINER})
    _, metrics = run_job(7, arguments | {"balance": FRAGMENTS})
    assert metrics[0].idle_fraction < 0.05 < 0.2 < default_metrics[0].idle_fraction


def test_flat_batches_can_have_a_fixed_shape(arguments):
    collate = PackedCollator(shift_labels=True, pad_to_multiple_of=48, return_tensors="np")
    arguments |= {"packing": PACKING, "transform": tokenize_row, "collate": collate}
    arguments |= {"options": IN_TRAINER, "balance": replace(FRAGMENTS, max_microbatch_tokens=48)}
    batches = [batch for rank_batches in run_job(3, arguments)[0] for batch in rank_batches]
    shapes = {m.collated["labels"].shape for b in batches for m in b.iterate_microbatches()}
    assert shapes == {(1, 48)}


def test_padding_has_the_fields_and_positions_of_real_microbatches(arguments):
    collate = PackedCollator(shift_labels=True, pad_to_multiple_of=256, return_tensors="np")
    arguments |= {"packing": PACKING, "transform": tokenize_row_with_mask, "collate": collate}
    arguments |= {"options": IN_TRAINER, "balance": FRAGMENTS, "global_batch_size": 1}
    rank_batches = run_ranks(5, lambda loader: list(islice(loader, 4)), **arguments)
    assert not all(batches[0].rows for batches in rank_batches)
    for batch in (batch for batches in rank_batches for batch in batches):
        loss_mask = batch.collated["loss_mask"]
        assert (loss_mask.shape, loss_mask.dtype) == ((1, 256), bool)
        assert batch.collated["position_ids"].max() < PACKING.sequence_length
        assert batch.rows or (batch.collated["labels"] == -100).all()


def test_batches_depend_on_neither_the_resume_nor_the_prefetch(arguments):
    arguments |= {"packing": PACKING, "transform": tokenize_row, "options": IN_TRAINER}
    arguments["balance"] = FRAGMENTS

    def describe_batches(rank_batches):
        return [[(batch.step, repr(batch.rows)) for batch in batches] for batches in rank_batches]

    def save_after_five_steps(loader):
        loader.save_checkpoint(after_batch=list(islice(loader, 5))[-1]).result()

    expected = describe_batches(batches[5:] for batches in run_job(3, arguments)[0])
    run_ranks(4, save_after_five_steps, **arguments)
    assert describe_batches(run_job(3, arguments | {"prefetch_rows": 0})[0]) == expected
    assert describe_batches(run_job(3, arguments | {"read_only": True})[0]) == expected


def test_mixture_keeps_its_steps_through_the_ends_of_its_sources(arguments):
    index_location = arguments["index_location"]
    sources = {
        "large": Source(index_location, 3, subset=(0, 0.9)),
        "small": Source(index_location, 1, subset=(0.9, 1), epoch_count=3),
    }
    arguments |= {"index_location": sources, "balance": BalanceOptions(row_cost=get_row_length)}
    check_steps(run_job(5, arguments)[0], read_reference_steps(arguments))


def test_replicas_get_the_same_batches(arguments):
    arguments |= {"packing": PACKING, "transform": tokenize_row, "balance": FRAGMENTS}

    def run_replica(replica_index):
        return run_job(3, arguments | {"replica_index": replica_index, "replica_count": 2})[0]

    with ThreadPoolExecutor(2) as executor:
        results = list(executor.map(run_replica, range(2)))
    results.append(run_job(3, arguments | {"options": IN_TRAINER})[0])
    items = [[[list_items([b]) for b in batches] for batches in result] for result in results]
    assert items[0] == items[1] == items[2]


@pytest.mark.parametrize("first_step_count", [1, None], ids=["stored skip", "replayed skip"])
def test_skipped_steps_reach_no_rank(arguments, first_step_count):
    reference = read_reference_steps(arguments)
    arguments["balance"] = BalanceOptions(unit="row", row_cost=get_row_length)

    def save_each_step(step_count, loader):
        batches = []
        for batch in islice(loader, step_count):
            loader.save_checkpoint(after_batch=batch).result()
            batches.append(batch)
        return batches

    run_ranks(2, partial(save_each_step, 12), **arguments)
    location = arguments["checkpoint_location"]
    checkpoint = next(c for c in list_checkpoints(location) if c.step == 2)
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=range(4, 9))
    expected = reference[2:4] + reference[9:]
    batches = run_ranks(3, partial(save_each_step, first_step_count), **arguments)
    check_steps(batches, expected[:first_step_count])
    if first_step_count:
        check_steps(run_job(5, arguments)[0], expected[first_step_count:])


class Opaque:
    def __init__(self, row):
        self.row = row

    def __repr__(self):
        return f"Opaque({self.row})"


@pytest.mark.parametrize("options", [{}, {"options": IN_TRAINER}], ids=["process", "trainer"])
def test_result_without_an_encoding_is_transformed_again(arguments, options, caplog):
    arguments |= {"transform": Opaque, "split_count": 2, **options}
    check_steps(run_job(3, arguments)[0], read_reference_steps(arguments))
    assert "Opaque" in caplog.text


def test_collate_sees_steps_in_order_when_only_some_move(arguments):
    arguments |= {"global_batch_size": 10, "split_count": 7}
    arguments["collate"] = TransformFactory(create_counting_collate)
    for batches in run_job(3, arguments)[0]:
        assert [b.collated for b in batches] == [(i, b.row_ids) for i, b in enumerate(batches)]


def create_counting_collate():
    calls = []

    def collate(rows):
        calls.append(None)
        return len(calls) - 1, [row["id"] for row in rows]

    return collate


@pytest.mark.parametrize(
    ("row_cost", "error_type", "message"),
    [
        (lambda row: 1 / (row["id"] != 77), TransformError, "ZeroDivisionError.* row ID 77"),
        (lambda row: -1 if row["id"] == 77 else 1, TransformError, "got -1 for row ID 77"),
        (lambda row: None if row["id"] == 77 else 1, TransformError, "got None for row ID 77"),
        (lambda row: 9 if row["id"] == 77 else 1, ConfigurationError, "is 9 for row ID 77"),
    ],
)
def test_invalid_cost_stops_all_ranks_at_its_step(arguments, row_cost, error_type, message):
    step = next(batch.step for batch in read_reference_steps(arguments) if 77 in batch.row_ids)
    balance, step_counts = BalanceOptions(row_cost=row_cost, max_microbatch_tokens=8), [0, 0]

    def count_steps(loader):
        for _ in loader:
            step_counts[loader.rank] += 1

    errors = [f.exception() for f in start_ranks(2, count_steps, **arguments, balance=balance)]
    assert {type(error) for error in errors} == {error_type, CoordinationError}
    with pytest.raises(error_type, match=message):
        raise next(error for error in errors if type(error) is error_type)
    assert max(step_counts) == step


@pytest.mark.parametrize(
    ("balance", "other_arguments", "message"),
    [
        ({"unit": "token"}, {}, "unit must be"),
        ({"row_cost": 3}, {}, "row_cost must be callable"),
        ({"attention_cost": -1}, {}, "attention_cost must be"),
        ({"max_microbatch_tokens": 0}, {}, "max_microbatch_tokens must be at least 1"),
        ({"unit": "fragment"}, {}, "needs packing"),
        ({"attention_cost": 1}, {}, "attention_cost needs a row_cost"),
        ({"max_microbatch_tokens": 8}, {}, "max_microbatch_tokens needs a row_cost"),
        ({"max_microbatch_tokens": 31}, {"packing": PACKING}, "at least sequence_length=32"),
        ({"row_cost": len, "attention_cost": 1}, {"packing": PACKING}, "only one of them"),
        (
            {"row_cost": len, "max_microbatch_tokens": 8},
            {"collate": MicrobatchCollator(list, microbatch_size=2, padding_row={})},
            "both divide the batch",
        ),
    ],
)
def test_invalid_options_are_refused(arguments, balance, other_arguments, message):
    with pytest.raises(ConfigurationError, match=message):
        Loader(
            **arguments,
            **other_arguments,
            transform=tokenize_row,
            balance=BalanceOptions(**balance),
        )


def test_ranks_must_have_the_same_options(arguments):
    loaders = [
        Loader(**arguments, rank=rank, world_size=2, balance=BalanceOptions(unit=unit))
        for rank, unit in enumerate(["row", None])
    ]
    for loader in loaders:
        with pytest.raises(ConfigurationError, match="unit mismatch"), loader:
            pass


def test_target_count_names_what_it_needs(arguments):
    arguments |= {"packing": PACKING, "transform": tokenize_row, "options": IN_TRAINER}
    with Loader(**arguments) as loader, pytest.raises(ConfigurationError, match="BalanceOptions"):
        _ = next(loader).global_target_count
    with Loader(**arguments, balance=BalanceOptions()) as loader:
        batch = next(loader)
    with pytest.raises(ConfigurationError, match="count_global_targets"):
        _ = batch.global_target_count
    labels = PackedCollator(shift_labels=True, return_tensors="np")(batch.rows)["labels"]
    assert batch.count_global_targets(shift_labels=True) == np.count_nonzero(labels != -100)
