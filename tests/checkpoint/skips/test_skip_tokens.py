"""Packed rows that are skipped in part, and later give other tokens."""

import random
from collections import Counter
from itertools import islice

import numpy as np
import pytest

from exactstream import Loader, PackingOptions, iterate_bad_rows
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress
from tests.support.skip_jobs import list_row_ids, run_steps, skip_steps


def test_a_partly_skipped_row_with_other_tokens_is_withheld_completely(arguments):
    def read_packed_row_ids(step_count=None, **changes):
        with Loader(**arguments | changes) as loader:
            batches = list(islice(loader, step_count))
            save_progress(loader)
        return {b.step: {i for row in b.rows for i in row.row_ids} for b in batches}

    packing = PackingOptions(sequence_length=8, separator_token_id=0)
    arguments |= {"transform": lambda row: [1] * 10, "packing": packing, "split_count": 16}
    _, checkpoint = run_steps(arguments, 2)
    original = read_packed_row_ids()
    skip_steps(arguments, checkpoint, range(9, 12))
    read_packed_row_ids(0)
    steps = read_packed_row_ids(
        transform=lambda row: [2] * 7, transform_version="2", accepted_transform_versions=[None]
    )
    skipped_ids = original[9] | original[10] | original[11]
    expected = set(list_row_ids(original)) - skipped_ids - original[2]
    assert set(list_row_ids(steps)) - original[2] == expected


@pytest.mark.parametrize("seed", range(12))
def test_every_row_that_loses_unskipped_tokens_is_listed_once(tmp_path, arguments, seed):
    def count_tokens(step_count=None):
        """Return each step's token count by row ID."""
        with Loader(**arguments) as loader:
            batches = list(islice(loader, step_count))
            save_progress(loader).result()
        return {b.step: Counter(t // 2 for r in b.rows for t in r.token_ids) for b in batches}

    generator = random.Random(seed)
    length, new_length = generator.choice([5, 13, 50]), generator.choice([3, 13, 60])
    arguments |= {
        "index_location": create_corpus(tmp_path / "small", 100),
        "transform": lambda row: [2 * row["id"]] * length,
        "packing": PackingOptions(8, None, padding_token_id=999, split_documents=seed % 4 > 0),
        "global_batch_size": 4,
        "split_count": 8,
    }
    first_step = generator.choice([2, 100 * length // 32 - 6])  # The latter is near the tail.
    counts = sum(count_tokens(first_step).values(), Counter())
    _, checkpoint = run_steps(arguments, 0)
    original = count_tokens()
    skipped_steps = range(start := first_step + generator.randrange(1, 4), start + 2)
    skip_steps(arguments, checkpoint, skipped_steps)
    count_tokens(0)
    counts = sum(map(original.get, skipped_steps), counts)
    arguments |= {
        "transform": lambda row: [2 * row["id"] + 1] * new_length,
        "transform_version": "2",
        "accepted_transform_versions": [None],
    }
    new_counts = sum((count_tokens(2) | count_tokens()).values(), Counter())
    listed = Counter(row.row_id for row in iterate_bad_rows(arguments["checkpoint_location"]))
    for row_id in range(100):
        assert new_counts[row_id] == (0 if counts[row_id] else new_length)
        assert (0 < counts[row_id] < length) <= listed[row_id] <= (counts[row_id] > 0)


def test_a_row_with_other_tokens_in_two_skips_is_listed(tmp_path, arguments):
    arguments |= {
        "index_location": create_corpus(tmp_path / "small", 6),
        "packing": PackingOptions(8, None),
        "global_batch_size": 1,
        "split_count": 1,
        "accepted_transform_versions": ["1", "2"],
    }
    versions = {
        n: {"transform": lambda _, n=n: [n] * 80, "transform_version": str(n)} for n in (1, 2)
    }
    _, checkpoint = run_steps(arguments, 10, **versions[1])
    _, other_branch = run_steps(arguments, 5, **versions[2])
    skip_steps(arguments, checkpoint, None)
    (row_id,) = run_steps(arguments, 5, **versions[1])[0][12]
    skip_steps(arguments, checkpoint, range(11, 12))
    run_steps(arguments, 1, **versions[1])
    skip_steps(arguments, other_branch, None)
    skip_steps(arguments, checkpoint, range(13, 14))
    assert row_id not in list_row_ids(run_steps(arguments, **versions[2])[0])
    assert [row.row_id for row in iterate_bad_rows(arguments["checkpoint_location"])] == [row_id]


def test_shorter_row_with_the_bytes_of_a_skipped_one_is_listed(tmp_path, arguments):
    """One token with a field has the bytes of two tokens, which a format 3 checksum would cover."""
    arguments |= {
        "index_location": create_corpus(tmp_path / "small", 40),
        "packing": PackingOptions(3, None),
        "transform": lambda row: {"input_ids": [7, 8], "weights": np.array([8, 9], np.int32)},
        "global_batch_size": 1,
        "split_count": 1,
        "shuffle": False,
    }
    _, checkpoint = run_steps(arguments, 2)
    run_steps(arguments, 4)
    skip_steps(arguments, checkpoint, range(3, 4))  # It has the second token of row 4, and row 5.
    run_steps(
        arguments,
        transform=lambda row: {"input_ids": [7], "weights": np.array([8], np.int32)},
        transform_version="2",
        accepted_transform_versions=[None],
    )
    rows = iterate_bad_rows(arguments["checkpoint_location"])
    assert [(row.row_id, row.stage) for row in rows] == [(4, "dropped")]


def test_row_ids_name_the_first_rows_after_one_whose_middle_is_skipped(arguments):
    """That row is two fragments of one sequence."""
    arguments |= {
        "transform": lambda row: [row["id"]] * 12,
        "packing": PackingOptions(4, None, split_documents=False),
        "global_batch_size": 1,
        "split_count": 2,
    }
    _, checkpoint = run_steps(arguments, 0)
    run_steps(arguments, 6)
    skip_steps(arguments, checkpoint, range(2, 3))
    packing = PackingOptions(24, None, split_documents=False)
    with Loader(**arguments | {"packing": packing, "global_batch_size": 4}) as loader:
        batch = next(loader)
    assert any(len(set(row.row_ids)) < len(row.row_ids) for row in batch.rows)
    assert batch.row_ids == [row.row_ids[0] for row in batch.rows]
