"""Several fields and whole documents, through the pipeline process and resumes."""

import random
from collections import defaultdict
from itertools import islice, pairwise

import numpy as np
import pytest

from exactstream import (
    Loader,
    PackingOptions,
    Source,
    iterate_bad_rows,
)
from exactstream.errors import ConfigurationError, TransformError
from tests.support.loader_jobs import create_corpus, run_ranks, wait_until
from tests.support.progress import save_progress

SEQUENCE_LENGTH = 24
SEPARATOR = 7


def tokenize_row(row):
    row_id = row["id"]
    token_ids = np.arange(100 if row_id % 31 == 5 else row_id * 7 % 25) + 1000 * row_id
    labels = np.where(np.arange(len(token_ids)) < 3, -100, token_ids)
    return {"input_ids": token_ids.tolist(), "weights": token_ids / 4, "labels": labels}


def list_expected_tokens(row_id):
    """Return each token with its weight and label, followed by the separator's."""
    tokens = list(zip(*tokenize_row({"id": row_id}).values(), strict=True))
    label = SEPARATOR if len(tokens) > 3 else -100
    return [*tokens, (SEPARATOR, tokens[-1][1] if tokens else 0, label)]


def list_tokens(sequence):
    columns = (sequence.token_ids, sequence.fields["weights"], sequence.fields["labels"])
    return list(zip(*columns, strict=True))


@pytest.mark.parametrize(("split_documents", "order_version"), [(True, 5), (False, 4), (False, 5)])
def test_each_token_is_delivered_once_with_its_fields(
    tmp_path, monkeypatch, split_documents, order_version
):
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    row_counts, bad_ids = {"web": 300, "code": 40}, {3, *range(20, 30)}
    sources = {
        name: Source(create_corpus(tmp_path / name, count, bad_ids), count, epoch_count=2)
        for name, count in row_counts.items()
    }
    arguments = {
        "global_batch_size": 12,
        "split_count": 12,
        "transform": tokenize_row,
        "packing": PackingOptions(SEQUENCE_LENGTH, SEPARATOR, -1, split_documents=split_documents),
        "checkpoint_location": tmp_path / "checkpoints",
    }

    def consume_steps(loader):
        batches = list(islice(loader, 9))
        save_progress(loader).result()
        next(loader, None)  # This step is lost with the run.
        return batches

    rows, generator, is_finished = defaultdict(list), random.Random(0), False
    while not is_finished:
        world_size = generator.randint(1, 3)
        for batches in run_ranks(world_size, consume_steps, sources, **arguments):
            is_finished = batches[-1].is_last_in_epoch
            for batch in batches:
                assert batch.is_last_in_epoch or len(batch.rows) == 12 // world_size
                sequences = zip(batch.rows, batch.source_names, batch.source_epochs, strict=True)
                for sequence, *source in sequences:
                    tokens, boundaries = list_tokens(sequence), sequence.document_boundaries
                    assert (
                        tokens[boundaries[-1] :] == [(-1, 0, -100)] * sequence.padding_token_count
                    )
                    for index, (start, stop) in enumerate(pairwise(boundaries)):
                        part = (sequence.token_offsets[index], tokens[start:stop])
                        rows[*source, sequence.row_ids[index]].append(part)
    assert {key: [t for _, part in sorted(parts) for t in part] for key, parts in rows.items()} == {
        (name, epoch, row_id): list_expected_tokens(row_id)
        for name, count in row_counts.items()
        for epoch in range(2)
        for row_id in set(range(count)) - bad_ids
    }
    minimum_count = 0
    for parts in rows.values():
        lengths = [len(tokens) for _, tokens in sorted(parts)]
        if order_version == 5 and sum(lengths) > SEQUENCE_LENGTH:
            minimum_count += 1  # An overlong row may start in the rest of a sequence.
            del lengths[0]
        minimum_count += -(-sum(lengths) // SEQUENCE_LENGTH)
    assert (sum(map(len, rows.values())) > minimum_count) == split_documents


def test_a_resume_keeps_the_fields_and_refuses_other_packing(tmp_path):
    arguments = {
        "index_location": create_corpus(tmp_path, 2000),
        "global_batch_size": 8,
        "split_count": 8,
        "transform": tokenize_row,
        "packing": PackingOptions(SEQUENCE_LENGTH, SEPARATOR, split_documents=False),
        "checkpoint_location": tmp_path / "checkpoints",
    }
    with Loader(**arguments) as loader:
        next(loader)
        wait_until(lambda: loader.get_metrics().queued_batch_count >= 4)
        save_progress(loader).result()
        expected = next(loader).rows
    with Loader(**arguments) as loader:
        assert list(map(list_tokens, next(loader).rows)) == list(map(list_tokens, expected))
    with pytest.raises(ConfigurationError, match=r"packing mismatch.*split_documents=False"):
        next(Loader(**arguments | {"packing": PackingOptions(SEQUENCE_LENGTH, SEPARATOR)}))


def test_a_malformed_dict_makes_its_row_bad(tmp_path):
    results = {
        1: {"input_ids": [1, 2], "labels": [1]},
        2: {"labels": [1]},
        3: {"token_ids": [1], "labels": ["a"]},
    }
    with Loader(
        create_corpus(tmp_path, 40),
        global_batch_size=2,
        transform=lambda row: results.get(row["id"], {"token_ids": [1], "labels": [1]}),
        packing=PackingOptions(4, None),
        checkpoint_location=tmp_path / "checkpoints",
    ) as loader:
        assert sum(len(sequence.row_ids) for batch in loader for sequence in batch.rows) == 37
        save_progress(loader)
    messages = {row.row_id: row.message for row in iterate_bad_rows(tmp_path / "checkpoints")}
    assert "shape (1,) for 2 tokens" in messages[1]
    assert "exactly one of the keys" in messages[2]
    assert "dtype <U1" in messages[3]


def test_rows_of_a_source_with_different_fields_raise(tmp_path):
    with (
        pytest.raises(TransformError, match="the same fields in all rows"),
        Loader(
            create_corpus(tmp_path, 40),
            global_batch_size=1,
            transform=lambda row: {"token_ids": [1], "labels": [1]} if row["id"] % 2 else [1],
            packing=PackingOptions(40, None),
        ) as loader,
    ):
        next(loader)
