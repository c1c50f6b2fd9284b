"""A round that is assembled in parts gives the same steps, also if a split runs dry in it."""

import random

import pytest

from exactstream.order.resume import create_initial_state
from exactstream.order.sequencer import Sequencer
from exactstream.order.settings import JobSettings, SourceSettings
from tests.support.memory_job import MemoryJob, list_items

ROW_COUNT, SPLIT_COUNT = 1200, 30


def list_steps(lengths, world_size, seed):
    source = SourceSettings("default", "default", ROW_COUNT)
    settings = JobSettings((source,), 4, SPLIT_COUNT, max_bad_row_fraction=0.1)
    state, steps = create_initial_state(settings), []
    job = MemoryJob(settings, state, world_size, lambda *_: lengths, random.Random(seed))
    while len(steps) < 60:
        steps.append(sorted(item for step in job.take_step() for item in list_items(step)))
    return steps, job.save_state()


@pytest.mark.parametrize("world_size", [1, 3])
def test_rebalance_in_a_partly_assembled_round(monkeypatch, world_size):
    summarize, partial_rounds = Sequencer._summarize_assembled_round, []

    def record_summary(sequencer, changes, round_index, queue_ids):
        if round_index == sequencer.assembled_round:
            partial_rounds.append(round_index)
        return summarize(sequencer, changes, round_index, queue_ids)

    monkeypatch.setattr(Sequencer, "_summarize_assembled_round", record_summary)
    for seed in range(10):
        generator, split_length = random.Random(seed), ROW_COUNT // SPLIT_COUNT
        lengths = [None if generator.random() < 0.02 else 1 for _ in range(ROW_COUNT)]
        stop = generator.randint(2, SPLIT_COUNT) * split_length
        count = split_length - generator.randrange(4)
        lengths[stop - count : stop] = [None] * count
        with monkeypatch.context() as patch:
            patch.setattr(Sequencer, "assemble_partial_round", lambda _: None)
            expected = list_steps(lengths, world_size, seed)
        assert list_steps(lengths, world_size, seed) == expected
    assert partial_rounds
