"""`assign_by_cost` keeps its constraints on any input, and balances about as well as possible."""

import heapq
from itertools import product

import numpy as np
import pytest

from exactstream.assignment.by_cost import assign_by_cost


def assign(costs, token_counts, owners, world_size, has_equal_counts=False, max_tokens=None):
    """Check every constraint. Return the result, and the loads by microbatch index and rank."""
    arrays = np.array(costs, float), np.array(token_counts, np.int64), np.array(owners, np.int64)
    for array in arrays:
        array.flags.writeable = False
    result = assign_by_cost(
        *arrays, world_size, has_equal_counts=has_equal_counts, max_microbatch_tokens=max_tokens
    )
    ranks, microbatches, count = result
    assert ranks.dtype == microbatches.dtype == np.int64
    assert len(ranks) == len(microbatches) == len(costs)
    assert (
        (ranks >= 0) & (ranks < world_size) & (microbatches >= 0) & (microbatches < count)
    ).all()
    assert count == 1 or (max_tokens and len(set(microbatches.tolist())) == count)
    bins, bin_count = microbatches * world_size + ranks, count * world_size
    assert np.bincount(bins, token_counts, 1).max() <= (max_tokens or np.inf)
    assert len(set(ranks.tolist())) == min(len(costs), world_size)
    assert len(costs) < bin_count or len(set(bins.tolist())) == bin_count
    assert not has_equal_counts or np.ptp(np.bincount(ranks, minlength=world_size)) <= 1
    return result, np.bincount(bins, costs, bin_count).reshape(count, world_size)


def draw_problem(seed):
    random = np.random.default_rng(seed)
    world_size = int(random.choice([1, 2, 3, 7, 20, 64, 300]))
    count = int(random.integers(0, world_size * random.choice([1, 2, 5, 20]) + 3))
    token_counts = [
        random.integers(0, 100, count),
        np.full(count, 64),
        random.choice([1, 33, 51, 100], count),
        np.minimum(random.lognormal(5, 1.5, count).astype(int), 4096),
    ][random.integers(4)]
    costs = [
        token_counts + token_counts**2 / 300,
        token_counts * 1e-300,
        random.random(count) * random.integers(2, size=count),
        random.pareto(0.5, count),
        np.full(count, random.integers(2)),
        1 / (1 + token_counts),
    ][random.integers(6)]
    owners = [
        np.arange(count) % world_size,
        random.integers(world_size, size=count),
        np.zeros(count, int),
    ][random.integers(3)]
    max_tokens = [None, int(token_counts.max(initial=1) * random.choice([1, 1.5, 2, 10]))][
        random.integers(2)
    ]
    return costs, token_counts, owners, world_size, bool(random.integers(2)), max_tokens


def draw_fragments(sequence_count, seed=0, length=4096):
    """Return the costs, token counts and sequence indices of packed documents."""
    ends = (
        (np.random.default_rng(seed).lognormal(7.6, 1.2, 4 * sequence_count) + 1)
        .astype(int)
        .cumsum()
    )
    total = sequence_count * length
    bounds = np.union1d(ends[ends < total], np.arange(0, total + 1, length))
    token_counts = np.diff(bounds)
    return token_counts + token_counts**2 / 61_035, token_counts, bounds[:-1] // length


def compute_efficiency(loads):
    return loads.sum() / loads.shape[1] / loads.max(axis=1).sum()


@pytest.mark.parametrize("first_seed", range(0, 1200, 300))
def test_any_problem_gets_a_valid_assignment_that_greedy_does_not_beat(first_seed):
    for seed in range(first_seed, first_seed + 300):
        costs, _, _, world_size, has_equal_counts, max_tokens = problem = draw_problem(seed)
        _, loads = assign(*problem)
        if not (has_equal_counts or max_tokens):
            greedy_loads = [0.0] * world_size
            for cost in sorted(costs, reverse=True):
                heapq.heapreplace(greedy_loads, greedy_loads[0] + cost)
            assert loads.max() <= 1.002 * max(greedy_loads), seed


@pytest.mark.parametrize("has_equal_counts", [False, True])
@pytest.mark.parametrize(
    ("world_size", "count", "tolerance"), [(2, 8, 1.0011), (3, 7, 1.0011), (3, 10, 1.04)]
)
def test_small_step_is_near_the_optimum(world_size, count, tolerance, has_equal_counts):
    options = np.array(list(product(range(world_size), repeat=count)))
    masks = options == np.arange(world_size)[:, None, None]
    if has_equal_counts:
        masks = masks[:, np.ptp(masks.sum(axis=2), axis=0) <= 1]
    for seed in range(20):
        costs = np.random.default_rng(seed).lognormal(0, 0.7, count)
        _, loads = assign(costs, [1] * count, [0] * count, world_size, has_equal_counts)
        assert loads.max() <= tolerance * (masks @ costs).max(axis=0).min()


@pytest.mark.parametrize(
    ("world_size", "max_tokens", "expected"),
    [
        (384, None, 0.995),
        (1016, None, 0.995),
        (1200, None, 0.995),
        (1536, None, 0.98),
        (688, 8192, 0.995),
        (800, 4096, 0.95),
        (1024, 4096, 0.98),
    ],
)
def test_fragments_keep_the_ranks_busy(world_size, max_tokens, expected):
    costs, token_counts, sequences = draw_fragments(2048)
    _, loads = assign(costs, token_counts, sequences % world_size, world_size, False, max_tokens)
    assert compute_efficiency(loads) >= expected


def test_many_ranks_are_packed_in_groups():
    costs, token_counts, sequences = draw_fragments(12_000)
    _, loads = assign(costs, token_counts, sequences % 4999, 4999, False, 8192)
    assert compute_efficiency(loads) >= 0.97


@pytest.mark.parametrize("has_equal_counts", [False, True])
@pytest.mark.parametrize("max_tokens", [None, 10, 25])
@pytest.mark.parametrize(("world_size", "count"), [(2, 7), (5, 3), (7, 30), (100, 250), (9, 900)])
@pytest.mark.parametrize("cost", [0, 2.5])
def test_equal_items_stay_with_balanced_owners(
    cost, world_size, count, max_tokens, has_equal_counts
):
    owners = np.random.default_rng(0).permutation(world_size)[np.arange(count) % world_size]
    result, _ = assign(
        [cost] * count, [10] * count, owners, world_size, has_equal_counts, max_tokens
    )
    assert result.ranks.tolist() == owners.tolist()


@pytest.mark.parametrize("count", [3, 20])
def test_only_the_surplus_of_equal_items_moves(count):
    owners = np.random.default_rng(0).integers(50, size=50 * count)
    result, _ = assign(np.ones(len(owners)), np.arange(len(owners)), owners, 50, True)
    assert (result.ranks != owners).sum() == np.maximum(np.bincount(owners) - count, 0).sum()


@pytest.mark.parametrize("has_equal_counts", [False, True])
def test_few_of_many_items_move(has_equal_counts):
    costs, token_counts, _ = draw_fragments(1024)
    owners = np.arange(len(costs)) % 8
    result, loads = assign(costs, token_counts, owners, 8, has_equal_counts)
    assert compute_efficiency(loads) >= 0.998
    assert token_counts[result.ranks != owners].sum() < 0.1 * token_counts.sum()


def test_ranks_with_one_more_item_get_the_cheapest():
    costs = 100 + np.random.default_rng(0).permutation(210) / 10
    result, _ = assign(costs, [1] * 210, np.arange(210) % 100, 100, True)
    has_three = np.bincount(result.ranks)[result.ranks] == 3
    assert costs[has_three].max() < np.sort(costs)[35]


def test_costly_microbatches_of_all_ranks_coincide():
    costs = np.random.default_rng(0).permutation(np.repeat([9, 5, 1], 40))
    _, loads = assign(costs, [8] * 120, np.arange(120) % 40, 40, True, 8)
    assert loads.tolist() == [[9] * 40, [5] * 40, [1] * 40]


def test_generous_limit_gives_one_microbatch():
    costs, token_counts, sequences = draw_fragments(256)
    result, _ = assign(costs, token_counts, sequences % 60, 60, False, 5 * 4096)
    assert result.microbatch_count == 1


def test_item_over_the_token_limit_is_refused():
    with pytest.raises(ValueError, match="11 tokens, over max_microbatch_tokens=10"):
        assign([1, 1], [3, 11], [0, 1], 2, max_tokens=10)


@pytest.mark.parametrize("cost", [-1, np.nan, np.inf])
def test_invalid_cost_is_refused(cost):
    with pytest.raises(ValueError, match="costs must be finite and at least 0"):
        assign([1, cost], [1, 1], [0, 1], 2)


def test_counts_stay_equal_if_one_owner_has_all_costly_items():
    costs = np.repeat([1.0, 0.1], 40)
    _, loads = assign(costs, [1] * 80, np.repeat([0, 1], 40), 2, True)
    assert loads[0].tolist() == pytest.approx([22, 22])
