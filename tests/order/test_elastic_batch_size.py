"""With an elastic batch size, every history of worker counts has the same sequence of items."""

import itertools
import math
import sys
from collections import Counter
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from exactstream.order import changes
from exactstream.order.batch_sizes import apply_world_size, choose_batch_size
from exactstream.order.mixer import Mixer, choose_column_stride
from exactstream.order.resume import create_initial_state, create_resumed_state
from exactstream.order.settings import BatchSizeTarget
from tests.order.test_against_model import MAX_BATCH_SIZE, Scenario
from tests.support.job_changes import draw_schedules
from tests.support.memory_job import MemoryJob, list_items

WORLD_SIZES = (1, 2, 3, 5, 7, 8, 27)


def create_scenario(seed, is_packed, is_mixture, order_version):
    """Return a scenario, and settings with fixed batch sizes."""
    scenario = Scenario(seed, is_packed, is_mixture, order_version)
    scenario.step = 0
    settings = replace(scenario.choose_settings(), drop_last=False)
    steps = range(1, 15)
    return scenario, draw_schedules(
        scenario.generator, settings, steps, MAX_BATCH_SIZE, order_version
    )


def set_targets(settings, multiple_of, world_size):
    sizes = [(0, settings.global_batch_size), *settings.batch_size_changes]
    targets = tuple((step, BatchSizeTarget(size, multiple_of)) for step, size in sizes)
    return apply_world_size(replace(settings, batch_size_targets=targets), world_size)


def run_steps(scenario, settings, state, world_size, step_count=math.inf):
    """Return the items of each step, and the state after the last."""
    get_lengths = cache(lambda name, epoch: scenario.lengths[name][epoch])
    job, steps = MemoryJob(settings, state, world_size, get_lengths, scenario.generator), []
    while len(steps) < step_count and (ranks := job.take_step()):
        if items := [item for step in ranks for item in list_items(step)]:
            assert ranks[0].is_last_in_epoch or len(items) == settings.get_batch_size(ranks[0].step)
            steps.append(items)
    return steps, job.save_state()


def list_all_items(scenario, settings):
    state = create_initial_state(settings, scenario.order_version)
    return [item for step in run_steps(scenario, settings, state, 1)[0] for item in step]


def check_history(scenario, expected, choose_settings):
    """Resize until the job ends. `choose_settings` takes the step and the world size."""
    generator, saved, state, offset = scenario.generator, None, None, 0
    while not (state and state.has_ended):
        world_size = generator.choice(WORLD_SIZES)
        settings = choose_settings(state.step if state else 0, world_size)
        if state:
            state = create_resumed_state(settings, saved, state)
        else:
            state = create_initial_state(settings, scenario.order_version)
        step_count, saved = generator.choice([0, 1, 1, 2, 5, 20]), settings
        steps, state = run_steps(scenario, settings, state, world_size, step_count)
        for items in steps:
            assert Counter(items) == Counter(expected[offset : offset + len(items)])
            offset += len(items)
    assert offset == len(expected)


@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
@pytest.mark.parametrize("order_version", [1, 2, 3, 4])
def test_resizes_keep_the_sequence(order_version, is_packed, is_mixture, first_seed=0):
    for seed in range(first_seed, first_seed + (60 if order_version == 4 else 10)):
        print("seed", seed)
        scenario, fixed = create_scenario(seed, is_packed, is_mixture, order_version)

        def choose_settings(step, world_size, scenario=scenario, fixed=fixed):
            return set_targets(fixed, scenario.generator.choice([1, 1, 2]), world_size)

        check_history(scenario, list_all_items(scenario, set_targets(fixed, 1, 1)), choose_settings)


@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
def test_schedules_count_target_items_through_switches(is_packed, monkeypatch, first_seed=0):
    """Without a stride, the sequence is that of the fixed sizes, which the model's tests check."""
    monkeypatch.setattr(changes, "choose_column_stride", lambda period: 1)
    for seed in range(first_seed, first_seed + 60):
        print("seed", seed)
        scenario, fixed = create_scenario(seed, is_packed, True, 4)

        def choose_settings(step, world_size, scenario=scenario, fixed=fixed):
            is_elastic = scenario.generator.random() < 0.6
            return set_targets(fixed, 1, world_size) if is_elastic else fixed

        check_history(scenario, list_all_items(scenario, fixed), choose_settings)


def test_batch_size_is_the_nearest_positive_multiple():
    for target in range(1, 40):
        for world_size in range(1, 50):
            for multiple_of in (1, 2, 3):
                candidates = range(world_size * multiple_of, 200, world_size * multiple_of)
                expected = min(candidates, key=lambda size: (abs(size - target), -size))
                size = choose_batch_size(BatchSizeTarget(target, multiple_of), world_size)
                assert size == expected


@pytest.mark.parametrize("period", [64, 96, 2048, 3000])
def test_each_step_has_about_the_share_of_each_source(period):
    weights = np.array([60, 20, 10, 5, 3, 2])
    shares = tuple(enumerate(weights.tolist()))
    mixer = Mixer(shares, period, period, stride=choose_column_stride(period))
    sources = mixer.select_sources(np.arange(60 * period))
    for batch_size in (period * 2 // 3 + 1, period - 16, period + 16, period * 4 // 3):
        for step_sources in sources[: 40 * batch_size].reshape(-1, batch_size):
            errors = np.bincount(step_sources, minlength=6) - batch_size * weights / 100
            assert abs(errors).max() < 8


if __name__ == "__main__":  # A campaign: python -m tests.order.test_elastic_batch_size 60 600
    first_seeds = range(int(sys.argv[1]), int(sys.argv[2]), 60)
    for seed, is_packed in itertools.product(first_seeds, [False, True]):
        for order_version, is_mixture in itertools.product([1, 2, 3, 4], [False, True]):
            test_resizes_keep_the_sequence(order_version, is_packed, is_mixture, seed)
        with pytest.MonkeyPatch.context() as monkeypatch:
            test_schedules_count_target_items_through_switches(is_packed, monkeypatch, seed)
