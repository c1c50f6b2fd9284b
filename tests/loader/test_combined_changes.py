"""Exclusions, filters and subsets together with resizes, replicas and token files."""

import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice

import numpy as np
import pytest

from exactstream import (
    Loader,
    PackingOptions,
    Source,
    TokenFileOptions,
    build_index,
    iterate_bad_rows,
)
from tests.loader.test_changes import run_steps
from tests.loader.test_exclusions import count_tokens
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress


def keep_most_rows(row):
    return row["id"] % 3 > 0


def tokenize_row(row):
    return [row["id"] * 300 + offset for offset in range(row["id"] * 7 % 53)]


def retokenize_row(row):
    return tokenize_row(row)[row["id"] % 2 :]


def consume_three_steps(loader):
    items = [
        (batch.step, split_id, row.token_ids.tolist() if hasattr(row, "token_ids") else row)
        for batch in islice(loader, 3)
        for split_id, row in zip(batch.split_ids, batch.rows, strict=True)
    ]
    save_progress(loader).result()
    return items


@pytest.mark.parametrize("packing", [None, PackingOptions(32, 0)], ids=["rows", "packed"])
def test_the_world_size_changes_no_step(index_location, tmp_path, packing):
    histories = []
    for world_sizes in ([1] * 6, [2, 1, 3, 2, 3, 1]):
        location, items = tmp_path / str(len(histories)), []
        for number, world_size in enumerate(world_sizes):
            excluded = range(number // 2, 600, 9)
            is_retokenized = number >= 4
            items += run_ranks(
                world_size,
                consume_three_steps,
                index_location=Source(
                    index_location,
                    subset=(0, 0.9),
                    filter=keep_most_rows,
                    excluded_row_ids=excluded,
                ),
                global_batch_size=8,
                split_count=8,
                transform=retokenize_row if is_retokenized else tokenize_row,
                transform_version=str(is_retokenized),
                accepted_transform_versions=["False"],
                packing=packing,
                checkpoint_location=location,
            )
        histories.append((sorted(chain(*items)), sorted(map(repr, iterate_bad_rows(location)))))
    assert histories[0] == histories[1]


def test_replicas_share_a_filter_that_cannot_be_pickled(index_location, tmp_path):
    lock = threading.Lock()
    source = Source(index_location, filter=lambda row: lock and row["id"] % 2, excluded_row_ids=[1])

    def read_replica(replica_index):
        topology = {"rank": 0, "world_size": 1, "replica_index": replica_index, "replica_count": 2}
        with Loader(
            source, global_batch_size=8, checkpoint_location=tmp_path, **topology
        ) as loader:
            return [row["id"] for batch in loader for row in batch.rows]

    with ThreadPoolExecutor(2) as executor:
        first, second = executor.map(read_replica, range(2))
    assert first == second
    assert sorted(first) == list(range(3, 600, 2))


def test_token_files_need_no_transform_beside_a_source_with_one(tmp_path):
    """Row `i` of the token file has the IDs `10 * i + 1` to `10 * i + 9`, and the end token."""
    (tmp_path / "tokens").mkdir()
    token_ids = np.arange(1, 3001, dtype=np.uint16)
    np.save(tmp_path / "tokens/part.npy", token_ids * (token_ids % 10 > 0))
    options, index_location = TokenFileOptions(eos_token_id=0), tmp_path / "token-index"
    build_index(tmp_path / "tokens", index_location, token_files=options)
    (copy_directory := tmp_path / "copy").mkdir()
    np.save(
        copy_directory / "part.npy", np.where(token_ids > 1000, token_ids, 1) * (token_ids % 10 > 0)
    )
    build_index(copy_directory, tmp_path / "copy-index", token_files=options)
    sources = {
        "filtered": Source(index_location, filter=lambda row: row["token_ids"][0] < 1000),
        "plain": Source(tmp_path / "copy-index", excluded_row_ids=range(100)),
        "text": Source(create_corpus(tmp_path, 50), transform=lambda row: [5000 + row["id"]]),
    }
    job = {"packing": PackingOptions(16, 0), "checkpoint_location": tmp_path / "checkpoints"}
    steps = run_steps(sources, 2, 3, global_batch_size=8, **job)
    counts = count_tokens(steps + run_steps(sources, 1, global_batch_size=8, **job))
    assert counts.pop(0) == 350
    assert sorted(counts.elements()) == [*token_ids[token_ids % 10 > 0], *range(5000, 5050)]


def test_several_fields_are_packed_around_skipped_rows(index_location):
    def transform(row):
        return {"input_ids": [row["id"]] * 5, "labels": [-row["id"]] * 5}

    source = Source(index_location, filter=keep_most_rows, excluded_row_ids=range(0, 600, 2))
    packing = PackingOptions(8, None)
    with Loader(source, global_batch_size=8, transform=transform, packing=packing) as loader:
        sequences = [sequence for batch in loader for sequence in batch.rows]
    labels = [
        -label for s in sequences for label in s.fields["labels"][: s.document_boundaries[-1]]
    ]
    assert sorted(labels) == sorted([i for i in range(1, 600, 2) if i % 3] * 5)
