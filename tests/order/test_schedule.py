import math
import random

import numpy as np
import pytest

from exactstream.order.mixer import Mixer
from exactstream.order.schedule import create_schedule
from exactstream.order.settings import SourceSettings
from exactstream.order.state import Phase, SourcePhase


def list_slot_sources(weights, split_count, first_round, round_count, order_version, period=1):
    sources = tuple(SourcePhase(SourceSettings(str(i), "", 1, w)) for i, w in enumerate(weights))
    schedule = create_schedule(Phase(0, sources, order_version, period=period), split_count)
    return schedule.get_sources(first_round, first_round + round_count, np.arange(split_count))


@pytest.mark.parametrize("seed", range(30))
@pytest.mark.parametrize("order_version", [1, 2])
def test_each_step_stays_within_the_documented_bound_of_the_weights(order_version, seed):
    generator = random.Random(seed)
    weights = [generator.choice([0.01, 1, 3, 7.5]) for _ in range(generator.randint(2, 20))]
    batch_size, depth = generator.randint(1, 2048), math.ceil(math.log2(len(weights)))
    for split_count, bound in [
        (2 * batch_size, 2 * depth),
        (generator.randint(1, 4096), 5 * depth),
    ]:
        round_count = 50 * batch_size // split_count + 1
        slots = list_slot_sources(
            weights,
            split_count,
            generator.randrange(10**7),
            round_count,
            order_version,
            math.gcd(batch_size, split_count),
        )
        steps = slots.ravel()[: 50 * batch_size].reshape(50, batch_size)
        for index, weight in enumerate(weights):
            deviations = (steps == index).sum(axis=1) - batch_size * weight / sum(weights)
            assert abs(deviations).max() < bound


@pytest.mark.parametrize("order_version", [1, 2])
def test_splits_that_share_a_column_get_every_source(order_version):
    shares = (list_slot_sources([3, 1], 64, 0, 2000, order_version) == 1).mean(axis=0)
    assert abs(shares - 0.25).max() < 0.05


def draw_mixer(seed):
    generator = random.Random(seed)
    shares = [generator.choice([1, 30, 301]) << 18 for _ in range(generator.randint(1, 12))]
    period = generator.randint(1, 20)
    split_count = period * generator.randint(1, 5)
    return Mixer(tuple(enumerate(shares)), split_count, period), shares, split_count


@pytest.mark.parametrize("seed", range(20))
def test_listed_items_and_splits_are_those_of_the_schedule(seed):
    mixer, shares, split_count = draw_mixer(seed)
    items = random.Random(seed).randrange(10**11) + np.arange(50_000)
    sources = mixer.select_sources(items)
    for index, share in enumerate(shares):
        expected = items[sources == index]
        assert abs(len(expected) - len(items) * share / sum(shares)) < 8
        for item_count in (0, 1, 7, len(expected)):
            listed = mixer.list_items(index, int(items[0]), item_count)
            assert listed.tolist() == expected[:item_count].tolist()
        assert np.isin(expected % split_count, mixer.compute_split_rates(index)[0]).all()


def test_a_source_lives_only_on_the_splits_that_its_weight_needs():
    mixer = Mixer(tuple((index, 1000 + index) for index in range(1000)), 2048, 2048)
    assert sum(len(mixer.compute_split_rates(index)[0]) for index in range(1000)) < 2048 + 1000


def test_the_smallest_share_has_ascending_items():
    mixer = Mixer(((0, 2**29), (1, 1), (2, 2**29)), 2**20, 2**20)
    items = mixer.list_items(1, 10**12, 10_000)
    assert (mixer.select_sources(items) == 1).all()
    assert abs((items[-1] - 10**12) / 2**30 - 10_000) < 3
