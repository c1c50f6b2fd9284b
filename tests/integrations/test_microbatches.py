import threading

import pytest

from exactstream import MicrobatchCollator, TransformFactory
from exactstream.errors import ConfigurationError
from tests.integrations.jobs import run_ranks


def read_all_ranks(corpus, checkpoint_location, world_size, **arguments):
    arguments["transform"] = lambda row: row["text"] and row["id"]
    batches = run_ranks(
        corpus, checkpoint_location, world_size, lambda loader, _: list(loader), **arguments
    )
    return list(zip(*batches, strict=True))


@pytest.mark.parametrize(("world_size", "split_count"), [(1, None), (3, None), (5, 7), (18, None)])
def test_ranks_have_equal_microbatch_counts(small_corpus, tmp_path, world_size, split_count):
    for batches in read_all_ranks(small_corpus, tmp_path, world_size, split_count=split_count):
        for size in (1, 2, 5, 100):
            expected_count = -(-max(len(batch.rows) for batch in batches) // size)
            for batch in batches:
                microbatches = list(batch.iterate_microbatches(size))
                assert [m.is_last for m in microbatches] == [False] * (expected_count - 1) + [True]
                assert [row for m in microbatches for row in m.rows] == batch.rows
                assert all(m.rows == m.row_ids for m in microbatches)
                assert {len(m.rows) + m.padding_row_count for m in microbatches} == {size}


def test_collator_pads_every_microbatch_in_the_background(small_corpus, tmp_path):
    collator = MicrobatchCollator(
        TransformFactory(lambda: lambda rows: (rows, threading.current_thread().name)),
        microbatch_size=5,
        padding_row=-1,
    )
    steps = read_all_ranks(small_corpus, tmp_path, 3, collate=collator)
    microbatches = [m for batches in steps for b in batches for m in b.iterate_microbatches()]
    assert {microbatch.padding_row_count for microbatch in microbatches} == {0, 4, 5}
    for microbatch in microbatches:
        expected_rows = microbatch.rows + [-1] * microbatch.padding_row_count
        assert microbatch.collated == (expected_rows, "exactstream-prefetch")
    with pytest.raises(ConfigurationError, match="has 5, iterate_microbatches got 4"):
        next(steps[0][0].iterate_microbatches(4))


@pytest.mark.parametrize("size", [None, 0, -1, 1.5])
def test_invalid_microbatch_size_is_refused(small_corpus, tmp_path, size):
    (batch,), *_ = read_all_ranks(small_corpus, tmp_path, 1)
    with pytest.raises(ConfigurationError, match="microbatch_size must be"):
        next(batch.iterate_microbatches(size))
    with pytest.raises(ConfigurationError, match="microbatch_size must be"):
        MicrobatchCollator(list, microbatch_size=size, padding_row=None)


def test_collate_may_modify_padding_rows():
    def append_token(rows):
        for row in rows:
            row.append(9)
        return rows

    collator = MicrobatchCollator(append_token, microbatch_size=3, padding_row=[0])
    for _ in range(2):
        assert collator([[1]]) == [[1, 9], [0, 9], [0, 9]]
