"""From order version 4 on, steps are aligned again after a change of the batch size."""

from functools import cache

import pytest
from msgspec.structs import replace

from exactstream.order.resume import create_initial_state, create_resumed_state
from tests.order.test_against_model import MAX_BATCH_SIZE, Scenario
from tests.order.test_future_entries import run_steps
from tests.support.memory_job import MemoryJob
from tests.support.row_variants import FixedLength
from tests.support.sequential_model import ModelSource, SequentialModel


class RampScenario(Scenario):
    """The batch size changes in every other step, among the divisors of the split count."""

    step = epoch = 0

    def choose_settings(self):
        sizes = [n for n in range(1, MAX_BATCH_SIZE + 1) if self.model.split_count % n == 0]
        steps = sorted(self.generator.sample(range(self.step + 1, self.step + 60), 30))
        changes = tuple((step, self.generator.choice(sizes)) for step in steps)
        return replace(super().choose_settings(), batch_size_changes=changes)


@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
def test_steps_with_many_gaps_equal_the_model(is_packed, is_mixture, seeds=range(20)):
    for seed in seeds:
        print("seed", seed)
        scenario = RampScenario(seed, is_packed, is_mixture, 4)
        scenario.run_job()
        scenario.check_coverage()


def test_no_rebalance_moves_a_delivered_row_of_a_split_that_gaps_have_omitted(seeds=range(20)):
    """Without bad rows, a rank delivers most rounds before they are confirmed."""
    for seed in seeds:
        scenario = RampScenario(seed, False, False, 4)
        scenario.lengths["default"] = epochs = [[FixedLength(1)] * (200 + seed)] * 3
        source = ModelSource(epochs.__getitem__, 1, 2, False)
        scenario.model = SequentialModel({"default": source}, 16)
        scenario.settings = replace(scenario.settings, default_split_count=16)
        settings = replace(scenario.choose_settings(), max_bad_row_fraction=0)
        scenario.model.start_run(settings, 0)
        state, get_lengths = create_initial_state(settings), cache(scenario.get_lengths)
        job = MemoryJob(settings, state, 8, get_lengths, scenario.generator)
        while steps := job.take_step():
            scenario.check_step(settings, steps)


@pytest.mark.parametrize("is_mixture", [False, True], ids=["single", "mixed"])
@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
def test_a_schedule_equals_resumes_with_its_batch_sizes(is_packed, is_mixture, seeds=range(20)):
    for seed in seeds:
        scenario = RampScenario(seed, is_packed, is_mixture, 4)
        scheduled = replace(scenario.choose_settings(), drop_last=False)
        expected, _ = run_steps(scenario, scheduled, state := create_initial_state(scheduled), 40)
        steps, saved = [], scheduled
        for step in range(len(expected)):
            size = scheduled.get_batch_size(step)
            fixed = replace(scheduled, global_batch_size=size, batch_size_changes=())
            settings = scenario.generator.choice([fixed, scheduled])
            state, saved = create_resumed_state(settings, saved, state), settings
            new_steps, state = run_steps(scenario, settings, state, 1)
            steps += new_steps
        assert steps == expected, f"seed {seed}"
