"""An entry of a schedule changes no step before its own, or order version 2 refuses it."""

from functools import cache

import pytest
from msgspec.structs import replace

from exactstream.errors import ConfigurationError
from exactstream.order.resume import create_initial_state, create_resumed_state
from exactstream.order.resume_checks import check_new_run
from tests.order.test_against_model import MAX_BATCH_SIZE, Scenario
from tests.support.job_changes import add_schedule_entry
from tests.support.memory_job import MemoryJob, list_items


def run_steps(scenario, settings, state, step_count):
    """Return the items of each step, and the state after the last."""
    get_lengths = cache(lambda name, epoch: scenario.lengths[name][epoch])
    job, steps = MemoryJob(settings, state, 1, get_lengths, scenario.generator), []
    while len(steps) < step_count and (ranks := job.take_step()):
        steps += [list_items(step) for step in ranks if step.global_item_count]
    return steps, job.save_state()


@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
@pytest.mark.parametrize("is_removed", [False, True], ids=["added", "removed"])
def test_an_entry_that_a_resume_adds_or_removes_changes_no_earlier_step(is_packed, is_removed):
    for seed in range(100):
        scenario = Scenario(seed, is_packed, True, 3)
        scenario.step, generator = 0, scenario.generator
        settings = scenario.choose_settings()
        sources = tuple(replace(source, weight_changes=()) for source in settings.sources)
        # With `drop_last`, a larger batch size can drop the entry's own step before the resume.
        drop_last = settings.drop_last and not is_removed
        settings = replace(settings, sources=sources, drop_last=drop_last)
        expected, _ = run_steps(scenario, settings, create_initial_state(settings), 40)
        if len(expected) < 2:
            continue
        entry_step = generator.randrange(1, len(expected))
        scheduled = add_schedule_entry(generator, settings, entry_step, MAX_BATCH_SIZE)
        first, second = (scheduled, settings) if is_removed else (settings, scheduled)
        resume_step = generator.choice([entry_step, generator.randint(0, entry_step)])
        stop_step = len(expected) if is_removed else entry_step
        steps, state = run_steps(scenario, first, create_initial_state(first), resume_step)
        state = create_resumed_state(second, first, state)
        steps += run_steps(scenario, second, state, stop_step - resume_step)[0]
        assert steps == expected[:stop_step], f"seed {seed}"


@pytest.mark.parametrize("is_packed", [False, True], ids=["rows", "packed"])
def test_an_entry_that_order_version_2_accepts_changes_no_earlier_step(is_packed):
    accepted_count = 0
    for seed in range(150):
        scenario = Scenario(seed, is_packed, True, 2)
        scenario.step, generator = 0, scenario.generator
        settings = scenario.choose_settings()
        sources = tuple(replace(source, weight_changes=()) for source in settings.sources)
        settings = replace(settings, sources=sources)
        expected, _ = run_steps(scenario, settings, create_initial_state(settings, 2), 20)
        if len(expected) < 2:
            continue
        entry_step = generator.randrange(1, len(expected))
        scheduled = add_schedule_entry(generator, settings, entry_step, MAX_BATCH_SIZE)
        resume_step = generator.randrange(entry_step)
        steps, state = run_steps(scenario, settings, create_initial_state(settings, 2), resume_step)
        try:
            check_new_run(scheduled, settings, state)
        except ConfigurationError:
            continue
        accepted_count += 1
        state = create_resumed_state(scheduled, settings, state)
        steps += run_steps(scenario, scheduled, state, entry_step - resume_step)[0]
        assert steps == expected[:entry_step], f"seed {seed}"
    assert accepted_count > 40
