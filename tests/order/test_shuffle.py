from collections import Counter

import numpy as np

from exactstream.order.frozen.layout_v1 import LayoutV1
from exactstream.order.shuffle import create_permutation, derive_key, derive_keys


def test_golden_values_of_order_version_1():
    assert derive_key(0, 7, 1) == 357359334662568926
    assert create_permutation(10, derive_key(0, 7, 1)).tolist() == [0, 1, 8, 9, 6, 5, 3, 4, 7, 2]
    layout = LayoutV1(np.full(2**18, 9000, np.uint32), seed=7, epoch=1)
    assert layout.locate_positions(np.array([2_000_000_000])) == ([115172], [2000])
    assert layout.get_block_order(5, 8).tolist() == [7, 4, 2, 1, 3, 5, 0, 6]
    row_order = layout.permute_rows(np.full(8, 5), np.full(8, 3), np.full(8, 8), np.arange(8), None)
    assert row_order.tolist() == [1, 2, 3, 5, 4, 7, 6, 0]


def test_derive_keys_equals_derive_key():
    parts = [0, 1, 2**40, 2**63 - 1]
    for key in (0, 2**64 - 1):
        assert derive_keys(key, np.array(parts)).tolist() == [derive_key(key, p) for p in parts]


def test_no_two_pairs_of_seed_and_epoch_share_a_key():
    assert len({derive_key(0, seed, epoch) for seed in range(100) for epoch in range(100)}) == 10**4


def test_each_row_of_a_block_is_about_equally_likely_at_each_position():
    counts = Counter(
        pair
        for seed in range(16_000)
        for pair in enumerate(create_permutation(16, derive_key(0, seed)).tolist())
    )
    assert len(counts) == 256
    assert 850 < min(counts.values()) <= max(counts.values()) < 1150
