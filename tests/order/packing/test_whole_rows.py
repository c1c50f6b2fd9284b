"""`split_documents=False`, `overlong_rows` and `payload_fields`, through real loaders."""

from collections import Counter
from contextlib import closing
from itertools import chain, islice, pairwise

import numpy as np
import pytest
import torch
from PIL import Image

from exactstream import (
    BalanceOptions,
    Loader,
    PackedCollator,
    PackingOptions,
    TooManyBadRowsError,
    TransformFactory,
    build_index,
    iterate_bad_rows,
)
from exactstream.errors import ConfigurationError, TransformError
from exactstream.formats.token_options import TokenFileOptions
from tests.support.balanced_jobs import IN_TRAINER, tokenize_row
from tests.support.elastic_jobs import ElasticJob, WorkerProcess
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress

LENGTHS = np.random.default_rng(0).lognormal(3.6, 1, 6000).astype(int).clip(1, 990).tolist()
SEPARATOR = 1
IMAGE_FIELDS = ["pixel_values", "weight"]


def create_index(directory, row_count, bad_ids=()):
    return create_corpus(directory, row_count, bad_ids, create_row=lambda i: {"length": LENGTHS[i]})


def create_packing(sequence_length, overlong_rows="split", **options):
    options |= {"split_documents": False, "overlong_rows": overlong_rows}
    return PackingOptions(sequence_length, SEPARATOR, **options)


def list_tokens(row_id):
    return [*tokenize_row({"id": row_id, "length": LENGTHS[row_id]}).tolist(), SEPARATOR]


def iterate_parts(batches):
    """Yield each delivered row ID with its tokens."""
    for sequence in (sequence for batch in batches for sequence in batch.rows):
        bounds = pairwise(sequence.document_boundaries)
        for row_id, (start, stop) in zip(sequence.row_ids, bounds, strict=True):
            yield row_id, sequence.token_ids[start:stop].tolist()


def list_pixels(row_id):
    """A row has 0, 1 or 2 images."""
    return (row_id + np.arange(row_id % 3 * 4, dtype=np.float32)).reshape(-1, 2, 2)


def create_image_transform(pixel_shift=0):
    buffer = np.zeros((2, 2, 2), np.float32)  # Every call reuses it.

    def transform_row(row):
        count = len(pixels := list_pixels(row["id"]))
        buffer[:count] = pixels + pixel_shift
        images = buffer[:count] if count else None
        token_ids = tokenize_row(row)
        fields = {"loss_mask": token_ids % 3 > 0, "weight": row["id"]}
        return {"input_ids": token_ids, "pixel_values": images, **fields}

    return transform_row


def test_long_tailed_rows_are_padded_by_less_than_one_percent(tmp_path):
    arguments = {"global_batch_size": 8, "split_count": 8, "transform": tokenize_row}
    with Loader(create_index(tmp_path, 6000), packing=create_packing(256), **arguments) as loader:
        batches = list(loader)
    padding_counts = [sequence.padding_token_count for batch in batches for sequence in batch.rows]
    assert np.mean(padding_counts) < 0.01 * 256
    part_counts = Counter(row_id for row_id, _ in iterate_parts(batches))
    assert {i for i in range(6000) if part_counts[i] != 1} == {
        i for i in range(6000) if LENGTHS[i] >= 256
    }


def test_resume_does_not_transform_the_rows_delivered_ahead_of_a_cursor(tmp_path):
    def record_row(row):
        calls[row["id"]] += 1
        return tokenize_row(row)

    index, calls, arguments = create_index(tmp_path, 2000), Counter(), {"options": IN_TRAINER}
    arguments |= {"packing": create_packing(128, "truncate"), "transform": record_row}
    arguments |= {"global_batch_size": 32, "checkpoint_location": tmp_path / "checkpoints"}
    with Loader(index, **arguments) as loader:
        delivered = dict(iterate_parts(islice(loader, 4)))
        save_progress(loader)
    calls.clear()
    with Loader(index, **arguments) as loader:
        rest = dict(iterate_parts(loader))
    assert sorted([*delivered, *rest]) == list(range(2000))
    assert len(calls.keys() & delivered) <= 32  # Only the sample rows.


@pytest.mark.parametrize("has_token_files", [False, True], ids=["transform", "token_files"])
@pytest.mark.parametrize("overlong_rows", ["truncate", "reject"])
def test_overlong_rows_follow_the_sequence_length_of_their_run(
    tmp_path, overlong_rows, has_token_files
):
    def tokenize_few_tokens(row):
        return np.full(row["length"], 2 + row["id"])

    arguments = {"global_batch_size": 6, "split_count": 6, "max_bad_row_fraction": 1}
    arguments["checkpoint_location"] = tmp_path / "checkpoints"
    rows = [[*[2 + i] * length, SEPARATOR] for i, length in enumerate(LENGTHS[:300])]
    if has_token_files:
        (tmp_path / "data").mkdir()
        np.save(tmp_path / "data" / "tokens.npy", np.concatenate(rows).astype(np.uint16))
        options = TokenFileOptions(eos_token_id=SEPARATOR)
        build_index(tmp_path / "data", index := tmp_path / "index", token_files=options)
    else:
        index, arguments["transform"] = create_index(tmp_path, 300), tokenize_few_tokens

    def consume_steps(loader):
        batches = list(islice(loader, 4))
        if batches:
            save_progress(loader)
        return batches

    outcomes, bad_row_count = Counter(), 0
    for run_number in range(100):
        length = [64, 100, 40][run_number % 3]
        arguments["packing"] = create_packing(length, overlong_rows)
        batches = list(chain(*run_ranks(1 + run_number % 2, consume_steps, index, **arguments)))
        for row_id, tokens in iterate_parts(batches):
            assert tokens == rows[row_id][: length if overlong_rows == "truncate" else None]
            outcomes[row_id] += 1
        for row in list(iterate_bad_rows(arguments["checkpoint_location"]))[bad_row_count:]:
            bad_row_count += 1
            assert (overlong_rows, row.error_type) == ("reject", "OverlongRow")
            assert len(rows[row.row_id]) > length
            outcomes[row.row_id] += 1
        if any(batch.is_last_in_epoch for batch in batches):
            break
    assert outcomes == Counter(range(300))


def test_too_many_rejected_rows_name_the_cause(tmp_path):
    arguments = {"packing": create_packing(16, "reject"), "transform": tokenize_row}
    with pytest.raises(TooManyBadRowsError, match=r"OverlongRow.*but sequence_length=16"):
        run_ranks(1, list, create_index(tmp_path, 1000), global_batch_size=4, **arguments)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"overlong_rows": "drop"}, "overlong_rows must be one of .* got 'drop'"),
        ({"overlong_rows": "reject"}, "needs split_documents=False"),
        ({"payload_fields": "pixel_values"}, "must be a list of keys"),
        ({"payload_fields": ["labels"]}, r"per-token keys \['labels'\]"),
        ({"payload_fields": ["pixel_values"], "split_documents": False}, "'reject' or 'truncate'"),
    ],
)
def test_invalid_options_are_refused(options, message):
    with pytest.raises(ConfigurationError, match=message):
        PackingOptions(8, None, **options)


def create_image_arguments(directory, **arguments):
    return {
        "index_location": create_index(directory, 400, bad_ids={7, 8}),
        "global_batch_size": 8,
        "split_count": 8,
        "transform": TransformFactory(create_image_transform),
        "packing": create_packing(128, "truncate", payload_fields=IMAGE_FIELDS),
        "collate": PackedCollator(shift_labels=True, return_tensors="np"),
    } | arguments


@pytest.mark.parametrize("unit", [None, "row", "fragment"])
def test_each_payload_arrives_once_with_its_row(tmp_path, unit):
    balance = unit and BalanceOptions(unit=unit, attention_cost=0.1)
    arguments = create_image_arguments(
        tmp_path, balance=balance, checkpoint_location=tmp_path / "job"
    )
    row_counts = Counter()
    for batch in (b for batches in run_ranks(3, list, **arguments) for b in batches if b.rows):
        row_ids = [row_id for sequence in batch.rows for row_id in sequence.row_ids]
        payloads = [payload for sequence in batch.rows for payload in sequence.payloads]
        assert [payload["weight"] for payload in payloads] == row_ids
        assert ["pixel_values" in payload for payload in payloads] == [i % 3 > 0 for i in row_ids]
        assert batch.collated["weight"].tolist() == row_ids
        pixels = np.concatenate(list(map(list_pixels, row_ids)))
        assert np.array_equal(batch.collated.get("pixel_values", pixels[:0]), pixels)
        assert all(tokens == list_tokens(i)[:128] for i, tokens in iterate_parts([batch]))
        row_counts.update(row_ids)
    assert row_counts == Counter(set(range(400)) - {7, 8})


def test_payloads_survive_kills_in_place_and_a_total_loss(tmp_path):
    arguments = create_image_arguments(tmp_path, balance=BalanceOptions(unit="fragment"))
    with closing(ElasticJob(arguments, tmp_path, WorkerProcess)) as job:
        job.join_group(members := job.start_workers(3))
        job.train(4)
        members[0].kill()
        job.join_group(members[1:], job.step - 1)
        job.train(3)
        job.call_members("save")
        job.train(2)
        job.close()
        job.join_group(job.start_workers(3))
        job.train()


def test_resume_accepts_another_payload_but_not_other_tokens(tmp_path):
    """A payload can be random, like any field besides the tokens."""
    arguments = create_image_arguments(tmp_path, checkpoint_location=tmp_path / "checkpoints")
    with Loader(**arguments) as loader:
        next(loader)
        save_progress(loader)
    with Loader(**arguments | {"transform": TransformFactory(create_image_transform, 1)}) as loader:
        next(loader)
        save_progress(loader)
    arguments["transform"] = lambda row: {"input_ids": tokenize_row(row) + 1, "weight": 0}
    with pytest.raises(TransformError, match="transform"), Loader(**arguments) as loader:
        next(loader)
        save_progress(loader)


@pytest.mark.parametrize(
    ("value", "payload_fields", "error_type", "message"),
    [
        (np.zeros((3, 8, 8)), [], TooManyBadRowsError, "shape .3, 8, 8.*payload_fields"),
        ("cat.png", ["image"], TooManyBadRowsError, "'image' is a str"),
        (None, ["image"], TransformError, "'image' along its first axis, but row ID"),
    ],
)
def test_invalid_payload_is_explained(tmp_path, value, payload_fields, error_type, message):
    def transform_row(row):
        image = Image.new("L", (1 + row["id"], 2)) if value is None else value
        return {"input_ids": [5, 6], "image": image}

    packing = create_packing(16, "reject", payload_fields=payload_fields)
    arguments = create_image_arguments(tmp_path, transform=transform_row, packing=packing)
    with pytest.raises(error_type, match=message):
        run_ranks(1, list, **arguments)


def test_tensor_payloads_are_collated_as_tensors(tmp_path):
    arguments = create_image_arguments(
        tmp_path,
        transform=lambda row: {"input_ids": [5, 6], "pixel_values": torch.ones(1, 3).half()},
        collate=PackedCollator(shift_labels=False),
    )
    with Loader(**arguments) as loader:
        batch = next(loader)
    row_count = sum(len(sequence.row_ids) for sequence in batch.rows)
    assert torch.equal(batch.collated["pixel_values"], torch.ones(row_count, 3).half())
    assert batch.collated["pixel_values"].dtype == torch.float16
