import math
from collections import Counter
from itertools import pairwise

import numpy as np
import pytest

from exactstream.index.reading.row_selection import RowSelection
from exactstream.order.layout import create_layout, read_row_ids
from exactstream.order.layout_v2 import LayoutV2, list_multipliers
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.order.splits import list_positions


class Corpus:
    def __init__(self, block_row_counts):
        """`block_row_counts` has one line per segment."""
        self.block_row_counts = block_row_counts
        self.segment_row_counts = block_row_counts.sum(axis=1)
        self.block_count, self.row_count = block_row_counts.size, int(block_row_counts.sum())
        self.selection = RowSelection(self.row_count)

    def read_block_row_counts(self, segment_id):
        return self.block_row_counts[segment_id]

    def list_split_rows(self, split_count, order_version=2, name="default", **settings):
        sources = (SourceSettings(name, "", self.row_count),)
        settings = JobSettings(sources, split_count, split_count, **settings)
        state = create_initial_state(settings, order_version)
        layout = create_layout(settings, state.phase, 0, self)
        return [read_row_ids(layout, self, list_positions(r)) for r in state.split_tables[0] if r]


@pytest.mark.parametrize("order_version", [1, 2])
@pytest.mark.parametrize("seed", range(25))
def test_every_row_has_one_position(order_version, seed):
    generator = np.random.default_rng(seed)
    shape = generator.choice([1, 3, 40, 70], 2)
    corpus = Corpus(generator.integers(1, generator.choice([2, 5, 40]), shape))
    splits = corpus.list_split_rows(int(generator.choice([1, 2, 7, 50])), order_version, seed=seed)
    assert np.sort(np.concatenate(splits)).tolist() == list(range(corpus.row_count))


def test_golden_values_of_order_version_2():
    assert Corpus(np.full((40, 3), 9)).list_split_rows(4, seed=7)[1][:6].tolist() == [
        80,
        79,
        568,
        918,
        168,
        162,
    ]
    assert Corpus(np.full((700, 3), 9)).list_split_rows(1, seed=7)[0][-6:].tolist() == [
        10669,
        10961,
        3536,
        3711,
        4004,
        11692,
    ]


def test_the_source_name_enters_the_key():
    corpus = Corpus(np.full((100, 1), 10))
    first, second = (np.concatenate(corpus.list_split_rows(4, name=name)) for name in "ab")
    assert (first == second).mean() < 0.02


def test_an_unshuffled_order_follows_the_files():
    splits = Corpus(np.full((10, 3), 7)).list_split_rows(4, shuffle=False)
    assert np.concatenate(splits).tolist() == list(range(210))


def test_no_lag_returns_to_a_segment_more_often_than_the_lanes_imply():
    segments = np.stack(Corpus(np.full((512, 64), 16)).list_split_rows(16)) // 1024
    assert max((segments[:, lag:] == segments[:, :-lag]).mean() for lag in range(1, 65)) < 0.07


def test_a_split_of_a_small_corpus_needs_each_block_during_one_interval():
    for row_ids in Corpus(np.full((331, 1), 20)).list_split_rows(8):
        blocks = row_ids // 20
        for block in np.unique(blocks):
            assert all(b - a < 2 * 16 for a, b in pairwise(np.flatnonzero(blocks == block)))


def test_the_multipliers_are_prime():
    divisors = np.arange(2, math.isqrt(list_multipliers().max()) + 1)
    assert (list_multipliers()[:, None] % divisors).all()


@pytest.mark.parametrize("row_count", [2, 4, 15, 16])
def test_each_row_of_a_block_is_about_equally_likely_at_each_offset(row_count):
    block_count = 1000 * row_count
    layout = LayoutV2(np.array([1]), 1, 7, np.array([0, 1]), 1)
    blocks, offsets = np.divmod(np.arange(block_count * row_count), row_count)
    rows = layout.permute_rows(0 * blocks, blocks, np.full(len(blocks), row_count), offsets, None)
    counts = Counter((rows * row_count + offsets).tolist())
    assert len(counts) == row_count**2
    assert 850 < min(counts.values()) <= max(counts.values()) < 1150
